//! A build lists a version again after those that were rolled back to it. A gateway that serves it then refuses the requests
//! that only they understand.

use super::version_of;
use crate::load::{Loaded, Source};

/// Gives the `carried` versions that form, for each version that `order` has twice.
pub fn list_returns(carried: &mut Vec<Loaded>, order: &[u64]) {
    for (first, &returned_to) in order.iter().enumerate() {
        let Some(last) = order.iter().rposition(|&it| it == returned_to).filter(|&last| last > first) else { continue };
        if carried.iter().filter(|it| version_of(it) == returned_to).count() != 1 {
            continue;
        }
        let is_between =
            |it: &mut Loaded| version_of(it) != returned_to && order[first..last].contains(&version_of(it));
        let mut run = Vec::from_iter(carried.extract_if(.., is_between));
        let place = carried.iter().position(|it| version_of(it) == returned_to).expect("it is carried");
        let Source { path, text } = &carried[place].source;
        if !run.is_empty() {
            run.push(Source { path: path.clone(), text: text.clone() }.load_quietly().expect("it has been loaded"));
        }
        carried.splice(place + 1..place + 1, run);
    }
}
