//! When a joint read's first step ends and its second begins. Neither takes place while the gateway traces it.

use std::collections::BTreeMap;

use crate::history::Moment;

/// The earliest and the latest of some moments.
type Span = (Moment, Moment);

#[derive(Default)]
pub struct JointReads {
    testimonies: BTreeMap<u64, Span>,
    /// The moments on which the leader's answers to each read rest.
    answers: BTreeMap<u64, Span>,
}

impl JointReads {
    pub fn testified(&mut self, rpc: u64, moment: Moment) {
        widen(&mut self.testimonies, rpc, (moment, moment));
    }

    pub fn looked(&mut self, rpc: u64, moment: Moment, needs_round: bool) {
        if let Some(&testimonies) = self.testimonies.get(&rpc) {
            widen(&mut self.answers, rpc, if needs_round { (moment, moment) } else { testimonies });
        }
    }

    /// This is one moment, unless the network has copied the read. The gateway may then have had the answer to any copy.
    pub fn moment_between(&self, rpc: u64) -> Option<Span> {
        self.answers.get(&rpc).copied()
    }
}

fn widen(spans: &mut BTreeMap<u64, Span>, rpc: u64, (first, last): Span) {
    let span = spans.entry(rpc).or_insert((first, last));
    *span = (span.0.min(first), span.1.max(last));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For a read with a testimony at moment 1, and looks at these moments that do or do not need a round.
    fn moment_between(looks: &[(Moment, bool)]) -> Option<Span> {
        let mut reads = JointReads::default();
        reads.testified(0, 1);
        looks.iter().for_each(|&(moment, needs_round)| reads.looked(0, moment, needs_round));
        reads.moment_between(0)
    }

    #[test]
    fn the_steps_of_a_joint_read_meet_at_its_testimony_or_at_the_look_that_needed_a_round() {
        assert_eq!(moment_between(&[(5, false)]), Some((1, 1)));
        assert_eq!(moment_between(&[(5, true)]), Some((5, 5)));
        assert_eq!(moment_between(&[]), None);
    }

    #[test]
    fn a_copied_joint_read_may_rest_on_the_moment_of_any_look() {
        assert_eq!(moment_between(&[(5, false), (8, false)]), Some((1, 1)));
        assert_eq!(moment_between(&[(5, false), (8, true)]), Some((1, 8)));
        assert_eq!(moment_between(&[(5, true), (8, true)]), Some((5, 8)));
    }
}
