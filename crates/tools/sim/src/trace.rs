//! A history, for people.

use becalm_node::{CLEANUP_STEP, Reply, Run, SECOND, Trace};

use crate::ProgramUnderTest;
use crate::history::{Entry, History};
use crate::scenario::Scenario;

const LONGEST_LINE: usize = 400;

pub fn name(run: Run) -> String {
    match run {
        Run::Request(attempt) => format!("attempt {attempt}"),
        Run::Workflow { shard, number } => format!("workflow {}.{}.{number:x}", shard.tier, shard.index),
    }
}

pub fn render(under_test: &ProgramUnderTest, scenario: &Scenario, history: &History) -> String {
    let (layout, roles) = (&scenario.layout, &scenario.variant.program.roles);
    let line = |((tier, shards), ranges): ((_, &Vec<_>), &Vec<_>)| {
        let names: Vec<_> = layout.roles_in(tier).map(|role| roles[usize::from(role)].name.as_str()).collect();
        format!("{}: {shards:?}, groups in each: {}", names.join("+"), ranges.len() / shards.len())
    };
    let mut lines: Vec<_> = (0..).zip(&layout.tiers).zip(&layout.ranges).map(line).collect();
    lines.push(format!(
        "serving HTTP: {:?}\nbuilds: {:?}\n{:?}\n{:?}\n",
        scenario.http_nodes, scenario.builds, scenario.tuning, scenario.fault_phase.profile
    ));
    lines
        .extend(scenario.targeted.iter().map(|targeted| format!("in the targeted scenario: {:?}\n", targeted.profile)));
    for (moment, (time, entry)) in history.iter().enumerate() {
        let line = format!("@{moment:<4} {:3}.{:06}  {}", time / SECOND, time % SECOND, describe(under_test, entry));
        lines.push(line.chars().take(LONGEST_LINE).collect());
    }
    lines.join("\n")
}

fn describe(under_test: &ProgramUnderTest, entry: &Entry) -> String {
    let said = |reply: &Reply| format!("{} {}", reply.status, String::from_utf8_lossy(&reply.body));
    match entry {
        Entry::Asked { attempt, number, gateway, http, .. } => {
            format!(
                "attempt {attempt} (#{number}) at node {gateway}: {} {} {}",
                http.method,
                http.target,
                http.body.trim()
            )
        }
        Entry::Replied { attempt, reply } => format!("attempt {attempt} gets {}", said(reply)),
        Entry::Traced(process, trace) => {
            let (run, what) = match trace {
                Trace::Began { run, step, op } => (run, format!("line {}: {op:?}", under_test.line_of(*step))),
                Trace::Ended { run, step, outcome } => {
                    (run, format!("line {}: -> {outcome:?}", under_test.line_of(*step)))
                }
                Trace::Admitted { run, key, identity, .. } => (run, format!("admitted for {key:?} {identity:?}")),
                Trace::Supplied { run, supplied } => (run, format!("{supplied:?}")),
                Trace::Errored { run } => (run, "has errored after a lasting effect".to_owned()),
                Trace::MergeIntended { run, step } => (run, format!("has logged its merge at step {step}")),
                Trace::DeadlineSet { run, step } => {
                    (run, format!("line {}: logged its deadline", under_test.line_of(*step)))
                }
                Trace::MergeGranted { run, step } => (run, format!("had room for its merge at step {step}")),
                Trace::CommittedByOperator { run, take } => (run, format!("has its take of step {take} committed")),
                Trace::Testified { rpc } => {
                    return format!("    node {} testifies for joint read {rpc:x}", process.node);
                }
                Trace::Looked { rpc, needs_round } => {
                    let when = if *needs_round { "after a round" } else { "at once" };
                    return format!("    node {} answers joint read {rpc:x} {when}", process.node);
                }
                Trace::ReadJointly { run, rpc } => (run, format!("had that from joint read {rpc:x}")),
                Trace::Cancelled { run, .. } => (run, "is cancelled".to_owned()),
                Trace::FencedToExpire(_) => unreachable!("the history has only the traces of runs"),
                Trace::Finished { run } => (run, "is over".to_owned()),
                Trace::Logged { run, step: CLEANUP_STEP, .. } => (run, "has released its holds".to_owned()),
                Trace::Logged { run, step, outcome } => {
                    (run, format!("line {}: logged {outcome:?}", under_test.line_of(*step)))
                }
            };
            format!("    {} on node {}, {what}", name(*run), process.node)
        }
        Entry::EndedAgain { process, run, step, outcome } => {
            format!(
                "    {} on node {}, line {}: again -> {outcome:?}",
                name(*run),
                process.node,
                under_test.line_of(*step)
            )
        }
        Entry::Served { key, call, status, body, is_saved } => {
            let does = if *is_saved { "acts on" } else { "does not look up" };
            format!("the service {does} {key}: {call:?} -> {status} {}", String::from_utf8_lossy(body))
        }
        Entry::Founded(shard) => format!("{shard:?} is founded"),
        Entry::MetDoubt(run) => format!("{} has met a key in doubt", name(*run)),
        Entry::Stranded(run) => format!("the operator finds {} stranded", name(*run)),
        Entry::ClockUpset(node, _) => format!("the clock of node {node} is upset"),
        Entry::ClockLeapt(node, by) => format!("the clock of node {node} is {by} µs further ahead"),
        Entry::HeardLate(node, sent) => format!("a peer hears what node {node} sent at {sent} µs, before its restart"),
        Entry::MergeTimed { run, read_at, .. } => format!("{} times its merge from {read_at} µs or later", name(*run)),
        Entry::Quiescent => "all is quiescent".to_owned(),
        Entry::LivenessPhase => "the liveness phase begins".to_owned(),
        Entry::TargetedScenario => "the targeted scenario begins".to_owned(),
        Entry::FirstServed(version) => format!("edit {version} is first served"),
        Entry::Remark(remark) => remark.clone(),
    }
}
