//! Which build each process runs, and how often one build finishes a workflow that the other began.

use becalm_node::{NodeId, Run, Trace};

use super::{Purpose, World};
use crate::scenario::Builds;

impl World<'_> {
    /// Decides whether the process that is about to start on this node runs the optimised build.
    pub(super) fn choose_build(&mut self, node: NodeId) -> bool {
        let is_optimised = self.scenario.builds.starts_optimised(&mut self.random(Purpose::Build, node.into()));
        self.machines[node as usize].is_optimised = is_optimised;
        if self.scenario.builds == Builds::Mixed {
            self.remark(format!(
                "node {node} runs the {} build",
                if is_optimised { "optimised" } else { "unoptimised" }
            ));
        }
        is_optimised
    }

    pub(super) fn note_builds(&mut self, node: NodeId, trace: &Trace) {
        let is_optimised = self.machines[node as usize].is_optimised;
        match *trace {
            Trace::Began { run: run @ Run::Workflow { .. }, .. } => {
                _ = self.began_optimised.entry(run).or_insert(is_optimised)
            }
            Trace::Finished { run } => match (self.began_optimised.remove(&run), is_optimised) {
                (Some(true), false) => self.counts.add("builds: the unoptimised finished what the optimised began", 1),
                (Some(false), true) => self.counts.add("builds: the optimised finished what the unoptimised began", 1),
                _ => {}
            },
            _ => {}
        }
    }
}
