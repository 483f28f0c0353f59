//! The file of an export, which has its name only once it is whole.
//!
//! Until then the lines are in `FILE.partial`, and `FILE.progress` says how many of its bytes count, and where the export
//! goes on. That never names a byte which is not durable, so no line is lost or repeated, however the command ends.

use anyhow::{Context, Result, bail, ensure};
use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Progress {
    /// The hash at which the export goes on.
    pub hash: u64,
    pub keys: u64,
    pub bytes: u64,
}

pub struct Output {
    path: PathBuf,
    /// Which state of which cluster is exported.
    subject: String,
    partial: File,
    saved_at: Instant,
    /// Whether the lines since the last save lack a key, so that the next attempt must write them again.
    has_a_gap: bool,
}

impl Output {
    /// Opens the file where an earlier export of the same `subject` left it, or else empty.
    pub fn resume(path: &Path, subject: String) -> Result<(Output, Progress)> {
        let [partial_path, progress_path] = ["partial", "progress"].map(|suffix| beside(path, suffix));
        let (name, partial_name) = (path.display(), partial_path.display());
        ensure!(fs::symlink_metadata(path).is_err(), "{name} exists, and an export overwrites nothing");
        // Progress without its lines is of an export that was finished or given up.
        let has_begun = partial_path.exists();
        let partial = File::options().append(true).create(true).mode(0o600).open(&partial_path);
        let partial = partial.with_context(|| format!("cannot write {partial_name}"))?;
        match partial.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another export is writing {name}"),
            other => other.with_context(|| format!("cannot lock {partial_name}"))?,
        }
        let advice = format!("To begin again, delete {partial_name} and {}", progress_path.display());
        let saved = if has_begun { fs::read(&progress_path) } else { Err(ErrorKind::NotFound.into()) };
        let (theirs, hash, keys, bytes) = match saved {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(
                    partial.metadata()?.len() == 0,
                    "{partial_name} exists, and no export has left it. Move it away"
                );
                (subject.clone(), 0, 0, 0)
            }
            read => serde_json::from_slice(&read?)
                .with_context(|| format!("cannot tell where the export stood. {advice}"))?,
        };
        ensure!(theirs == subject, "{partial_name} is an export of {theirs}. {advice}");
        ensure!(partial.metadata()?.len() >= bytes, "{partial_name} has lost some of its lines. {advice}");
        partial.set_len(bytes)?;
        let (mut output, progress) = (
            Output { path: path.into(), subject, partial, saved_at: Instant::now(), has_a_gap: false },
            Progress { hash, keys, bytes },
        );
        output.save(progress)?;
        Ok((output, progress))
    }

    /// Adds the lines that bring the export up to `progress`.
    pub fn append(&mut self, lines: &str, progress: Progress) -> Result<()> {
        self.partial.write_all(lines.as_bytes()).with_context(|| self.failure())?;
        if self.saved_at.elapsed() >= SAVE_EVERY { self.save(progress) } else { Ok(()) }
    }

    /// Has the next attempt go on from here, whatever is appended now.
    pub fn save_for_good(&mut self, progress: Progress) -> Result<()> {
        self.save(progress).inspect(|()| self.has_a_gap = true)
    }

    pub fn save(&mut self, Progress { hash, keys, bytes }: Progress) -> Result<()> {
        if self.has_a_gap {
            return Ok(());
        }
        let draft = beside(&self.path, "progress.new");
        let save = || {
            self.partial.sync_data()?;
            let mut file = File::create(&draft)?;
            writeln!(file, "{}", serde_json::json!([self.subject, hash, keys, bytes]))?;
            file.sync_data()?;
            fs::rename(&draft, beside(&self.path, "progress"))?;
            self.sync_folder()
        };
        save().with_context(|| self.failure())?;
        self.saved_at = Instant::now();
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        ensure!(
            fs::symlink_metadata(&self.path).is_err(),
            "{} has appeared, and an export overwrites nothing",
            self.path.display()
        );
        let finish = || {
            self.partial.sync_data()?;
            fs::rename(beside(&self.path, "partial"), &self.path)?;
            self.sync_folder()?;
            fs::remove_file(beside(&self.path, "progress"))
        };
        finish().with_context(|| self.failure())
    }

    fn sync_folder(&self) -> std::io::Result<()> {
        File::open(std::path::absolute(&self.path)?.parent().unwrap_or(Path::new("/")))?.sync_all()
    }

    fn failure(&self) -> String {
        format!("cannot write {}; run the export again to go on", self.path.display())
    }
}

fn beside(path: &Path, suffix: &str) -> PathBuf {
    path.with_added_extension(suffix)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn refusal(path: &Path, subject: &str) -> String {
        format!("{:#}", Output::resume(path, subject.into()).err().expect("it is refused"))
    }

    #[test]
    fn an_export_goes_on_from_what_it_saved_and_drops_the_lines_after_that() {
        let folder = tempfile::tempdir().unwrap();
        let (path, first) = (folder.path().join("a.jsonl"), Progress { hash: 7, keys: 1, bytes: 2 });
        let (mut output, _) = Output::resume(&path, "a".into()).unwrap();
        output.append("1\n", first).and_then(|()| output.save(first)).unwrap();
        output.partial.write_all(b"2\n3").unwrap();
        assert!(refusal(&path, "a").contains("another export is writing"));
        drop(output);
        assert!(refusal(&path, "b").contains("is an export of a"));

        let (mut output, progress) = Output::resume(&path, "a".into()).unwrap();
        assert_eq!(progress, first);
        output.append("2\n", Progress { hash: 9, keys: 2, bytes: 4 }).and_then(|()| output.finish()).unwrap();
        assert_eq!(
            (fs::read_to_string(&path).unwrap(), fs::read_dir(folder.path()).unwrap().count()),
            ("1\n2\n".into(), 1)
        );
        assert!(refusal(&path, "a").contains("overwrites nothing"));
    }

    #[test]
    fn an_export_that_has_passed_a_key_goes_on_from_before_that() {
        let folder = tempfile::tempdir().unwrap();
        let (path, first) = (folder.path().join("a.jsonl"), Progress { hash: 7, keys: 1, bytes: 2 });
        let (mut output, last) =
            (Output::resume(&path, "a".into()).unwrap().0, Progress { hash: 9, keys: 2, bytes: 4 });
        output.append("1\n", first).and_then(|()| output.save_for_good(first)).unwrap();
        output.append("3\n", last).and_then(|()| output.save(last)).unwrap();
        drop(output);
        assert_eq!(fs::read_to_string(beside(&path, "partial")).unwrap(), "1\n3\n");
        assert_eq!(Output::resume(&path, "a".into()).unwrap().1, first);
    }

    #[test]
    fn an_export_does_not_go_on_from_files_that_do_not_fit() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("a");
        fs::write(beside(&path, "partial"), "another's").unwrap();
        assert!(refusal(&path, "a").contains("no export has left it"));
        for (progress, expected) in [(r#"["a", 1, 1, 99]"#, "has lost some of its lines"), ("[", "cannot tell where")] {
            fs::write(beside(&path, "progress"), progress).unwrap();
            assert!(refusal(&path, "a").contains(expected));
        }
        assert_eq!(fs::read(beside(&path, "partial")).unwrap(), b"another's");
        fs::remove_file(beside(&path, "partial")).unwrap();
        fs::write(beside(&path, "progress"), r#"["a", 1, 0, 0]"#).unwrap();
        assert_eq!(Output::resume(&path, "a".into()).unwrap().1, Progress::default());
    }
}
