//! One run of a test: its world, its stubs, and what each of its statements does.

use std::rc::Rc;
use std::time::Duration;

use becalm_interpret::{Answer, Context, EVENT_BUDGET, ExternalCall, Fault, JsonText, Outcome, Scope, Value, World};
use becalm_ir::{
    ALL_CALLS, BinaryOp, Branch, Expr, ExprKind, Loop, ServiceId, Span, Statement, StatementKind, Stub, Type,
    WHOLE_BODY,
};
use becalm_syntax::Diagnostic;

use super::clients::{Attempt, Client, Sent};
use super::order::Order;
use super::races::Outcomes;
use super::{Tested, show};

/// Why a test has failed. It points into the tests.
pub type Failure = Box<Diagnostic>;

const LONGEST_LOOP: i64 = 100_000;
const MOST_SHOWN_OPERANDS: usize = 6;

#[derive(Clone)]
pub struct Run<'p> {
    pub tested: &'p Tested,
    pub context: Context<'p>,
    pub world: World<'p>,
    pub now: Duration,
    pub order: Order,
    /// The test's own variables.
    scope: Scope<'p>,
    /// The events that have not ended, oldest first.
    pub attempts: Vec<Attempt<'p>>,
    pub attempts_made: u64,
    pub ids_made: u32,
    /// The requests of which a copy arrives before each further statement, until time passes.
    pub delayed: Vec<Rc<Sent>>,
    /// Each with the variables that it saw. The latest is last.
    stubs: Vec<(&'p Stub, Rc<Scope<'p>>)>,
    pub calls: Vec<Call>,
    pub turns: usize,
    pub outcomes: Outcomes,
    /// What has happened, if the run is to tell that.
    pub story: Option<Vec<String>>,
}

/// A call that a service has been sent. Its retries have the same idempotency key, so they are not further calls.
#[derive(Clone)]
pub struct Call {
    pub service: ServiceId,
    pub args: Vec<Value>,
    pub sent_at: Duration,
    pub answer: Option<String>,
}

