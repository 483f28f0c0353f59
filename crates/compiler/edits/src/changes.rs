//! Says what an accepted edit means for stored data, for clients and for the workflows in flight.

use becalm_ir::{Op, Program, Request};

use crate::Edition;
use crate::clauses::{Bound, Topic};
use crate::meaning::Meanings;
use crate::requests::{Declared, Pair, same_route};

/// One sentence for each change.
pub fn changes(old: &Edition, new: &Edition) -> Vec<String> {
    let mut all = stored(old, new);
    for request in &new.program.requests {
        match old.request(new.program.first_name_of_request(request)) {
            Some(before) => all.extend(of_request((old, before), (new, request))),
            None => all.push(format!("request `{}` is new", request.name)),
        }
    }
    let gone = old.program.requests.iter().filter(|it| new.request(old.program.first_name_of_request(it)).is_none());
    all.extend(gone.map(|request| format!("request `{}` is gone", request.name)));
    for service in &new.program.services {
        match old.program.services.iter().find(|it| it.name == service.name) {
            Some(before) => all.extend(crate::services::changes((old, before), (new, service))),
            None => all.push(format!("service `{}` is new", service.name)),
        }
    }
    let added = new.program.settings.iter().filter(|it| old.program.settings.iter().all(|old| old.name != it.name));
    all.extend(
        added.filter(|it| it.default.is_none()).map(|it| format!("setting `{}` is new, and needs a value", it.name)),
    );
    all.extend(crate::expiry::shortened(old, new).into_iter().map(|error| error.title));
    all.dedup();
    all
}

fn stored(old: &Edition, new: &Edition) -> Vec<String> {
    let sentences = new.clauses.iter().filter(|it| it.bound != Bound::WhileUsed).filter_map(|clause| {
        let (subject, name) = (&clause.subject, &clause.spelt);
        let is_known = || old.clauses.iter().any(|it| it.subject == *subject);
        Some(match (old.clause_like(clause), &clause.topic) {
            (Some(was), Topic::Limit) if was.value < clause.value => {
                format!("{subject} has room for {} facts under a key, and had for {}", clause.value, was.value)
            }
            (Some(_), _) => return None,
            (None, Topic::Retired) => {
                format!("{subject} is retired: what it has stored stays on disk, where nothing reads it")
            }
            (None, Topic::Rule) => {
                format!("a new rule merges into {subject}: it will also run on every key that `{name}` has now")
            }
            (None, Topic::Home) => format!("{subject} is new, and starts empty"),
            (None, Topic::Place) => format!("{subject} is new: it shares the nodes of an earlier role"),
            (None, Topic::LatticeField) if is_known() => format!("{subject} gains `{name}`, which starts empty"),
            (None, Topic::OptionalField(..)) if is_known() => {
                format!("{subject} gains `{name}?`, which is `none` in what is stored")
            }
            (None, Topic::Variant(..)) if is_known() => format!("{subject} gains the variant `{name}`"),
            (None, Topic::Decider) if is_known() => format!("{subject} is sealed for the first time"),
            (None, _) => return None,
        })
    });
    let renamed = new.program.states.iter().filter_map(|state| {
        let before = old.program.states.iter().find(|it| it.table == state.table && it.name != state.name)?;
        Some(format!("state `{}` is now called `{}`, and keeps its data", before.name, state.name))
    });
    sentences.chain(renamed).collect()
}

fn of_request((old, before): (&Edition, &Request), (new, after): (&Edition, &Request)) -> Vec<String> {
    let params = |program: &Program, request: &Request| {
        Vec::from_iter(
            request.params.iter().map(|&id| (program.variables[id].name.clone(), program.variables[id].ty.clone())),
        )
    };
    let token = |program: &Program, request: &Request| {
        let (signed, mut meanings) = (request.token.map(|id| &program.tokens[id]), Meanings::new(program));
        let secret = request.bearer.or(signed.map(|it| it.keys)).map(|id| program.settings[id].name.clone());
        let claims = request.claims.iter().map(|(id, claim)| format!("{} {claim}", program.first_name_of_param(*id)));
        let parties = signed.map(|it| [&it.issuer, &it.audience].map(|it| meanings.expr(it)));
        (secret, parties, Vec::from_iter(claims))
    };
    let mut onces = after.flow.all_steps().into_iter().filter(|it| matches!(it.op, Op::Once { .. }));
    let is_edited = onces.any(|once| old.workflows.get(&once.id).is_some_and(|it| *it != new.workflows[&once.id]));
    let [was, now] = [(old, before), (new, after)].map(|(it, request)| Declared { program: it.program, request });
    let assumes_an_absent_field =
        same_route(before, after) && Pair { old: was, new: now, overlaps: true }.assumes_an_absent_field();
    let changes = [
        (before.name != after.name, "has a new name, and keeps its answers"),
        (!same_route(before, after), "has another route: clients of the old one will get 404"),
        (token(old.program, before) != token(new.program, after), "has another token"),
        (before.signature != after.signature && after.signature.is_some(), "needs another signature of its body"),
        (before.is_live && !after.is_live, "is no longer live: a client that asks for events will get one plain reply"),
        (before.signature.is_some() && after.signature.is_none(), "no longer checks a signature of its body"),
        (
            params(old.program, before) != params(new.program, after),
            "has other parameters: a request that does not fit them will get 400, even if it is a repeat",
        ),
        (
            assumes_an_absent_field,
            "reads a new `Option`: repeats were judged as if no client had sent that field before this edit",
        ),
        (is_edited, "has another workflow: those in flight finish as they began, and stored answers stay"),
    ];
    changes.into_iter().filter(|it| it.0).map(|(_, what)| format!("request `{}` {what}", after.name)).collect()
}
