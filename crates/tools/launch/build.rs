//! Embeds the examples, and the sources of the crates that emitted code depends on, so that an installed compiler needs
//! no repository.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

/// These, and whichever of our crates they depend on.
const ROOTS: [&str; 3] = ["becalm-data", "becalm-server", "becalm-sim"];

fn main() -> io::Result<()> {
    let root = PathBuf::from(env::var_os("CARGO_MANIFEST_DIR").expect("cargo sets this")).join("../../..");
    let ours = &manifest(&root)?["workspace"]["dependencies"];
    let mut folders = BTreeSet::new();
    for name in ROOTS {
        add_crate(&root, ours, name, &mut folders)?;
    }
    let mut files = Vec::new();
    let parts = folders.iter().flat_map(|folder| ["Cargo.toml", "build.rs", "src"].map(|it| format!("{folder}/{it}")));
    for part in parts.chain(["Cargo.toml".into(), "Cargo.lock".into()]).filter(|part| root.join(part).exists()) {
        println!("cargo::rerun-if-changed={}", root.join(&part).display());
        add_files(&root, part, |_| true, &mut files)?;
    }
    embed(&root, files, "runtime.rs")?;

    // Each file is watched, and not its folder, in which `becalm up` writes.
    let mut examples = Vec::new();
    add_files(&root, "examples".into(), is_part_of_an_example, &mut examples)?;
    examples.iter().for_each(|file| println!("cargo::rerun-if-changed={}", root.join(file).display()));
    embed(&root, examples, "examples.rs")
}

/// Writes a Rust expression for a list of the files' paths and contents.
fn embed(root: &Path, mut files: Vec<String>, name: &str) -> io::Result<()> {
    files.sort();
    let entries: String =
        files.iter().map(|file| format!("({file:?}, include_bytes!({:?})),\n", root.join(file))).collect();
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets this"));
    fs::write(out.join(name), format!("&[\n{entries}]\n"))
}

fn manifest(folder: &Path) -> io::Result<toml::Table> {
    fs::read_to_string(folder.join("Cargo.toml"))?.parse().map_err(io::Error::other)
}

/// Adds the folders of a crate and of its dependencies. `ours` is the workspace's table of where our crates are.
fn add_crate(root: &Path, ours: &toml::Value, name: &str, folders: &mut BTreeSet<String>) -> io::Result<()> {
    let folder = ours.get(name).and_then(|entry| entry.get("path")?.as_str());
    let folder = folder.ok_or_else(|| io::Error::other(format!("`workspace.dependencies` has no path for {name}")))?;
    if !folders.insert(folder.to_owned()) {
        return Ok(());
    }
    let manifest = manifest(&root.join(folder))?;
    let tables = ["dependencies", "build-dependencies"].into_iter().filter_map(|key| manifest.get(key)?.as_table());
    let mut needed = tables.flat_map(toml::Table::keys).filter(|name| name.starts_with("becalm-"));
    needed.try_for_each(|name| add_crate(root, ours, name, folders))
}

fn add_files(root: &Path, path: String, is_wanted: fn(&Path) -> bool, files: &mut Vec<String>) -> io::Result<()> {
    if !root.join(&path).is_dir() {
        files.push(path);
        return Ok(());
    }
    for entry in root.join(&path).read_dir()? {
        let entry = entry?;
        if is_wanted(&entry.path()) {
            add_files(root, format!("{path}/{}", entry.file_name().display()), is_wanted, files)?;
        }
    }
    Ok(())
}

/// A user may have run an example where it lies, and left data or secrets beside it.
fn is_part_of_an_example(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    if path.is_dir() {
        return !name.starts_with('.') && name != "target" && !path.join("bin").exists();
    }
    let endings = [".calm", ".calmtest", ".html", ".md", ".py", ".rs", "becalm.toml", "Cargo.toml"];
    endings.iter().any(|ending| name.ends_with(ending))
}
