//! Converts what earlier releases left in a data folder into today's types, as it is read.
//!
//! The log and the store are never rewritten. `becalm-node` converts the records in them.

mod bare_keys;
mod lifetimes;

use std::io;

pub use bare_keys::check_bare_keys;
pub use lifetimes::{LIFETIMES_FILE, read_lifetimes};

use crate::activation::Carried;
use crate::format;
use crate::identity::Label;

/// The first format that has tags. A batch of format 18 begins with the variant of a record, which is below 6.
const FIRST_TAGGED: u8 = 19;

/// The node's own bytes in a batch of the log, of any format.
pub(crate) fn untag(mut batch: Vec<u8>) -> io::Result<Vec<u8>> {
    if batch.first().is_some_and(|&first| first >= FIRST_TAGGED) {
        format::check("log", batch.remove(0))?;
    }
    Ok(batch)
}

/// The same label in this release's format, after which earlier releases refuse the folder.
///
/// Formats 18 and 19 know their program only by its fingerprint. They get the clauses of the `carried` version that has it.
pub(crate) fn label(label: &Label, carried: &Carried) -> Label {
    let writer = carried.with_fingerprint(label.identity().cluster_identity.fingerprint);
    writer.map_or(label.upgraded(), |clauses| label.upgraded().with_clauses(clauses))
}
