//! The examples that the compiler carries, for `becalm new --example`.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use crate::cache::embedded;

const EXAMPLES: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/examples.rs"));

/// Each file's example, its path within that, and its contents.
fn files() -> impl Iterator<Item = (&'static str, &'static str, &'static [u8])> {
    EXAMPLES.iter().filter_map(|&(path, contents)| {
        let (example, path) = path.strip_prefix("examples/")?.split_once('/')?;
        Some((example, path, contents))
    })
}

pub fn example_names() -> Vec<&'static str> {
    BTreeSet::from_iter(files().map(|(example, ..)| example)).into_iter().collect()
}

/// A Rust package among the files gets the versions of dependencies that this compiler was built with.
pub fn write_example(name: &str, folder: &Path) -> io::Result<()> {
    for (_, path, contents) in files().filter(|&(example, ..)| example == name) {
        let path = folder.join(path);
        fs::create_dir_all(path.parent().expect("it is in the folder"))?;
        fs::write(&path, contents)?;
        if path.ends_with("Cargo.toml") {
            fs::write(path.with_file_name("Cargo.lock"), embedded("Cargo.lock").1)?;
        }
    }
    Ok(())
}
