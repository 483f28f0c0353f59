//! The program's code for one request: its flow, or the compiled [`Ends`] that stand in for that on the main line.
//!
//! Both ask for the same operation and give the same reply, so the gateway treats them alike. A flow is made only if the ends
//! give up. It is made from the parameters with which the request was admitted, and so can refuse nothing.

use std::mem::take;
use std::rc::Rc;

use crate::sim_hooks::covered;
use crate::{Bytes, Coroutine, Cx, Ends, Facts, FactsRef, Next, Op, Outcome, Parsed, Settings, Time};

pub enum Code {
    Flow(Coroutine),
    Ends(Admitted),
    Recorded(Box<super::live::Recorded>),
}

/// A request with compiled ends, as it was when it came.
pub struct Admitted {
    pub ends: &'static Ends,
    pub parameters: Box<[u8]>,
    pub settings: Rc<Settings>,
    pub arrived: Time,
}

/// The buffers that compiled ends write into, for one request after another.
#[derive(Default)]
pub struct Scratch {
    pub parameters: Vec<u8>,
    parsed: Parsed,
    /// The lists of an operation, which are empty here.
    keys: Vec<Bytes>,
    writes: Vec<(Bytes, Facts)>,
}

impl Scratch {
    /// Keeps the buffers of an operation on one key that has been copied into a row.
    #[inline]
    pub fn recycle(&mut self, op: Op) {
        match op {
            Op::Read { mut keys, .. } => (self.parsed.key, self.keys) = (keys.pop().unwrap_or_default(), keys),
            Op::Merge { mut writes, .. } => {
                ((self.parsed.key, self.parsed.facts), self.writes) = (writes.pop().unwrap_or_default(), writes)
            }
            _ => unreachable!("a row reads or merges"),
        }
    }
}

impl Code {
    /// Runs to the next operation or the end. There is no outcome the first time. `scratch` only lends its buffers.
    #[inline]
    pub fn resume(&mut self, outcome: Option<Outcome>, scratch: &mut Scratch) -> Next {
        let admitted = match self {
            Code::Flow(flow) => return flow.resume(outcome),
            Code::Ends(admitted) => admitted,
            Code::Recorded(recorded) => return recorded.resume(outcome, scratch),
        };
        if let Some(next) = admitted.resume(outcome.as_ref(), scratch) {
            return next;
        }
        covered("compiled ends gave way to a flow");
        let cx = Cx::of_request(admitted.settings.clone(), admitted.arrived);
        let mut flow = Coroutine::new(cx.clone(), (admitted.ends.flow)(cx, &admitted.parameters));
        if outcome.is_some() {
            let first = flow.resume(None);
            assert!(
                matches!(first, Next::Perform(step, _) if step == admitted.ends.step),
                "a flow begins as its ends do"
            );
        }
        let next = flow.resume(outcome);
        *self = Code::Flow(flow);
        next
    }

    /// `None` while the ends stand in for it, since those never wait for a change or read several keys.
    pub fn flow(&self) -> Option<&Coroutine> {
        match self {
            Code::Flow(flow) => Some(flow),
            Code::Ends(_) => None,
            Code::Recorded(recorded) => recorded.code.flow(),
        }
    }

    pub fn memory_estimate(&self) -> usize {
        match self {
            Code::Flow(flow) => flow.memory_estimate(),
            Code::Ends(admitted) => admitted.parameters.len(),
            Code::Recorded(recorded) => recorded.code.memory_estimate(),
        }
    }

    /// Fetches into the CPU's cache what [`Code::resume`] needs.
    pub fn prefetch(&self) {
        match self {
            Code::Flow(flow) => flow.prefetch(),
            Code::Ends(admitted) => crate::prefetch(&*admitted.parameters),
            Code::Recorded(_) => {}
        }
    }
}

impl Admitted {
    #[inline]
    fn resume(&self, outcome: Option<&Outcome>, scratch: &mut Scratch) -> Option<Next> {
        let &Ends { step, table, merges, parse, write, .. } = self.ends;
        let facts = match outcome {
            None => {
                let Scratch { parsed, keys, writes, .. } = scratch;
                parse(&self.settings, &self.parameters, parsed)?;
                let op = if merges {
                    writes.push((take(&mut parsed.key), take(&mut parsed.facts)));
                    Op::Merge { table, writes: take(writes) }
                } else {
                    keys.push(take(&mut parsed.key));
                    Op::Read { table, keys: take(keys), may_give_up: false }
                };
                return Some(Next::Perform(step, op));
            }
            Some(Outcome::Done) if merges => FactsRef::default(),
            Some(Outcome::Facts(values)) if !merges => values[0].view(),
            Some(_) => return None,
        };
        crate::count_work(facts.bytes().len());
        write(&self.settings, &self.parameters, facts).map(Next::Reply)
    }
}
