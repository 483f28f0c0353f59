//! What an error from the disk proves.
//!
//! Only [`is_damage`] may cost a node its data, so it lists what does count, and an error that nobody foresaw does not.
//! A full disk, a lack of files or a volume that has come loose may strike every replica at once, and passes.

use std::io::{self, ErrorKind};

/// For bytes that were read without error, and are not the bytes that were written.
pub fn damage(what: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.into())
}

/// No error of the system has this kind.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

/// Goes by the kind, since libraries that add a path to an error drop its number.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// A failed sync is never tried again, even for want of room: the system may have dropped the data, and would then
/// report success.
pub fn failed_sync(error: io::Error) -> io::Error {
    io::Error::other(format!("a sync failed: {error}"))
}

/// For an error in reading files that are known to have been written whole. One that is missing or ends early is damaged.
pub fn of_reading(error: impl Into<lsm_tree::Error>) -> io::Error {
    use ErrorKind::{InvalidInput, NotFound, UnexpectedEof};
    match of_writing(error.into()) {
        // The last is what comes of seeking to the trailer of a file that is too short to have one.
        error if matches!(error.kind(), NotFound | UnexpectedEof | InvalidInput) => {
            damage(format!("a file of the store is missing or cut short: {error}"))
        }
        error => error,
    }
}

/// For an error in work that writes, where only a failed check of what it has read is damage.
pub fn of_writing(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        lsm_tree::Error::InvalidVersion(version) => io::Error::other(format!("the store has format {version}")),
        other => damage(format!("the store is damaged: {other:?}")),
    }
}
