//! A program, its world and its events, under a schedule that the test chooses.

use becalm_interpret::{Anomaly, Answer, Context, Event, HttpRequest, Next, Schedule, World};

/// Sent with every request.
pub const TOKEN: &str = "test-token";

#[derive(Clone)]
pub struct Machine {
    context: Context<'static>,
    pub world: World<'static>,
    pub events: Vec<Event<'static>>,
}

/// Takes the keys of a step in their order, and lets nothing go wrong.
pub struct InOrder;

impl Schedule for InOrder {
    fn pick(&mut self, _: usize) -> usize {
        0
    }

    fn allows(&mut self, _: Anomaly) -> bool {
        false
    }
}

pub fn load(source: &str) -> Context<'static> {
    let program = becalm_resolve::resolve(source).unwrap_or_else(|errors| panic!("{errors:#?}"));
    becalm_check::check(&program).unwrap_or_else(|errors| panic!("{errors:#?}"));
    Context { program: Box::leak(Box::new(program)), settings: &[] }
}

impl Machine {
    pub fn new(context: Context<'static>) -> Machine {
        Machine { context, world: World::new(context), events: Vec::new() }
    }

    /// Starts an event from `[CLAIMS sends] METHOD TARGET [BODY]` and gives its number. It takes no step yet.
    pub fn start(&mut self, request: &str) -> Result<usize, Answer> {
        let (claims, request) = request.split_once(" sends ").unwrap_or(("{}", request));
        let mut words = request.splitn(3, ' ');
        let mut word = || words.next().unwrap_or_default();
        let bearer = format!("Bearer {TOKEN}");
        let http =
            HttpRequest { method: word(), target: word(), authorization: Some(&bearer), body: word().as_bytes() };
        self.events.push(Event::start(self.context, self.context.route_with(http, |_| Ok(claims.into()))?));
        Ok(self.events.len() - 1)
    }

    /// One turn, which is a whole step only if that has one key.
    pub fn step(&mut self, event: usize) -> bool {
        self.world.advance(event as u64, &mut self.events[event], &mut InOrder)
    }

    /// Runs the events and the background until all that is left is waiting.
    pub fn settle(&mut self) {
        self.settle_only(&Vec::from_iter(0..self.events.len()));
    }

    pub fn settle_only(&mut self, events: &[usize]) {
        // A round can end with an answer that a repeat is waiting for, so it takes two idle rounds to be sure.
        let mut idle_rounds = 0;
        while idle_rounds < 2 {
            let moved = events.iter().filter(|&&event| self.step(event)).count() > 0;
            idle_rounds = if self.world.work_in_background(&mut InOrder) || moved { 0 } else { idle_rounds + 1 };
        }
    }

    /// `STATUS BODY` for a reply, `STATUS CODE` for an error, `waiting`, or `errored`.
    pub fn answer(&self, event: usize) -> String {
        match self.events[event].next() {
            Next::Answer(answer) => show(answer),
            Next::Action { .. } => "waiting".to_owned(),
            Next::Errored(_) => "errored".to_owned(),
        }
    }

    pub fn ask(&mut self, request: &str) -> String {
        match self.start(request) {
            Ok(event) => {
                self.settle();
                self.answer(event)
            }
            Err(refusal) => show(&refusal),
        }
    }
}

fn show(answer: &Answer) -> String {
    format!("{} {}", answer.status, answer.code().map_or_else(|| answer.body.to_string(), str::to_owned))
}
