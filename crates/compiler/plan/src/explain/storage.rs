//! What each role stores, and what frees it or why nothing may.
//!
//! Age alone never frees a deduplication record: a message that was delayed for any time must still be recognised.

use becalm_ir::{Lattice, State, StateKind};

use super::Lifetime::{self, FreedBy, StaysBecause};
use super::Storage;
use crate::Plan;

const WATERMARK: Lifetime =
    FreedBy("a watermark for each sender, with exceptions, below which a late copy is known to be one and turned away");

pub fn describe(plan: &Plan) -> Vec<Storage> {
    let mut storage = Vec::new();
    for (declared, role) in plan.program.roles.iter().zip(&plan.roles) {
        let mut kinds: Vec<_> = role.states.iter().flat_map(|&id| of_state(plan.tables[id].state)).collect();
        if !role.workflows.is_empty() {
            kinds.push(("the log of each running event".to_owned(), FreedBy("the event's end")));
            let why = "a retry can come at any time, and must not run again; it is on disk, not in memory";
            kinds.push(("the answer of each event".to_owned(), StaysBecause(why)));
        }
        if !role.rules.is_empty() {
            kinds.push(("what its rules have yet to forward".to_owned(), FreedBy("a durable majority at the target")));
        }
        storage.extend(kinds.into_iter().map(|(what, lifetime)| Storage {
            role: declared.name.clone(),
            what,
            lifetime,
        }));
    }
    storage
}

fn of_state(state: &State) -> Vec<(String, Lifetime)> {
    const IS_THE_VALUE: Lifetime = StaysBecause("it is the state's value, and has no history beside it");
    let kinds = match &state.kind {
        StateKind::Lattice { seal_note: Some(_), .. } => vec![
            ("the facts of an open key", FreedBy("the commit of a seal, which replaces them with one record")),
            ("a sealed key's record", StaysBecause("reads show it and it turns late merges away; it is on disk only")),
        ],
        StateKind::Lattice { lattice, .. } if keeps_every_fact(lattice) => vec![(
            "each distinct fact",
            StaysBecause("the program can still read it; a duplicate adds nothing, and there are no version tags"),
        )],
        StateKind::Lattice { .. } => vec![("a key's best value so far", FreedBy("a better one, which replaces it"))],
        StateKind::Bounded => vec![
            ("a key's count", IS_THE_VALUE),
            ("an open hold", FreedBy("its commit or release, one of which is on every path")),
            ("the deduplication record of a settled hold", WATERMARK),
            ("an increment's identity", StaysBecause("a client can repeat it at any time; it is on disk only")),
        ],
        StateKind::Ordered { .. } => {
            vec![("a key's value", IS_THE_VALUE), ("the deduplication record of an applied fold", WATERMARK)]
        }
    };
    kinds.into_iter().map(|(what, lifetime)| (format!("{}: {what}", state.name), lifetime)).collect()
}

fn keeps_every_fact(lattice: &Lattice) -> bool {
    match lattice {
        Lattice::Max(_) | Lattice::Min(_) | Lattice::Flag => false,
        Lattice::Set(_) | Lattice::Counter | Lattice::Map(..) => true,
        Lattice::Record(fields) => fields.iter().any(|(_, field)| keeps_every_fact(field)),
    }
}
