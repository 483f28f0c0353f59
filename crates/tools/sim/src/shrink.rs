//! Makes a failure small enough to read.

use crate::scenario::Scenario;
use crate::{Options, ProgramUnderTest, run};

/// The most runs that are spent on [`smallest_parts`]. That is every three of 18.
const MOST_PARTS: usize = 1000;

/// The numbers of as few of the seed's requests and faults as still break the same promise, for [`Options::keep`].
///
/// Drops runs of them, each half as long as the last, and then single ones for as long as any will go.
/// A race may need the rest only for their effect on timing, so that several can go together but none alone. So the
/// smallest parts of what is left are tried too.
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
    let part = smallest_parts(&keep).take(MOST_PARTS).find(|part| promise(part) == broken);
    part.unwrap_or(keep)
}

/// Every one of the numbers, then every two, and then every three, but never all of them.
fn smallest_parts(numbers: &[usize]) -> impl Iterator<Item = Vec<usize>> {
    let ones = (0..numbers.len()).map(|a| vec![a]);
    let one_more = |part: Vec<usize>| (0..part[0]).map(move |earlier| [&[earlier], &part[..]].concat());
    let twos = ones.clone().flat_map(one_more);
    let parts = ones.chain(twos.clone()).chain(twos.flat_map(one_more)).filter(|part| part.len() < numbers.len());
    parts.map(|part| part.into_iter().map(|index| numbers[index]).collect())
}
