//! The clients of a test, their attempts at requests, and whose turn it is.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::rc::Rc;
use std::time::Duration;

use becalm_interpret::{Action, Answer, Event, JsonText, Next, Outcome, Resumed, Routed, Scope, Value};
use becalm_ir::{Op, Span, Statement, StatementKind, Step, VarId};

use super::run::{Call, Failure, Run, detail, failure};
use super::show;

/// How long a gateway lets a client wait for a workflow.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const MOST_DELAYED: usize = 3;
const MOST_TURNS: usize = 5_000_000;

/// A request, of which there may be several attempts.
pub struct Sent {
    routed: Routed,
    statement: Span,
}

#[derive(Clone)]
pub struct Attempt<'p> {
    id: u64,
    event: Event<'p>,
    sent: Rc<Sent>,
    /// The client that awaits its answer.
    client: Option<usize>,
    /// After how many more turns the client is told 504, and sends the request again. It is so even if an answer comes sooner.
    patience: Option<usize>,
    is_delayed: bool,
    /// Its present call, in [`Run::calls`].
    call: Option<usize>,
}

pub struct Client<'p> {
    pub scope: Scope<'p>,
    statements: &'p [Statement],
    waits_for: Wait,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Wait {
    Nothing,
    /// The answer to its first statement, which it sent at this time.
    Answer(Duration),
    Time(Duration),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Actor {
    Background,
    Attempt(u64),
    Client(usize),
}

/// What the network does to a request.
#[derive(Clone, Copy)]
enum Delivery {
    Plain,
    TimesOutAfter(usize),
    Twice,
    AgainLater,
}

/// Every test begins at midnight on Monday, 1 January 2024.
const START: i64 = 1_704_067_200_000;

const DELIVERIES: [Delivery; 7] = [
    Delivery::Plain,
    Delivery::TimesOutAfter(usize::MAX),
    Delivery::TimesOutAfter(1),
    Delivery::TimesOutAfter(2),
    Delivery::TimesOutAfter(4),
    Delivery::Twice,
    Delivery::AgainLater,
];

impl<'p> Client<'p> {
    pub fn new(scope: Scope<'p>, statements: &'p [Statement]) -> Client<'p> {
        Client { scope, statements, waits_for: Wait::Nothing }
    }

    fn go_on(&mut self) {
        (self.statements, self.waits_for) = (&self.statements[1..], Wait::Nothing);
    }
}

