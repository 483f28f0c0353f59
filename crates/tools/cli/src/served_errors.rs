//! Finds the errors that this release sees in the program which a cluster serves. An earlier release has accepted it.

use becalm_operate::admin::Admin;
use becalm_operate::status::Problem;

use crate::rollout::Running;

/// Names each node that serves such a program, with the number of its errors.
pub fn problem(admin: &Admin) -> anyhow::Result<Option<Problem>> {
    let (running, mut nodes) = (Running::even_while_moving(admin)?, Vec::new());
    for version in running.served() {
        let errors = running.load(version)?.overlooked_errors().len() as u64;
        let serving = running.nodes.iter().filter(|(_, it)| it.serves == version && errors > 0);
        nodes.extend(serving.map(|(node, _)| (node.name.clone(), errors)));
    }
    Ok((!nodes.is_empty()).then_some(Problem {
        name: "program_has_errors",
        title: "The program that is served has errors which an earlier release overlooked, and can give wrong answers",
        advice: "`becalm check` shows them. Mend them in an edit. To accept them until then, give `status` the option `--despite-errors`.",
        nodes,
    }))
}
