//! What an error from the disk proves.
//!
//! Only [`is_damage`] may cost a node its data, so it lists what does count, and an error that nobody foresaw does not.
//! A full disk, a lack of files or a volume that has come loose may strike every replica at once, and passes.

use std::io::{self, ErrorKind};

/// Makes the error for bytes that were read without error, but are not the bytes that were written.
pub fn damage(what: impl Into<String>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what.into())
}

/// Whether the error proves damage. It goes by the kind `InvalidData`, which no error of the operating system has.
pub fn is_damage(error: &io::Error) -> bool {
    error.kind() == ErrorKind::InvalidData
}

/// Whether the error says that the disk is full. It goes by the error's kind, since libraries that add a path to an
/// error drop its number.
pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// Whether the error says that the process is short of files or memory, which says nothing of the disk.
pub fn is_shortage(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE | libc::ENOMEM))
}

/// Wraps the error of a sync so that it is never retried, even if the disk was only full. The system may have dropped
/// the data, and a second sync would then report success.
pub fn failed_sync(error: io::Error) -> io::Error {
    io::Error::other(format!("a sync failed: {error}"))
}

/// Classifies an error in reading files that are known to have been written whole. Such a file is damaged if it is
/// missing or ends early.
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

/// Classifies an error in work that writes. There, only a failed check of what the work has read is damage.
pub fn of_writing(error: lsm_tree::Error) -> io::Error {
    match error {
        lsm_tree::Error::Io(error) => error,
        lsm_tree::Error::InvalidVersion(version) => io::Error::other(format!("the store has format {version}")),
        other => damage(format!("the store is damaged: {other:?}")),
    }
}
