//! The hops and syncs that the plan gives each path, and that `becalm explain` prints, are those that the simulator
//! counts.

use becalm_plan::{Latency, Passes, plan};
use becalm_sim::{Builds, ProgramUnderTest, latencies};
use becalm_sim_tests as programs;

const SEEDS: u64 = 90;
/// The main line of this request in `erasing.calm` is for a key that has outlived its erasure, so nothing may take it.
const UNREACHABLE: &str = "forget";

/// One way through a request.
#[derive(Debug)]
struct Path {
    /// The request, and the outcome and line of the path's last arm if it has one.
    name: String,
    is_main_line: bool,
    planned: Latency,
    /// The most that any request on it waited for, if there was one. A request waits for less if it has no keys for
    /// some step, repeats a merge, or has keys whose leader happens to be its own.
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
            let turn = last.map(|(step, outcome)| format!(", {outcome:?} at line {}", line(step.span.start)));
            let name = request + &turn.unwrap_or_default();
            paths.push(Path { name, is_main_line: last.is_none(), planned: path.latency, counted });
        }
    }
    paths
}

/// Checks every path that some request took, in both builds. That includes each request's main line.
#[track_caller]
fn check(under_test: ProgramUnderTest, repeats_a_merge: &[&str]) -> [Vec<Path>; 2] {
    [Builds::Unoptimised, Builds::Optimised].map(|builds| {
        let paths = paths(&under_test, builds);
        for path @ Path { name, planned, counted, is_main_line } in &paths {
            if name == UNREACHABLE && under_test.source == programs::erasing().source {
                assert_eq!(*counted, None, "{builds:?}: {path:?}");
                continue;
            }
            let expected =
                Latency { syncs: planned.syncs - u32::from(repeats_a_merge.contains(&&name[..])), ..*planned };
            assert!(*counted == Some(expected) || counted.is_none() && !is_main_line, "{builds:?}: {path:?}");
        }
        paths
    })
}

#[test]
fn quillmart() {
    let builds = check(programs::quillmart(), &[]);
    let counted = |name: &str| {
        builds
            .each_ref()
            .map(|paths| paths.iter().find(|path| path.name == name)?.counted.map(|it| (it.hops, it.syncs)))
    };
    assert_eq!(counted("checkout"), [Some((24, 8)), Some((18, 6))]);
    assert_eq!(counted(r#"checkout, Answer("declined") at line 119"#), [Some((24, 8)), Some((20, 6))]);
    assert_eq!(counted("checkout, Short at line 111"), [Some((22, 7)), Some((18, 5))]);
}

#[test]
fn auction() {
    // A lot that is listed with another reserve has its flag raised already, so that merge syncs nothing.
    check(programs::auction(), &["list, Diverted at line 48"]);
}

#[test]
fn erasing() {
    for paths in check(programs::erasing(), &[]) {
        let erased = paths.iter().find(|path| path.name.starts_with("forget, Expired")).unwrap();
        assert_eq!(erased.counted, Some(erased.planned));
    }
}

#[test]
fn the_other_programs() {
    let others = programs::ALL.into_iter().filter(|(name, _)| !["quillmart", "auction", "erasing"].contains(name));
    std::thread::scope(|scope| others.for_each(|(_, make)| _ = scope.spawn(move || check(make(), &[]))));
}

#[test]
fn stamps() {
    check(programs::stamps(), &[]);
}
