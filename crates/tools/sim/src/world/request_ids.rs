//! The ids by which one process knows its requests.
//!
//! The rest of the world knows a request by the number of its attempt, and as a rule that is also its id. A host that
//! reuses ids gives each request the lowest that is free, or even one that another request still has.

use std::collections::BTreeMap;

use becalm_node::{Effect, Input, RequestId, Run, Trace};

#[derive(Default)]
pub struct RequestIds {
    /// The attempt that has each id.
    attempts: BTreeMap<RequestId, RequestId>,
}

impl RequestIds {
    /// The attempts that the node has been given, and has not answered.
    pub fn holders(&self) -> Vec<RequestId> {
        self.attempts.values().copied().collect()
    }

    /// Gives one attempt's id to another, without a word to the node.
    pub fn hand_on(&mut self, from: RequestId, to: RequestId) {
        self.attempts.values_mut().filter(|attempt| **attempt == from).for_each(|attempt| *attempt = to);
    }

    /// Puts an id in the place of an attempt's number. A hang-up that comes after the answer is dropped.
    pub fn translate_input<'a>(&mut self, mut input: Input<'a>) -> Option<Input<'a>> {
        match &mut input {
            Input::Request { id, .. } => {
                let free = self.id_of(*id).or_else(|| (0..).find(|id| !self.attempts.contains_key(id)))?;
                self.attempts.insert(free, std::mem::replace(id, free));
            }
            Input::HungUp { id } => *id = self.id_of(*id)?,
            _ => {}
        }
        Some(input)
    }

    /// Puts an attempt's number in the place of an id.
    pub fn translate_effect(&mut self, effect: &mut Effect) {
        match effect {
            Effect::Respond { id, .. } => *id = self.attempts.remove(id).expect("a request is answered once"),
            Effect::Trace(
                Trace::Supplied { run: Run::Request(id), .. }
                | Trace::Began { run: Run::Request(id), .. }
                | Trace::ReadJointly { run: Run::Request(id), .. }
                | Trace::Ended { run: Run::Request(id), .. },
            ) => *id = self.attempts[id],
            _ => {}
        }
    }

    fn id_of(&self, attempt: RequestId) -> Option<RequestId> {
        self.attempts.iter().find(|&(_, &holder)| holder == attempt).map(|(&id, _)| id)
    }
}
