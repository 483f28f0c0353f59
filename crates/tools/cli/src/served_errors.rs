//! Finds the errors that this release sees in the program which a cluster serves. An earlier release has accepted it.

use std::collections::BTreeMap;

use becalm_operate::status::Problem;

use crate::load::Loaded;
use crate::rollout::Running;

/// Names each node that serves such a program, with the number of its errors.
pub fn problem(running: &Running, served: &BTreeMap<u64, Loaded>) -> Option<Problem> {
    let nodes = count_by_node(running, served, |it| it.overlooked_errors().len());
    (!nodes.is_empty()).then_some(Problem {
        name: "program_has_errors",
        title: "The program that is served has errors which an earlier release overlooked, and can give wrong answers",
        advice: "`becalm check` shows them. Mend them in an edit. To accept them until then, give `status` the option `--despite-errors`.",
        nodes,
    })
}

/// Each node whose served version has any cases, with their number.
pub fn count_by_node(
    running: &Running,
    served: &BTreeMap<u64, Loaded>,
    count: impl Fn(&Loaded) -> usize,
) -> Vec<(String, u64)> {
    let counts = BTreeMap::from_iter(served.iter().map(|(version, it)| (version, count(it) as u64)));
    running.nodes.iter().map(|(node, it)| (node.name.clone(), counts[&it.serves])).filter(|it| it.1 > 0).collect()
}
