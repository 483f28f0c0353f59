//! Keeps the folder's copy of a token's keys, or of a webhook's secrets, the same as the file that `--set-file` named. Gateways follow that copy.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use becalm_cluster::SettingValue;
use becalm_ir::Program;
use serde::{Deserialize, Serialize};

use crate::files;
use crate::settings::secret_file;

const COPY_EVERY: Duration = Duration::from_secs(1);

/// Each copy, with its original if that is an ordinary file.
pub struct KeySets(BTreeMap<PathBuf, Option<Original>>);

#[derive(PartialEq, Serialize, Deserialize)]
struct Original {
    path: PathBuf,
    /// A file that another user puts in its place, as anybody may in `/tmp`, is not the original.
    owner: u32,
}

impl Original {
    fn at(path: &Path) -> Option<Original> {
        Some(Original { path: path.into(), owner: path.metadata().ok().filter(|it| it.is_file())?.uid() })
    }
}

impl KeySets {
    /// A setting that is not `given` again keeps its original.
    pub fn new(program: &Program, given: &BTreeMap<String, SettingValue>, dir: &Path) -> Result<KeySets> {
        let pair = |name: &String| {
            let copy = dir.join(secret_file(name));
            let original = match given.get(name) {
                Some(SettingValue::File { file }) => Original::at(&std::path::absolute(file)?),
                None if note_of(&copy).try_exists()? => serde_json::from_slice(&std::fs::read(note_of(&copy))?)?,
                _ => None,
            };
            Ok((copy, original))
        };
        let of_webhooks = (0..program.settings.len()).filter(|&id| program.signs_a_webhook(id));
        let followed = program.tokens.iter().map(|token| token.keys).chain(of_webhooks);
        followed.map(|id| pair(&program.settings[id].name)).collect::<Result<_>>().map(KeySets)
    }

    /// An original may be deleted once `up` has read it, and its copy then stays.
    pub fn copy(&self) -> Result<()> {
        let source = |file: &PathBuf| SettingValue::File { file: file.clone() };
        for (copy, original) in &self.0 {
            let is_there = |it: &&Original| Original::at(&it.path) == *original;
            let Some(Original { path, .. }) = original.as_ref().filter(is_there) else { continue };
            // Gateways report an empty copy, and keep the keys that they have.
            let read = source(path).read();
            let text = read.as_deref().unwrap_or_default();
            if source(copy).read().as_deref() != Ok(text) && source(path).stays(&read) {
                files::write_durably(copy, text.as_bytes(), files::PRIVATE)?;
            }
        }
        Ok(())
    }

    /// Remembers the originals, and copies them until the process ends.
    pub fn follow(self) -> Result<()> {
        for (copy, original) in &self.0 {
            files::write_durably(&note_of(copy), &serde_json::to_vec(original)?, files::PRIVATE)?;
        }
        std::thread::spawn(move || {
            while !self.0.is_empty() {
                std::thread::sleep(COPY_EVERY);
                self.copy().unwrap_or_else(|error| eprintln!("warning: a token's keys may be stale: {error:#}"));
            }
        });
        Ok(())
    }
}

fn note_of(copy: &Path) -> PathBuf {
    copy.with_extension("original")
}
