//! How each batch of the log, and each checkpoint, names the disk format that it was written in.
//!
//! An upgrade rewrites neither, so a folder may hold both of any format from 18 on. So far every format has only added to
//! the last, and all are read alike. A format that changes existing bytes must convert them in [`crate::migrate`], by these tags.

use std::io;

use becalm_node::DISK;

use super::store::Tree;

/// The key under which each checkpoint stores the [`TAG`]. It sorts after every key of the node's, and before the mark's.
pub const FORMAT_KEY: &[u8] = b"\xffformat";

/// The first byte of each batch in the log, before the node's own.
pub const TAG: u8 = {
    assert!(DISK < 255, "a later format needs a second byte");
    DISK as u8
};

pub fn check_store(tree: &Tree) -> io::Result<()> {
    tree.get(FORMAT_KEY)?.and_then(|tag| tag.first().copied()).map_or(Ok(()), |tag| check("store", tag))
}

/// Fails if a later release wrote this part of the folder, whose identity must then have come from an earlier copy. That is
/// no damage, so the data stays where it is.
pub fn check(part: &str, format: u8) -> io::Result<()> {
    if format <= TAG {
        return Ok(());
    }
    Err(io::Error::other(format!(
        "its {part} has disk format {format}, and this release of Becalm has {DISK}. Start the node with the release that \
         last used the folder, or a later one"
    )))
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use becalm_node::Position;

    use super::super::chain::{MARK_KEY, Mark};
    use super::super::tests::{options, scratch};
    use super::super::{Disk, Log, Options};
    use super::*;
    use crate::mailbox::Mailbox;

    /// Starts on a folder whose log has these batches, and whose store has a checkpoint with this tag, if one is given.
    fn start_on(batches: &[&[u8]], tag: Option<u8>) -> Result<Vec<Vec<u8>>, String> {
        let (root, poll) = (scratch(), mio::Poll::new().unwrap());
        let options = Options { end: |it| panic!("{it:?}"), ..options(root.path()) };
        let (data, owner) = (&options.storage.data, options.identity.first_label().owner());
        options.storage.prepare().unwrap();
        std::fs::write(data.join("identity"), options.identity.first_label().encode()).unwrap();
        let mut log = Log::recover(&data.join("log"), Mark::origin(owner), options.segment_bytes).unwrap();
        batches.iter().zip(1..).for_each(|(batch, at)| log.append(Position(at), batch).unwrap());
        log.write().unwrap();
        if let Some(tag) = tag {
            let tree = Tree::open_within(&data.join("store"), options.memory, options.open_tables).unwrap();
            let mark = log.mark(Position(1)).encode(owner);
            tree.put(Position(1), [(FORMAT_KEY, &[tag][..]), (MARK_KEY, &mark[..])].into_iter(), u64::MAX).unwrap();
        }
        drop(log);
        let started = Disk::start(&options, &Mailbox::new(poll.registry()).unwrap().0).map_err(|it| format!("{it:#}"));
        let replay = |(_disk, recovered): (Disk, becalm_node::Recovered)| {
            catch_unwind(AssertUnwindSafe(|| recovered.batches.collect())).map_err(|it| *it.downcast().unwrap())
        };
        let found = started.and_then(replay);
        assert!(data.join("identity").exists() && !data.join("damaged").exists(), "it was taken for damage");
        found
    }

    #[test]
    fn a_log_may_have_batches_of_format_18_and_of_this_one() {
        let found = start_on(&[&[0], &[5, 200], &[TAG, 5, 200], &[TAG, TAG]], Some(TAG));
        assert_eq!(found.unwrap(), [&[5, 200][..], &[5, 200], &[TAG]]);
    }

    #[test]
    fn a_batch_or_a_checkpoint_of_a_later_format_ends_the_start_and_is_not_set_aside() {
        assert_eq!(start_on(&[&[TAG + 1, 0]], None).unwrap_err(), "Fail");
        assert!(start_on(&[&[0]], Some(99)).unwrap_err().contains("its store has disk format 99"));
    }
}
