//! A history, for people.

use becalm_node::{CLEANUP_STEP, Reply, Run, SECOND, Trace};

use crate::Subject;
use crate::history::{Entry, History};
use crate::scenario::Scenario;

const LONGEST_LINE: usize = 400;

pub fn name(run: Run) -> String {
    match run {
        Run::Request(attempt) => format!("attempt {attempt}"),
        Run::Workflow { shard, number } => format!("workflow {}.{}.{number:x}", shard.role, shard.index),
    }
}

pub fn render(subject: &Subject, scenario: &Scenario, history: &History) -> String {
    let roles = scenario.variant.program.roles.iter().zip(&scenario.layout.roles);
    let mut lines: Vec<_> = roles.map(|(role, shards)| format!("{}: {shards:?}", role.name)).collect();
    lines.push(format!("gateways: {:?}\n{:?}\n{:?}\n", scenario.gateways, scenario.tuning, scenario.storm.climate));
    lines.extend(scenario.sequel.iter().map(|sequel| format!("in the sequel: {:?}\n", sequel.climate)));
    for (moment, (time, entry)) in history.iter().enumerate() {
        let line = format!("@{moment:<4} {:3}.{:06}  {}", time / SECOND, time % SECOND, describe(subject, entry));
        lines.push(line.chars().take(LONGEST_LINE).collect());
    }
    lines.join("\n")
}

fn describe(subject: &Subject, entry: &Entry) -> String {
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
                Trace::Began { run, step, op } => (run, format!("line {}: {op:?}", subject.line_of(*step))),
                Trace::Ended { run, step, outcome } => {
                    (run, format!("line {}: -> {outcome:?}", subject.line_of(*step)))
                }
                Trace::Admitted { run, key, identity, .. } => (run, format!("admitted for {key:?} {identity:?}")),
                Trace::Errored { run } => (run, "has errored after a call".to_owned()),
                Trace::Cancelled { run } => (run, "is cancelled".to_owned()),
                Trace::Finished { run } => (run, "is over".to_owned()),
                Trace::Logged { run, step: CLEANUP_STEP, .. } => (run, "has released its holds".to_owned()),
                Trace::Logged { run, step, outcome } => {
                    (run, format!("line {}: logged {outcome:?}", subject.line_of(*step)))
                }
            };
            format!("    {} on node {}, {what}", name(*run), process.node)
        }
        Entry::EndedAgain { process, run, step, outcome } => {
            format!(
                "    {} on node {}, line {}: again -> {outcome:?}",
                name(*run),
                process.node,
                subject.line_of(*step)
            )
        }
        Entry::Served { key, call, status, body } => {
            format!("the service acts on {key}: {call:?} -> {status} {}", String::from_utf8_lossy(body))
        }
        Entry::Settled => "all is settled".to_owned(),
        Entry::Encore => "the encore begins".to_owned(),
        Entry::Sequel => "the sequel begins".to_owned(),
        Entry::Remark(remark) => remark.clone(),
    }
}
