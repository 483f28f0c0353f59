//! A log and its anchor, written, damaged in any way, and recovered; and so on for several incarnations.
//!
//! What comes back is an unbroken run of what was written, all of it if nothing was damaged. What once failed to come
//! back never does. An anchor that is found is one that was written. Only a damaged log may be refused.

#![no_main]

use std::fs;
use std::path::PathBuf;

use becalm_node::{Anchor, Incarnation, Position};
use becalm_disk::{anchor::AnchorFile, chain::Mark, errors::is_damage, log::Log};
use libfuzzer_sys::fuzz_target;

const SEGMENT_BYTES: u64 = 200;

/// A batch, whether to commit after it, and whether a checkpoint then covers it.
type Write = (Vec<u8>, bool, bool);
/// Which file, what is done to it, where, and with what.
type Damage = (u8, u8, u16, Vec<u8>);

fuzz_target!(|incarnations: Vec<(Vec<Write>, Vec<Damage>)>| {
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
    let (folder, anchor_path) = (scratch.path().join("log"), scratch.path().join("anchor"));
    let (mut written, mut anchored) = (Vec::<Vec<u8>>::new(), Vec::new());
    let (mut checkpoint, mut durable) = (Mark::origin(7), Position(0));
    let (mut is_damaged, mut copies) = (false, Vec::new());
    for ((writes, damages), incarnation) in incarnations.into_iter().take(5).chain([Default::default()]).zip(0..) {
        // A missing anchor is made blank, as by `becalm prepare`.
        fs::File::options().create(true).append(true).open(&anchor_path).unwrap();
        let (mut anchors, found) = AnchorFile::open(&anchor_path, 7, None).unwrap();
        if let Some(found) = found {
            assert!(anchored.contains(&found.anchor));
            found.patch.apply(&folder).unwrap();
        }
        let mut log = match Log::recover(&folder, checkpoint, SEGMENT_BYTES) {
            Ok(log) => log,
            Err(error) => return assert!(is_damaged && is_damage(&error), "a sound log was refused: {error}"),
        };
        is_damaged = false;
        assert!(log.last() >= durable, "an undamaged log lost a committed batch");
        let recovered: Vec<_> = log.replay(checkpoint.position).map(Result::unwrap).collect();
        assert_eq!(recovered, written[checkpoint.position.0 as usize..log.last().0 as usize]);
        written.truncate(log.last().0 as usize);
        durable = log.last();

        for (batch, commit, release) in writes.into_iter().take(40) {
            let anchor = Anchor { incarnation: Incarnation(incarnation), position: log.last() + 1 };
            log.append(anchor.position, &batch).unwrap();
            written.push(batch);
            if commit {
                anchors.commit(&mut log, anchor).unwrap();
                anchored.push(anchor);
                durable = anchor.position;
            }
            if commit && release {
                checkpoint = log.mark(anchor.position);
                log.release(checkpoint.position);
 while log.has_surplus() { log.delete_surplus_segment(|_| ()).unwrap(); }
            }
        }
        let old_copies = copies.clone();
        for damage in damages.into_iter().take(4) {
            let mut files: Vec<_> = fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path()).collect();
            files.sort();
            files.extend(anchor_path.exists().then(|| anchor_path.clone()));
            copies.extend(inflict(&files, &old_copies, damage));
            (durable, is_damaged) = (checkpoint.position, true);
        }
    }
});

/// Returns the file that it has made a copy of another, if any. `old_copies` were made before the last recovery, and are
/// not copied back: that would restore a backup, with batches which the recovery was right to have given up.
fn inflict(files: &[PathBuf], old_copies: &[PathBuf], (which, how, at, noise): Damage) -> Option<PathBuf> {
    let pick = |index: u8| files.get(usize::from(index) % files.len().max(1));
    let victim = pick(which)?;
    let mut bytes = fs::read(victim).unwrap();
    let at = usize::from(at) % (bytes.len() + 1);
    match how % 5 {
        0 => {
            fs::remove_file(victim).unwrap();
            return None;
        }
        1 => bytes.truncate(at),
        2 => bytes[at..].iter_mut().zip(noise).for_each(|(byte, noise)| *byte ^= noise),
        3 => drop(bytes.splice(at..at, noise)),
        _ => {
            let source = pick(at as u8).filter(|source| *source != victim && !old_copies.contains(source))?;
            fs::copy(source, victim).unwrap();
            return Some(victim.clone());
        }
    }
    fs::write(victim, bytes).unwrap();
    None
}
