//! Edits that go out as `becalm upgrade` has them: a pass that gives every node the version, and then one that serves it.
//!
//! Real nodes refuse the links that any other order would need, and simulated nodes have no handshake. Within a pass, no node
//! waits for another.

use becalm_node::{MILLISECOND, Micros, NodeId, SECOND};

use super::Builder;
use crate::release::Release;
use crate::scenario::traffic::{self, Names};
use crate::scenario::{FaultKind, Request};
use crate::under_test::SHORT_LIFETIME;

impl Builder<'_> {
    pub(super) fn roll_out_in_passes(&mut self) {
        let passes = self.passes();
        // A node that went by a former, shorter lifetime must have the time to act on it.
        let variant = self.scenario.variant;
        let lengthens =
            variant.is_short_lived && (1..=variant.edits.len()).any(|it| !variant.lengthened_by(it).is_empty());
        let usual = self.random.span(200 * MILLISECOND, 2 * SECOND);
        let each = usual + if lengthens { 4 * SHORT_LIFETIME } else { 0 };
        self.fault_phase.lasts = each * (passes.len() as Micros + 2);
        let start_of = |pass: usize| each * (pass as Micros + 1);
        for (number, version) in self.scenario.variant.versions().enumerate() {
            let from = passes.iter().position(|(release, _)| release.edit + 1 == number).map_or(0, start_of);
            let within = self.fault_phase.lasts - from;
            let (requests, _) =
                traffic::generate_for(&mut self.random, self.under_test, version, within, None, Names::Fresh);
            self.fault_phase.requests.extend(requests.into_iter().map(|it| Request { at: from + it.at, ..it }));
        }
        self.repeat_some_requests();
        self.background();
        for (pass, (release, share)) in passes.into_iter().enumerate() {
            for node in 0..self.scenario.layout.nodes as NodeId {
                let (at, lasts) =
                    (start_of(pass) + self.random.between(0, each - 1), self.random.span(10 * MILLISECOND, usual / 2));
                if self.random.chance(share) {
                    self.add(at, lasts, FaultKind::Deploy(node, release));
                }
            }
        }
    }

    /// The release of each pass, and the share of nodes that get it. An edit may be rolled back, from all nodes or from the
    /// few that had served it, and then goes out again.
    fn passes(&mut self) -> Vec<(Release, f64)> {
        let mut passes = Vec::new();
        for edit in 0..self.scenario.variant.edits.len() {
            let [_, carrying, serving, _] = Release::stages(edit, false);
            passes.push((carrying, 1.0));
            if self.random.chance(0.5) {
                passes.extend([(serving, self.random.pick(&[0.4, 1.0])), (carrying, 1.0)]);
            }
            passes.push((serving, 1.0));
        }
        passes
    }

    /// Has requests from before and during the rollout come again at any time, and so meet other versions.
    fn repeat_some_requests(&mut self) {
        for request in [&self.scenario.fault_phase.requests[..], &self.fault_phase.requests].concat() {
            if self.random.chance(0.3) {
                let at = self.random.between(0, self.fault_phase.lasts - 1);
                self.fault_phase.requests.push(Request { at, ..request });
            }
        }
        self.fault_phase.requests.sort_by_key(|request| request.at);
    }
}