impl<'p> Run<'p> {
    pub fn new(tested: &'p Tested, context: Context<'p>) -> Run<'p> {
        let (now, order, attempts, attempts_made, delayed, stubs, calls, turns, outcomes, story) = Default::default();
        let (world, scope) = (World::new(context), Scope::new(context));
        Run {
            tested,
            context,
            world,
            now,
            order,
            scope,
            attempts,
            attempts_made,
            ids_made: 0,
            delayed,
            stubs,
            calls,
            turns,
            outcomes,
            story,
        }
    }

    pub fn with_order(&self, order: Order) -> Run<'p> {
        Run { order, outcomes: Outcomes::new(), ..self.clone() }
    }

    /// After each statement, all that can finish does.
    pub fn statements(&mut self, statements: &'p [Statement]) -> Result<(), Failure> {
        for statement in statements {
            match &statement.kind {
                StatementKind::For(repetition) => {
                    let mut lists = vec![Vec::new(); repetition.gathers.len()];
                    for item in self.items(repetition)? {
                        self.scope.bind(repetition.item, item);
                        self.statements(&repetition.body)?;
                        gather(&mut lists, repetition, &self.scope);
                    }
                    self.bind_lists(repetition, lists);
                }
                StatementKind::Together(branches) => self.together(branches)?,
                StatementKind::WithFaults(body) => {
                    let had_faults = std::mem::replace(&mut self.order.has_faults, true);
                    self.statements(body)?;
                    self.order.has_faults = had_faults;
                    self.order.is_expiry_late &= had_faults;
                    self.serve(&mut [])?;
                }
                _ => {
                    let scope = std::mem::replace(&mut self.scope, Scope::new(self.context));
                    let mut clients = [Client::new(scope, std::slice::from_ref(statement))];
                    self.serve(&mut clients)?;
                    [self.scope] = clients.map(|client| client.scope);
                }
            }
        }
        Ok(())
    }

    fn together(&mut self, branches: &'p [Branch]) -> Result<(), Failure> {
        let (mut clients, mut counts) = (Vec::new(), Vec::new());
        for branch in branches {
            let before = clients.len();
            match branch {
                Branch::One(body, _) => clients.push(Client::new(self.scope.clone(), body)),
                Branch::Each(repetition) => {
                    for item in self.items(repetition)? {
                        self.scope.bind(repetition.item, item);
                        clients.push(Client::new(self.scope.clone(), &repetition.body));
                    }
                }
            }
            counts.push(clients.len() - before);
        }
        self.order.is_racing = true;
        self.serve(&mut clients)?;
        self.order.is_racing = false;
        let mut scopes = clients.into_iter().map(|client| client.scope);
        for (branch, count) in branches.iter().zip(counts) {
            match branch {
                Branch::One(_, names) => {
                    let scope = scopes.next().expect("the branch had a client");
                    names.iter().for_each(|&name| self.scope.bind(name, scope.get(name).expect("it has run").clone()));
                }
                Branch::Each(repetition) => {
                    let mut lists = vec![Vec::new(); repetition.gathers.len()];
                    scopes.by_ref().take(count).for_each(|scope| gather(&mut lists, repetition, &scope));
                    self.bind_lists(repetition, lists);
                }
            }
        }
        Ok(())
    }

    fn items(&self, Loop { items, last, .. }: &Loop) -> Result<Vec<Value>, Failure> {
        let scope = &mut self.scope.clone();
        let first = self.eval(scope, items)?;
        let Some(bound) = last else { return Ok(first.elements().into_iter().cloned().collect()) };
        let last = self.eval(scope, bound)?.int();
        if last.saturating_sub(first.int()) >= LONGEST_LOOP {
            return Err(failure("this loop is too long", bound.span, format!("it may have {LONGEST_LOOP} turns")));
        }
        Ok((first.int()..=last).map(Value::Int).collect())
    }

    fn bind_lists(&mut self, repetition: &Loop, lists: Vec<Vec<Value>>) {
        for (&(_, name), list) in repetition.gathers.iter().zip(lists) {
            self.scope.bind(name, Value::List(list));
        }
    }

    /// Carries out a statement that takes no time.
    pub fn at_once(&mut self, scope: &mut Scope<'p>, statement: &'p Statement) -> Result<(), Failure> {
        match &statement.kind {
            StatementKind::Expect(condition) if self.eval(scope, condition)?.bool() => {}
            StatementKind::Expect(condition) => return Err(self.unmet(scope, statement.span, condition)),
            StatementKind::Let(name, value) => {
                let value = self.eval(scope, value)?;
                scope.bind(*name, value);
            }
            StatementKind::Read { state, key, name } => {
                let key = self.eval(scope, key)?;
                scope.bind(*name, self.world.value(*state, &key));
            }
            StatementKind::Stub(stub) => {
                self.stubs.push((stub, Rc::new(scope.clone())));
                if self.order.is_racing {
                    self.tell(statement.span, |run| show::quoted(run.tested, statement.span));
                }
            }
            _ => unreachable!("a client's other statements take time"),
        }
        Ok(())
    }

    pub fn eval(&self, scope: &mut Scope<'p>, expr: &Expr) -> Result<Value, Failure> {
        let (suite, program) = (&self.tested.suite, self.context.program);
        for (service, &name) in suite.calls.iter().enumerate() {
            if expr.variables().any(|used| used == name) {
                scope.bind(name, self.calls_of(service, &program.variables[name].ty));
            }
        }
        scope.budget = 16 * EVENT_BUDGET;
        scope.eval(expr).map_err(|fault| match suite.absences.iter().find(|&&name| scope.get(name).is_some()) {
            Some(&name) => Box::new(
                Diagnostic::new("the answer lacks a part", program.variables[name].span, "this is not in it")
                    .hint("if that may be, test the status first, or give a default with `??`"),
            ),
            None => failure("the test has a runtime error", expr.span, detail(fault)),
        })
    }

    fn calls_of(&self, service: ServiceId, ty: &Type) -> Value {
        let Type::Record(fields) = ty else { unreachable!("a service's calls are a record of lists") };
        let list = |(name, _): &(String, Type)| {
            let is_listed =
                |it: &&Call| it.service == service && (name == ALL_CALLS || it.answer.as_ref() == Some(name));
            Value::List(self.calls.iter().filter(is_listed).map(|call| Value::Record(call.args.clone())).collect())
        };
        Value::Record(fields.iter().map(list).collect())
    }

    /// Shows the values that a false condition has compared.
    fn unmet(&self, scope: &Scope<'p>, statement: Span, condition: &Expr) -> Failure {
        let keyword = Span { end: statement.start + "expect".len(), ..statement };
        let mut error = Diagnostic::new("an expectation is not met", keyword, "");
        for operand in operands(condition).into_iter().take(MOST_SHOWN_OPERANDS) {
            let label = match self.eval(&mut scope.clone(), operand) {
                Ok(value) => show::value(&value, &operand.ty, self.context.program),
                Err(error) => error.title,
            };
            error = error.also(operand.span, label);
        }
        Box::new(error)
    }

    /// What the stubs say to a call, unless its service is down. `request` is the statement that has led to it.
    pub fn response(&mut self, call: &ExternalCall, request: Span) -> Result<Option<Outcome>, Failure> {
        let program = self.context.program;
        let service = &program.services[call.service];
        for (stub, scope) in self.stubs.clone().into_iter().rev().filter(|(stub, _)| stub.service == call.service) {
            let mut scope = (*scope).clone();
            service.params.iter().zip(&call.args).for_each(|(&param, arg)| scope.bind(param, arg.clone()));
            if stub.condition.as_ref().map(|it| self.eval(&mut scope, it)).transpose()? == Some(Value::Bool(false)) {
                continue;
            }
            let Some((name, body)) = stub.answers.get(self.order.choose(stub.answers.len())) else { return Ok(None) };
            let json = self.eval(&mut scope, body)?.to_json(&body.ty, program).to_string();
            let statuses = service.answers.iter().filter(|answer| answer.name == *name).map(|answer| answer.status);
            let mut outcomes = statuses.filter_map(|status| call.outcome(self.context, status, json.as_bytes()));
            let outcome = outcomes.find(|it| matches!(it, Outcome::Answered { name: given, .. } if given == name));
            let label = format!("the program would not take {json} for `{name}`");
            return outcome.map(Some).ok_or_else(|| failure("a stub's body does not fit its answer", body.span, label));
        }
        let (name, main) = (&program.variables[self.tested.suite.calls[call.service]].name, &service.answers[0].name);
        let error = Diagnostic::new(format!("no stub answers a call to `{name}`"), request, "this makes the call");
        Err(Box::new(error.hint(format!("write `{name} answers {main} …` before it, or `{name} is down`"))))
    }

    /// An answer as a value of this type. See [`WHOLE_BODY`].
    pub fn value_of(&self, answer: &Answer, ty: &Type) -> Value {
        let Type::Record(fields) = ty else { unreachable!("an answer is a record") };
        let Some((_, Type::Record(parts))) = fields.last() else { unreachable!("an answer ends with its body") };
        let is_a_reply = answer.status < 300;
        let part = |(name, ty): &(String, Type)| {
            let Type::Option(ty) = ty else { unreachable!("each part of a body is an option") };
            let json = if name == WHOLE_BODY { &answer.body } else { &answer.body[name] };
            let text = json.to_string();
            let value = JsonText::parse(text.as_bytes()).and_then(|it| Value::from_json(it, ty, self.context.program));
            let as_json = (**ty == Type::Text(None) && !json.is_null()).then(|| Value::from(text.as_str()));
            Value::option(value.ok().or(as_json).filter(|_| is_a_reply && answer.has_content()))
        };
        let of_an_error = |name: &str| Value::from(answer.body[name].as_str().filter(|_| !is_a_reply).unwrap_or(""));
        let body = Value::Record(parts.iter().map(part).collect());
        Value::Record(vec![Value::Int(answer.status.into()), of_an_error("code"), of_an_error("detail"), body])
    }

    /// Adds a line to the story, under the line of the test that it comes from.
    pub fn tell(&mut self, statement: Span, text: impl FnOnce(&Self) -> String) {
        if self.story.is_some() {
            let line = format!("line {}: {}", self.tested.line_of(statement), text(self));
            self.story.get_or_insert_default().push(line);
        }
    }
}

pub fn failure(title: &str, span: Span, label: impl Into<String>) -> Failure {
    Box::new(Diagnostic::new(title, span, label))
}

pub fn detail(fault: Fault) -> String {
    Answer::from(fault).body["detail"].as_str().unwrap_or_default().to_owned()
}

fn gather(lists: &mut [Vec<Value>], repetition: &Loop, scope: &Scope) {
    for (list, &(name, _)) in lists.iter_mut().zip(&repetition.gathers) {
        list.push(scope.get(name).expect("the body has run").clone());
    }
}

/// The parts of a condition that are compared or joined, without those that are written out.
fn operands(expr: &Expr) -> Vec<&Expr> {
    match &expr.kind {
        ExprKind::Binary(op, left, right) if expr.ty == Type::Bool && *op != BinaryOp::OrElse => {
            [operands(left), operands(right)].concat()
        }
        ExprKind::Not(inner) => operands(inner),
        // The test of whether an answer has a part, which nobody wrote.
        ExprKind::Match(part, arms) if arms.iter().all(|(_, arm)| arm.span == part.span) => operands(&arms[1].1),
        _ => Vec::from_iter(expr.variables().next().map(|_| expr)),
    }
}
