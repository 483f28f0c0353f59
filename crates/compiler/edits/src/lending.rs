//! Which answers of a newer version may end the calls of an older one.
//!
//! An answer is written for what its call sends, and for the steps that follow it. So it is *lent* only if each *way*
//! through it is the same in both versions: all that a request does from its start, through the call and that answer, to its end.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Answer, Arm, End, Flow, Op, Outcome, Pattern, Program, Request, Service, ServiceId, Step};
use becalm_plan::Uses;

use crate::{Edition, walk};

/// Gives each request a digest of all that has a say in what it does, but for this service's answers and `retry for`.
pub type WayDigester = fn(&Program, ServiceId, &[Request]) -> Vec<u64>;

/// The steps before a call, each with the arm that leads on to it, if any.
type Approach<'a> = [(&'a Step, Option<usize>)];

/// The digest of a way, and the default of each setting that is read on it.
type Way<'a> = (u64, BTreeMap<&'a str, Option<&'a str>>);

/// The names of the answers that the `new` version has for this service, and that may end the `old` one's calls.
pub fn lent_answers<'a>(old: &Edition, new: &Edition<'a>, service: &str) -> BTreeSet<&'a str> {
    let find = |program: &Program| program.services.iter().position(|it| it.name == service);
    let (Some(before), Some(after)) = (find(old.program), find(new.program)) else { return BTreeSet::new() };
    let answers = new.program.services[after].answers.iter();
    let known = answers.filter(|it| has_namesake(old.program, &old.program.services[before], (new.program, it)));
    let mut names = BTreeSet::from_iter(known.map(|it| it.name.as_str()));
    names.retain(|name| {
        let now = ways(new, after, name);
        !hides_a_setting(old.program, &old.program.services[before])
            && ways(old, before, name).iter().all(|(request, earlier)| now.get(request) == Some(earlier))
    });
    names
}

/// Whether the service has an answer with the name and the type of the `other` program's.
pub fn has_namesake(program: &Program, service: &Service, (other, answer): (&Program, &Answer)) -> bool {
    let ty = other.variables[answer.body].ty.erased();
    service.answers.iter().any(|it| it.name == answer.name && program.variables[it.body].ty.erased() == ty)
}

/// The way through this answer of each call to the service, by the first name of its request.
fn ways<'a>(edition: &Edition<'a>, service: ServiceId, answer: &str) -> BTreeMap<String, Vec<Way<'a>>> {
    let (program, outcome, mut requests) = (edition.program, Outcome::Answer(answer.into()), Vec::new());
    for request in &program.requests {
        walk(&request.flow, &mut |step, approach| {
            if matches!(step.op, Op::Call { service: called, .. } if called == service) {
                let (name, flow) = (program.first_name_of_request(request), only(&request.flow, approach, &outcome));
                requests.push(Request { name: name.into(), flow, ..request.clone() });
            }
        });
    }
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for (digest, request) in (edition.digest_ways)(program, service, &requests).into_iter().zip(requests) {
        all.entry(request.name).or_default().push((digest, defaults(program, &request.flow)));
    }
    all
}

/// The flow without the branches that an event has passed by, once it has got this outcome at the end of the `approach`.
fn only(flow: &Flow, approach: &Approach, outcome: &Outcome) -> Flow {
    let at = approach.iter().position(|(_, arm)| arm.is_some()).unwrap_or(approach.len());
    let (last, mut kept) = (&flow.steps[at], flow.clone());
    kept.steps[..=at].iter_mut().for_each(|step| step.arms.clear());
    let taken = match approach.get(at).and_then(|(_, arm)| arm.map(|index| &last.arms[index])) {
        Some(arm) => Some(Arm { flow: only(&arm.flow, &approach[at + 1..], outcome), ..arm.clone() }),
        None => last.arm(outcome).cloned(),
    };
    if let Some(arm) = taken {
        kept.steps.truncate(at + 1);
        kept.steps[at].arms.push(arm);
        kept.end = End::Done { span: last.span };
    }
    kept
}

/// The default of each setting that the flow or its services read.
pub fn defaults<'a>(program: &'a Program, flow: &Flow) -> BTreeMap<&'a str, Option<&'a str>> {
    let mut expressions = becalm_ir::expressions(&flow.steps, &flow.end);
    for step in flow.all_steps() {
        if let Op::Call { service, .. } = step.op {
            expressions.extend(program.services[service].sent());
        }
    }
    let settings = Uses::new(program).settings(&expressions).into_iter().map(|id| &program.settings[id]);
    settings.map(|it| (it.name.as_str(), it.default.as_deref())).collect()
}

/// Whether a setting reaches a workflow that calls the service through a `let` before its `once`. Its event then has only
/// the variable, so no leader could tell that the setting has changed.
pub fn hides_a_setting(program: &Program, service: &Service) -> bool {
    let (uses, mut hides) = (Uses::new(program), false);
    for request in &program.requests {
        walk(&request.flow, &mut |call, approach| {
            if matches!(call.op, Op::Call { service: called, .. } if program.services[called].name == service.name) {
                hides |= passes_a_setting_on(&uses, &request.flow, approach);
            }
        });
    }
    hides
}

/// Whether anything after the `once` of this approach uses a variable that was computed from a setting before it.
fn passes_a_setting_on(uses: &Uses, flow: &Flow, approach: &Approach) -> bool {
    let (mut computed, mut steps, mut end) = (BTreeSet::new(), &flow.steps[..], &flow.end);
    for (step, arm) in approach {
        match &step.op {
            Op::Once { .. } => break,
            Op::Let { name, value } | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), value }
                if !uses.settings(&[value]).is_empty() || value.variables().any(|it| computed.contains(&it)) =>
            {
                computed.insert(*name);
            }
            _ => {}
        }
        let taken = arm.map(|index| &step.arms[index].flow);
        (steps, end) = taken.map_or((&steps[1..], end), |flow| (&flow.steps[..], &flow.end));
    }
    becalm_ir::expressions(steps, end).iter().flat_map(|it| it.variables()).any(|it| computed.contains(&it))
}
