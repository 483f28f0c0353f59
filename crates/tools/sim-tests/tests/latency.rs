//! The hops and syncs that the plan gives each path, and that `becalm explain` prints, are those that the simulator
//! counts.

use becalm_plan::{Latency, Passes, plan};
use becalm_sim::{Builds, ProgramUnderTest, latencies};
use becalm_sim_tests as programs;

const SEEDS: u64 = 30;

/// One way through a request.
#[derive(Debug)]
struct Path {
    request: String,
    /// The line and the outcome of its last arm, or nothing for the main line.
    arm: String,
    planned: Latency,
    /// The most that any request on it waited for, if there was one. A request waits for less if it has no keys for
    /// some step, repeats a merge, or has a leader that holds the state itself.
    counted: Option<Latency>,
}

fn paths(under_test: &ProgramUnderTest, builds: Builds) -> Vec<Path> {
    let program = becalm_resolve::resolve(&under_test.source).unwrap();
    let checked = becalm_check::check(&program).unwrap();
    let plan = plan(&program, &checked, if builds == Builds::Optimised { Passes::ALL } else { Passes::NONE });
    let timed: Vec<_> = (0..SEEDS).flat_map(|seed| latencies(under_test, seed, builds).unwrap()).collect();
    let mut paths = Vec::new();
    for handler in &plan.gateway {
        for path in plan.paths(handler) {
            let (request, last) = (handler.request.name.clone(), path.turns.last());
            let arm = last.map(|&(step, outcome)| (step.id, outcome.clone()));
            let on_path = timed.iter().filter(|it| it.request == request && it.arm == arm);
            let counted = on_path.map(|it| Latency { hops: it.hops, syncs: it.syncs });
            let counted = counted.reduce(|a, b| Latency { hops: a.hops.max(b.hops), syncs: a.syncs.max(b.syncs) });
            let line = |start| 1 + under_test.source[..start].matches('\n').count();
            let arm =
                last.map_or(String::new(), |(step, outcome)| format!("line {}: {outcome:?}", line(step.span.start)));
            paths.push(Path { request, arm, planned: path.latency, counted });
        }
    }
    paths
}

#[test]
fn show() {
    std::thread::scope(|scope| {
        for (name, make) in programs::ALL {
            scope.spawn(move || {
                let under_test = make();
                let t = std::time::Instant::now();
                let mut out = String::new();
                for builds in [Builds::Unoptimised, Builds::Optimised] {
                    let paths = paths(&under_test, builds);
                    out += &format!(
                        "{name} {builds:?} {} of {} {:?}\n",
                        paths.iter().filter(|it| it.counted.is_some()).count(),
                        paths.len(),
                        t.elapsed()
                    );
                    for it in paths.iter().filter(|it| {
                        it.counted.is_some_and(|c| c != it.planned)
                            || it.counted.is_none() && it.arm.is_empty()
                            || it.request == "checkout" && it.counted.is_some()
                    }) {
                        out += &format!(
                            "   {} {} plan {:?} counted {:?}\n",
                            it.request,
                            it.arm,
                            (it.planned.hops, it.planned.syncs),
                            it.counted.map(|c| (c.hops, c.syncs))
                        );
                    }
                }
                print!("{out}");
            });
        }
    });
}
