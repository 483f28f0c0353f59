//! Keeps `up` and `build` from destroying a user's own files, in a folder that has other uses.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail};
use becalm_cluster::SECRETS_FILE;

use crate::nodes::{CLUSTER_FILE, LISTING_FILE};
use crate::{SERVED_FILE, cache, past, restored};

fn refuse(found: Option<impl AsRef<Path>>) -> Result<()> {
    let Some(path) = found else { return Ok(()) };
    bail!("{} is not Becalm's, and would be lost: move it, or use another --dir", path.as_ref().display())
}

/// Fails if a first `up` in this folder would replace a file.
pub fn check_cluster_files(dir: &Path) -> Result<()> {
    let is_unused = [SECRETS_FILE, CLUSTER_FILE, restored::FILE].iter().all(|name| !dir.join(name).exists());
    let paths = [LISTING_FILE, SERVED_FILE, past::FILE].map(|name| dir.join(name));
    refuse(paths.into_iter().find(|path| is_unused && path.exists()))
}

/// Fails if a first build in this folder would replace or delete another program. Each of ours has the runtime's name in it.
pub fn check_binaries<'a>(dir: &Path, names: impl Iterator<Item = &'a str>) -> Result<()> {
    let has_been_built = dir.join(CLUSTER_FILE).exists() || cache::is_emitted(&dir.join("rust"));
    let is_foreign = |path: &Path| fs::read(path).is_ok_and(|bytes| !bytes.windows(6).any(|it| it == b"becalm"));
    refuse(names.filter(|_| !has_been_built).map(|name| dir.join("bin").join(name)).find(|it| is_foreign(it)))
}

/// Whether a copy of an emitted package would destroy nothing in this folder but an earlier copy, which may have been cut short.
pub fn may_hold_a_package(folder: &Path) -> bool {
    let has_another_lock = fs::read(folder.join("Cargo.lock")).is_ok_and(|it| it != cache::embedded("Cargo.lock").1);
    cache::is_emitted(folder) || !has_another_lock && ["Cargo.toml", "src"].iter().all(|it| !folder.join(it).exists())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Cache, Package, files};

    fn is_safe(dir: &Path) -> bool {
        check_cluster_files(dir).and_then(|()| check_binaries(dir, ["gateway"].into_iter())).is_ok()
            && may_hold_a_package(&dir.join("rust"))
    }

    #[test]
    fn no_file_of_the_users_own_is_replaced() {
        for own in ["rust/src/main.rs", "rust/Cargo.toml", "rust/Cargo.lock", "bin/gateway", "cluster.json", "served"] {
            let dir = tempfile::tempdir().unwrap();
            files::write(&dir.path().join("bin/other"), b"", files::ORDINARY).unwrap();
            assert!(is_safe(dir.path()));
            files::write(&dir.path().join(own), b"package.name = 'calm-sea'", files::ORDINARY).unwrap();
            assert!(!is_safe(dir.path()), "{own} would be lost");
        }
    }

    #[test]
    fn what_an_earlier_build_has_left_is_replaced_even_if_it_is_damaged() {
        let (dir, files) = (tempfile::tempdir().unwrap(), vec![("src/lib.rs".into(), String::new())]);
        let package = Package { name: "desk", uses: &["server"], files, binaries: Vec::new(), optimised: true };
        Cache::at(dir.path()).unwrap().write(&package, &dir.path().join("rust")).unwrap();
        files::write(&dir.path().join("bin/gateway"), b"", files::EXECUTABLE).unwrap();
        assert!(is_safe(dir.path()));
    }
}
