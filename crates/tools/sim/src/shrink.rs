//! Makes a failure small enough to read.

use crate::scenario::Scenario;
use crate::{Options, ProgramUnderTest, run};

/// The numbers of as few of the seed's requests and faults as still break the same promise, for [`Options::keep`].
///
/// Drops runs of them, each half as long as the last, and then single ones for as long as any will go.
pub fn shrink(under_test: &ProgramUnderTest, seed: u64, options: &Options) -> Vec<usize> {
    let promise = |keep: &[usize]| {
        let options = Options { keep: Some(keep.to_vec()), trace: false, ..options.clone() };
        run(under_test, seed, &options).violation.map(|violation| violation.promise)
    };
    let mut keep = Scenario::new(under_test, seed, options).numbers();
    let broken = promise(&keep);
    let mut length = keep.len().div_ceil(2);
    while length > 0 {
        let (before, mut end) = (keep.len(), keep.len());
        while end > 0 {
            let start = end.saturating_sub(length);
            let fewer = [&keep[..start], &keep[end..]].concat();
            if promise(&fewer) == broken {
                keep = fewer;
            }
            end = start;
        }
        if length > 1 || keep.len() == before {
            length /= 2;
        }
    }
    keep
}
