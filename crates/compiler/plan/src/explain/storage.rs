//! What each role stores, and what frees it or why nothing may.
//!
//! Age alone never frees a deduplication record: a message that was delayed for any time must still be recognised.

use becalm_ir::{Lattice, Op, Program, RoleId, State, StateKind};

use super::Lifetime::{self, ErasedWithin, ExpiresAfter, FreedBy, StaysBecause};
use super::Storage;
use super::source::Source;
use crate::Plan;

const WATERMARK: Lifetime =
    FreedBy("a watermark for each sender, with exceptions, below which a late copy is known to be one and turned away");

pub fn describe(plan: &Plan, source: &Source) -> Vec<Storage> {
    let mut storage = Vec::new();
    for (id, (declared, role)) in plan.program.roles.iter().zip(&plan.roles).enumerate() {
        let mut kinds: Vec<_> =
            role.states.iter().flat_map(|&id| of_state(plan.program, plan.tables[id].state, source)).collect();
        if !role.workflows.is_empty() {
            kinds.push(("the log of each running event".to_owned(), FreedBy("the event's end")));
            kinds.extend(of_answers(plan.program, id, source));
        }
        kinds.extend(of_erasures(plan.program, id, source));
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

fn of_erasures(program: &Program, role: RoleId, source: &Source) -> Vec<(String, Lifetime)> {
    let states = String::from_iter(program.erased_states(role).map(|id| format!("{}, ", program.states[id].name)));
    let each = program.erasures().filter(|it| it.0 == role).map(|(_, within)| {
        let what = format!("an erased key: {states}its answers, and nothing else (line {})", source.line(within.span));
        (what, ErasedWithin(source.quote(within.span)))
    });
    each.collect()
}

fn of_answers(program: &Program, role: RoleId, source: &Source) -> Vec<(String, Lifetime)> {
    let (mut kinds, mut keeps_some) = (Vec::new(), false);
    for request in &program.requests {
        let steps = request.flow.all_steps().into_iter();
        for once in steps.filter(|step| matches!(step.op, Op::Once { role: at, .. } if at == role)) {
            keeps_some |= once.op.kept_for().is_none();
            kinds.extend(once.op.kept_for().map(|duration| {
                let what = format!("each answer of `{}` (line {})", request.name, source.line(once.span));
                (what, ExpiresAfter(source.quote(duration.span)))
            }));
        }
    }
    let what = if kinds.is_empty() { "the answer of each event" } else { "the answer of each other event" };
    let why = "a retry can come at any time, and must not run again; it is on disk, not in memory";
    kinds.extend(keeps_some.then(|| (what.to_owned(), StaysBecause(why))));
    kinds
}

fn of_state(program: &Program, state: &State, source: &Source) -> Vec<(String, Lifetime)> {
    const IS_THE_VALUE: Lifetime = StaysBecause("it is the state's value, and has no history beside it");
    let idle = state.expiry.idle.as_ref().map(|idle| {
        let (after, role) = (source.quote(idle.after.span), &program.roles[idle.role].name);
        let reason = idle.ordered.as_ref().map_or("", |mark| &mark.reason);
        ExpiresAfter(format!("{after} without a change, as {role} agrees for each key (\"{reason}\")"))
    });
    let sealed = state.expiry.sealed.map(|duration| ExpiresAfter(source.quote(duration.span)));
    let stays = |lifetime| if idle.is_some() { FreedBy("the expiry of its key") } else { lifetime };
    let mut kinds = match &state.kind {
        StateKind::Lattice { seal_note: Some(_), .. } => vec![
            ("the facts of an open key", FreedBy("the commit of a seal, which replaces them with one record")),
            (
                "a sealed key's record",
                sealed.unwrap_or(StaysBecause("reads show it and it turns late merges away; it is on disk only")),
            ),
        ],
        StateKind::Lattice { lattice, .. } if keeps_every_fact(lattice) => vec![(
            "each distinct fact",
            stays(StaysBecause(
                "the program can still read it; a duplicate adds nothing, and there are no version tags",
            )),
        )],
        StateKind::Lattice { .. } => vec![("a key's best value so far", FreedBy("a better one, which replaces it"))],
        StateKind::Bounded => vec![
            ("a key's count", IS_THE_VALUE),
            ("an open hold", FreedBy("its commit or release, one of which is on every path")),
            ("the deduplication record of a settled hold", WATERMARK),
            ("an increment's identity", StaysBecause("a client can repeat it at any time; it is on disk only")),
        ],
        StateKind::Ordered { .. } => {
            vec![("a key's value", stays(IS_THE_VALUE)), ("the deduplication record of an applied fold", WATERMARK)]
        }
    };
    kinds.extend(idle.map(|lifetime| ("an idle key", lifetime)));
    kinds.into_iter().map(|(what, lifetime)| (format!("{}: {what}", state.name), lifetime)).collect()
}

fn keeps_every_fact(lattice: &Lattice) -> bool {
    match lattice {
        Lattice::Max(_) | Lattice::Min(_) | Lattice::Flag => false,
        Lattice::Set(_) | Lattice::Counter | Lattice::Map(..) => true,
        Lattice::Record(fields) => fields.iter().any(|(_, field)| keeps_every_fact(field)),
    }
}