impl<'p> Run<'p> {
    /// Runs the clients to their ends, and then all else that can finish.
    pub fn serve(&mut self, clients: &mut [Client<'p>]) -> Result<(), Failure> {
        for sent in self.delayed.clone() {
            self.attempt(&sent, None).is_delayed = true;
        }
        // An actor that could not use its turn gets no other until something has changed.
        let (mut stuck, mut last) = (Vec::new(), None);
        loop {
            let is_ready = |client: &Client| client.waits_for == Wait::Nothing && !client.statements.is_empty();
            let background = self.world.has_background_work().then_some(Actor::Background);
            let others = (self.attempts.iter().map(|attempt| Actor::Attempt(attempt.id)))
                .chain((0..clients.len()).filter(|&index| is_ready(&clients[index])).map(Actor::Client));
            let mut actors = Vec::from_iter(background.into_iter().chain(others).filter(|it| !stuck.contains(it)));
            if let Some(position) = actors.iter().position(|&actor| Some(actor) == last) {
                actors[..=position].rotate_right(1);
            }
            let has_moved = match actors.get(self.order.choose(actors.len())) {
                Some(&actor) => {
                    stuck.push(actor);
                    let (first_new, has_moved) = (self.attempts_made, self.take_a_turn(actor, clients)?);
                    last = Some(if self.attempts_made > first_new { Actor::Attempt(first_new) } else { actor });
                    has_moved
                }
                None if self.end_a_wait(clients)? => true,
                None => break,
            };
            if has_moved {
                stuck.clear();
            }
        }
        self.cut_short(|_| true);
        Ok(())
    }

    fn take_a_turn(&mut self, actor: Actor, clients: &mut [Client<'p>]) -> Result<bool, Failure> {
        self.turns += 1;
        if self.turns > MOST_TURNS {
            let span = clients.iter().find_map(|it| it.statements.first()).map(|it| it.span).unwrap_or_default();
            return Err(failure("the test is too long", span, format!("it has had {MOST_TURNS} steps")));
        }
        match actor {
            Actor::Background => Ok(self.world.work_in_background(&mut self.order)),
            Actor::Attempt(id) => self.advance(id, clients),
            Actor::Client(index) => self.begin_a_statement(index, &mut clients[index]).map(|()| true),
        }
    }

    fn begin_a_statement(&mut self, index: usize, client: &mut Client<'p>) -> Result<(), Failure> {
        let statement = &client.statements[0];
        match &statement.kind {
            StatementKind::Request { request, args, .. } => {
                let args = args.iter().map(|arg| self.eval(&mut client.scope, arg)).collect::<Result<_, _>>()?;
                let sent = Rc::new(Sent { routed: Routed { request: *request, args }, statement: statement.span });
                self.tell(statement.span, |run| run.spelled(&sent.routed));
                match self.refusal(&sent.routed) {
                    Some(answer) => self.answer(client, &answer)?,
                    None => {
                        client.waits_for = Wait::Answer(self.now);
                        self.send(&sent, index);
                    }
                }
            }
            StatementKind::Pass(duration) => {
                let seconds = self.eval(&mut client.scope, &duration.count)?.int() * duration.unit.seconds();
                let until = self.now + Duration::from_secs(seconds.unsigned_abs());
                self.tell(statement.span, |run| show::quoted(run.tested, statement.span));
                if self.order.has_faults && !self.order.is_expiry_late && self.order.choose(2) == 1 {
                    self.order.is_expiry_late = true;
                    self.tell(statement.span, |_| "  nothing expires yet".to_owned());
                }
                self.delayed.clear();
                self.move_clock_towards(until);
                client.waits_for = Wait::Time(until);
            }
            _ => {
                self.at_once(&mut client.scope, statement)?;
                client.go_on();
            }
        }
        Ok(())
    }

    /// What a gateway says to arguments that are outside their parameters' ranges.
    fn refusal(&self, Routed { request, args }: &Routed) -> Option<Answer> {
        let program = self.context.program;
        let request = &program.requests[*request];
        let refusals = request.params.iter().zip(args).filter_map(|(&param, arg)| {
            let becalm_ir::Variable { name, ty, .. } = &program.variables[param];
            let json = arg.to_json(ty, program).to_string();
            let invalid = JsonText::parse(json.as_bytes()).and_then(|it| Value::from_json(it, ty, program)).err()?;
            let (status, code) =
                if request.claim_of(param).is_some() { (401, "unauthorized") } else { (400, "invalid") };
            Some(Answer::problem(status, code, &format!("`{name}`: {invalid}")))
        });
        refusals.min_by_key(|answer| answer.status != 401)
    }

    fn send(&mut self, sent: &Rc<Sent>, client: usize) {
        match DELIVERIES[self.order.choose(DELIVERIES.len())] {
            Delivery::TimesOutAfter(turns) => self.attempt(sent, Some(client)).patience = Some(turns),
            Delivery::Twice => {
                self.tell(sent.statement, |_| "  it arrives twice".to_owned());
                self.attempt(sent, None);
                self.attempt(sent, Some(client));
            }
            Delivery::AgainLater if self.delayed.len() < MOST_DELAYED => {
                self.tell(sent.statement, |_| "  a copy of it is delayed".to_owned());
                self.delayed.push(sent.clone());
                self.attempt(sent, Some(client));
            }
            Delivery::Plain | Delivery::AgainLater => _ = self.attempt(sent, Some(client)),
        }
    }

    fn attempt(&mut self, sent: &Rc<Sent>, client: Option<usize>) -> &mut Attempt<'p> {
        let (id, sent) = (self.attempts_made, sent.clone());
        let (request, now) = (&self.context.program.requests[sent.routed.request], START + self.now.as_millis() as i64);
        let arrival = becalm_interpret::Arrival::new(request, now, || self.random_id(sent.statement));
        let event = Event::start_with(self.context, sent.routed.clone(), arrival);
        self.attempts_made += 1;
        self.attempts.push_mut(Attempt { id, event, sent, client, patience: None, is_delayed: false, call: None })
    }

    /// A cluster's ids have no order. So each may be the least or the greatest so far, and is otherwise left to chance.
    fn random_id(&mut self, statement: Span) -> String {
        self.ids_made += 1;
        let (number, chance) = (u64::from(self.ids_made), hash(self.ids_made));
        let (start, rank) = match self.order.choose(3) {
            0 => (chance, None),
            1 => (u64::from(!self.ids_made) << 16, Some("least")),
            _ => (0xFFFF << 48 | number << 16, Some("greatest")),
        };
        if let Some(rank) = rank {
            self.tell(statement, |_| format!("  its id `from random` is the {rank} so far"));
        }
        becalm_node::uuid(u128::from(start) << 64 | u128::from(number))
    }

    /// Gives an attempt one turn, and says whether it could use that.
    fn advance(&mut self, id: u64, clients: &mut [Client<'p>]) -> Result<bool, Failure> {
        let position = self.attempts.iter().position(|attempt| attempt.id == id).expect("it has not ended");
        let mut attempt = self.attempts.remove(position);
        let step = attempt.event.step();
        let once = match attempt.event.next() {
            Next::Action { action: Action::Once { key, identity, .. }, .. } => Some(hash((key, identity))),
            _ => None,
        };
        let has_moved = self.world.advance(id, &mut attempt.event, &mut self.order) || self.call(&mut attempt)?;
        if let Some((step, outcome)) = step.zip(self.order.outcome.take()) {
            self.record(&attempt, step, outcome, once);
        }
        let ending = match attempt.event.next() {
            Next::Answer(answer) if !has_moved => Some(answer),
            Next::Errored(fault) => {
                let title = "a runtime error has left a workflow to an operator";
                return Err(failure(title, attempt.sent.statement, detail(*fault)));
            }
            _ => None,
        };
        let (answer, mut has_ended) = (attempt.event.early_answer().or(ending).cloned(), ending.is_some());
        let has_moved = has_moved || has_ended;
        attempt.patience = attempt.patience.map(|turns| turns - usize::from(has_moved));
        if let Some(client) = attempt.client.take_if(|_| answer.is_some() || attempt.patience == Some(0)) {
            match (attempt.patience.take(), answer) {
                (None, Some(answer)) => self.answer(&mut clients[client], &answer)?,
                _ => {
                    self.tell(attempt.sent.statement, |_| "  it gets 504, and is sent again".to_owned());
                    has_ended = has_ended || self.world.cut_short(id);
                    self.attempt(&attempt.sent, Some(client));
                }
            }
        }
        if !has_ended {
            self.attempts.insert(position, attempt);
        }
        Ok(has_moved)
    }

    /// If the attempt is at a call, sends that. Says whether it was answered.
    fn call(&mut self, attempt: &mut Attempt<'p>) -> Result<bool, Failure> {
        let Next::Action { action: Action::Call(call), .. } = attempt.event.next() else { return Ok(false) };
        let index = *attempt.call.get_or_insert_with(|| {
            self.calls.push(Call { service: call.service, args: call.args.clone(), sent_at: self.now, answer: None });
            self.calls.len() - 1
        });
        let retry_for = Duration::from_secs(self.context.program.services[call.service].retry_seconds);
        if self.now > self.calls[index].sent_at + retry_for {
            return Ok(false);
        }
        let Some(outcome) = self.response(call, attempt.sent.statement)? else { return Ok(false) };
        if let Outcome::Answered { name, .. } = &outcome {
            self.calls[index].answer = Some(name.clone());
        }
        (attempt.call, self.order.outcome) = (None, Some(outcome.clone()));
        assert_eq!(attempt.event.resume(outcome), Resumed::Moved);
        Ok(true)
    }

    /// Notes an outcome for the story, and for the list of races. `once` is the hash of the key and identity of such a step.
    fn record(&mut self, attempt: &Attempt<'p>, step: &Step, outcome: Outcome, once: Option<u64>) {
        let Sent { routed, statement } = &*attempt.sent;
        if self.order.is_racing || self.order.has_faults || attempt.is_delayed {
            let copy = if attempt.is_delayed { " (the delayed copy)" } else { "" };
            self.tell(*statement, |run| show::step(run.tested, step, &outcome, &attempt.event) + copy);
        }
        if !self.order.is_racing || attempt.is_delayed {
            return;
        }
        // The race at a `once` is for which arguments go on, and a request's own copies are no rivals.
        if let (Some(once), Outcome::Done) = (once, &outcome) {
            self.outcomes.insert((step.id, once), Outcome::Value(Value::List(routed.args.clone())));
        }
        let outcome = match (&step.op, outcome) {
            (Op::Once { .. }, Outcome::Repeat(answer)) if answer.status == 410 => Outcome::Expired,
            (Op::Once { .. }, Outcome::Repeat(_)) => Outcome::Done,
            (_, outcome) => outcome,
        };
        self.outcomes.insert((step.id, hash((statement, &routed.args))), outcome);
    }

    fn answer(&mut self, client: &mut Client<'p>, answer: &Answer) -> Result<(), Failure> {
        let Statement { kind: StatementKind::Request { answer: name, .. }, span } = client.statements[0] else {
            unreachable!("the client has sent a request")
        };
        self.tell(span, |_| format!("  it gets {}", show::answer(answer)));
        match name {
            Some(name) => client.scope.bind(name, self.value_of(answer, self.type_of(name))),
            None if answer.status < 300 => {}
            None => {
                let error = failure("a request has failed", span, show::answer(answer));
                return Err(Box::new(error.hint("if it may, name its answer with `as`, and say what to expect")));
            }
        }
        client.go_on();
        Ok(())
    }

    /// When nothing can take a turn: lets time pass, or tells a client 504. Says `false` if no client waits.
    fn end_a_wait(&mut self, clients: &mut [Client<'p>]) -> Result<bool, Failure> {
        let until = |client: &Client| if let Wait::Time(until) = client.waits_for { Some(until) } else { None };
        if let Some((until, client)) = clients.iter_mut().filter_map(|it| Some((until(it)?, it))).min_by_key(|it| it.0)
        {
            match self.now >= until {
                true => client.go_on(),
                false => self.move_clock_towards(until),
            }
            return Ok(true);
        }
        for (index, client) in clients.iter_mut().enumerate() {
            let Wait::Answer(since) = client.waits_for else { continue };
            let awaited = self.attempts.iter().find(|it| it.client == Some(index)).expect("it has an attempt");
            let sent = awaited.sent.clone();
            let own = self.attempts.iter().filter(|attempt| Rc::ptr_eq(&attempt.sent, &sent));
            let deadline = own.filter_map(|attempt| self.world.deadline_of(attempt.id)).min();
            if let Some(deadline) = deadline.filter(|&deadline| deadline < since + LONGEST_WAIT) {
                self.move_clock_towards(deadline);
                return Ok(true);
            }
            self.cut_short(|attempt| Rc::ptr_eq(&attempt.sent, &sent));
            self.attempts.iter_mut().for_each(|attempt| _ = attempt.client.take_if(|it| *it == index));
            self.delayed.retain(|delayed| !Rc::ptr_eq(delayed, &sent));
            return self.answer(client, &Answer::unknown()).map(|()| true);
        }
        Ok(false)
    }

    /// Stops at the next time when something is due, so that what follows from it begins then.
    fn move_clock_towards(&mut self, until: Duration) {
        let deadlines = self.attempts.iter().filter_map(|attempt| self.world.deadline_of(attempt.id));
        self.now = deadlines.chain(self.world.next_expiry()).filter(|&due| due > self.now).fold(until, Duration::min);
        self.world.set_time(self.now);
    }

    /// Ends those of these attempts that are not workflows.
    fn cut_short(&mut self, is_chosen: impl Fn(&Attempt) -> bool) {
        self.attempts.retain(|attempt| !(is_chosen(attempt) && self.world.cut_short(attempt.id)));
    }

    fn type_of(&self, name: VarId) -> &'p becalm_ir::Type {
        &self.context.program.variables[name].ty
    }

    fn spelled(&self, Routed { request, args }: &Routed) -> String {
        let (program, request) = (self.context.program, &self.context.program.requests[*request]);
        let args = request.params.iter().zip(args).map(|(&param, arg)| show::value(arg, self.type_of(param), program));
        format!("{}({})", request.name, show::joined(args))
    }
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}
