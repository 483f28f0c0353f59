//! Which marked races a test has made go both ways.
//!
//! A step's race has gone both ways if, during a `together`, one request had different outcomes there in two orders.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use becalm_interpret::Outcome;
use becalm_ir::{Mark, Op, Program, Span, StateKind, StepId};

/// The last outcome that each step had in one order, by a hash of whose it was.
pub type Outcomes = HashMap<(StepId, u64), Outcome>;

#[derive(Default)]
pub struct Races(HashMap<(StepId, u64), Ways>);

/// The outcomes that one request has had at one step, in all orders.
#[derive(Default)]
struct Ways {
    /// The first that was neither `expired` nor `unavailable`.
    first: Option<Outcome>,
    has_differed: bool,
    was_full: bool,
    was_gone: bool,
}

impl Races {
    pub fn add(&mut self, outcomes: Outcomes) {
        for (place, outcome) in outcomes {
            let ways = self.0.entry(place).or_default();
            ways.was_full |= matches!(outcome, Outcome::Full | Outcome::AllFull);
            match (outcome, &ways.first) {
                (Outcome::Unavailable, _) => {}
                (Outcome::Expired, _) => ways.was_gone = true,
                (outcome, Some(first)) => ways.has_differed |= outcome != *first,
                (outcome, None) => ways.first = Some(outcome),
            }
        }
    }

    pub fn marks_tried(&self, program: &Program) -> BTreeSet<Span> {
        let steps = HashMap::<_, _>::from_iter(steps(program).map(|step| (step.id, step)));
        let raced = || self.0.iter().filter_map(|((id, _), ways)| Some((*steps.get(id)?, ways)));
        let erasures = Vec::from_iter(raced().filter_map(|(step, _)| match step.op {
            Op::Erase { role, .. } => Some((role, &step.ordered)),
            _ => None,
        }));
        let mut tried: Vec<&Option<Mark>> = Vec::new();
        for (step, ways) in raced() {
            tried.extend(ways.has_differed.then_some(&step.ordered));
            if let Op::Merge(merge) = &step.op
                && let StateKind::Lattice { limit: Some(limit), .. } = &program.states[merge.state].kind
            {
                tried.extend((ways.was_full && ways.has_differed).then_some(&limit.ordered));
            }
            if ways.was_gone && ways.first.is_some() {
                let idle =
                    program.expiring_state(&step.op).and_then(|state| program.states[state].expiry.idle.as_ref());
                let role = if let Op::Once { role, .. } = step.op { Some(role) } else { idle.map(|idle| idle.role) };
                let erased = Vec::from_iter(erasures.iter().filter(|it| Some(it.0) == role).map(|it| it.1));
                tried.extend(idle.filter(|_| erased.is_empty()).map(|idle| &idle.ordered).into_iter().chain(erased));
            }
        }
        tried.into_iter().flatten().map(|mark| mark.span).collect()
    }
}

/// The reason of each mark that no test can try, since none changes a setting or a claim between two attempts, or has two clocks.
pub fn marks_out_of_reach(program: &Program) -> BTreeMap<Span, &str> {
    let of_clocks = steps(program).filter(|step| step.op.reads_the_clock()).flat_map(|step| &step.ordered);
    let of_settings = program.settings.iter().flat_map(|setting| &setting.ordered);
    let of_claims = program.requests.iter().flat_map(|request| &request.claim_marks).map(|(_, mark)| mark);
    of_clocks.chain(of_settings).chain(of_claims).map(|mark| (mark.span, mark.reason.as_str())).collect()
}

/// The reason of each mark that a test can try.
pub fn marks(program: &Program) -> BTreeMap<Span, &str> {
    let of_states = program.states.iter().flat_map(|state| {
        let limit = if let StateKind::Lattice { limit, .. } = &state.kind { limit.as_ref() } else { None };
        limit.map(|limit| &limit.ordered).into_iter().chain(state.expiry.idle.as_ref().map(|idle| &idle.ordered))
    });
    let marks =
        steps(program).filter(|step| !step.op.reads_the_clock()).map(|step| &step.ordered).chain(of_states).flatten();
    marks.map(|mark| (mark.span, mark.reason.as_str())).collect()
}

fn steps(program: &Program) -> impl Iterator<Item = &becalm_ir::Step> {
    program.requests.iter().flat_map(|request| request.flow.all_steps())
}
