//! Counts the hops and syncs that a request waits for in sequence, by timing it.
//!
//! Requests are sent one at a time to a healthy cluster, in which every packet and every sync takes a fixed time and
//! nothing else takes any, the external service included. A sync is so much shorter than a hop that the time from
//! request to answer gives both counts: the hops of the longest causal chain, and the most syncs on any chain that long.

use becalm_ir::{End, Flow, Outcome, Step, StepId};
use becalm_node::{Micros, Op, RequestId, Run, Trace};

use crate::history::{Entry, History};
use crate::oracle::Case;
use crate::scenario::{FaultProfile, Scenario};
use crate::world::World;
use crate::{Builds, Options, ProgramUnderTest, Violation, catch_panic};

const HOP: Micros = FaultProfile::EXACT.latency;
const SYNC: Micros = FaultProfile::EXACT.disk_latency;

/// What one request waited for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Latency {
    /// The name of the request.
    pub request: String,
    /// The last arm that it took, by its step and outcome, or `None` if it took none. A flow is a tree, so this names
    /// its whole path.
    pub arm: Option<(StepId, Outcome)>,
    pub hops: u32,
    pub syncs: u32,
}

/// Times each of a seed's requests that goes straight to one of its program's ends. That leaves out any that is
/// invalid, repeats a `once`, waits for a threshold, meets a runtime error, has to read a key to check for room, or may have waited for a sync that was not its own.
pub fn latencies(under_test: &ProgramUnderTest, seed: u64, builds: Builds) -> Result<Vec<Latency>, Violation> {
    // With several groups, two keys often have different leaders even in one shard.
    let groups = Some(1 + seed as usize / 3 % 3);
    let options = Options { calm: true, groups, builds: Some(builds), ..Options::default() };
    let mut scenario = Scenario::new(under_test, seed, &options);
    scenario.fault_phase.profile = FaultProfile::EXACT;
    // Fewer digests change no path, and make the run much quicker.
    scenario.tuning.bucket_bits = 5;
    scenario.fault_phase.requests.iter_mut().for_each(|request| request.persistent = false);
    // A run is too short to fill a key, unless its limit is lowered.
    scenario.variant = &under_test.variants[seed as usize % under_test.variants.len()];
    let mut world = World::new(under_test, &scenario);
    let mut latencies = Vec::new();
    catch_panic(|| {
        let disturbed = world.run_one_by_one()?;
        let case = Case::open(under_test, &scenario, &world.history, &mut world.counts)?;
        for (run, took) in timed_runs(&world.history, &disturbed) {
            let Some((request, arm)) = case.end_of(run).and_then(|end| path_to(&scenario, end)) else { continue };
            latencies.push(Latency { request, arm, hops: (took / HOP) as u32, syncs: (took % HOP / SYNC) as u32 });
        }
        Ok(())
    })?;
    Ok(latencies)
}

/// How long each attempt took that was not `disturbed` and never waited for a threshold, with the run that answered it:
/// its workflow if it began one, and otherwise the attempt itself.
fn timed_runs(history: &History, disturbed: &[RequestId]) -> Vec<(Run, Micros)> {
    let (mut timed, mut open) = (Vec::new(), None::<(RequestId, Run, Micros)>);
    for &(time, ref entry) in history {
        match (entry, &mut open) {
            (&Entry::Asked { attempt, .. }, _) => {
                open = (!disturbed.contains(&attempt)).then_some((attempt, Run::Request(attempt), time))
            }
            (Entry::Traced(_, Trace::Admitted { run, .. }), Some((_, answerer, _))) => *answerer = *run,
            (Entry::Traced(_, Trace::Began { op: Op::Poll, .. }), _) => open = None,
            (Entry::Replied { attempt, .. }, Some((asked, run, since))) if attempt == asked => {
                timed.push((*run, time - *since))
            }
            _ => {}
        }
    }
    timed
}

/// The request that has this end, and the arm that it is the end of.
fn path_to(scenario: &Scenario, end: &End) -> Option<(String, Option<(StepId, Outcome)>)> {
    let has_it = |flow: &Flow| {
        let is_early = |step: &Step| matches!(&step.op, becalm_ir::Op::Early(it) if std::ptr::eq(it, end));
        std::ptr::eq(&flow.end, end) || flow.steps.iter().any(is_early)
    };
    scenario.variant.program.requests.iter().find_map(|request| {
        let mut arms = request.flow.all_steps().into_iter().flat_map(|step| step.arms.iter().map(|arm| (step.id, arm)));
        let arm = arms.find(|(_, arm)| has_it(&arm.flow)).map(|(step, arm)| (step, arm.outcome.clone()));
        (arm.is_some() || has_it(&request.flow)).then(|| (request.name.clone(), arm))
    })
}
