//! Where emitted packages are compiled.
//!
//! ```text
//! lock                    held while anything is compiled
//! finished/DIGEST/        the binaries of recent builds
//! clusters/DIGEST         how often a cluster of `up` has been started and stopped
//! target/                 shared by all, so that each dependency is compiled once
//! COMPILER/runtime/       the sources embedded in one compiler
//! COMPILER/programs/NAME/
//! ```
//!
//! A package is always built here, and never where it is copied for reading. Cargo tells packages apart by their
//! names and not their folders, and goes by the times of files: given two of one name, it would pass one's binary off
//! as the other's. It would also miss an edit that was written after the clock was set back. So each manifest declares an
//! unused feature that is named after a digest of the package's sources: cargo builds a package again when its features change.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::hash::Hash;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use becalm_cluster::own_folder;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::files;
use crate::finished::FinishedBuild;
use crate::group::Group;

/// Our workspace, less the crates that emitted code has no use for.
const RUNTIME: &[(&str, &[u8])] = include!(concat!(env!("OUT_DIR"), "/runtime.rs"));

/// The stack for each of `rustc`'s threads, of which only the part that is used takes memory. Its usual stack is
/// too small for a workflow that starts with many hundreds of values.
const RUSTC_STACK: usize = 256 << 20;

/// Left to itself, `rustc` makes every call between two crates or codegen units through a table of addresses on this target. With
/// the first option it makes them directly, and the second still has the linker make that table read-only. Cargo adds them to the
/// user's `build.rustflags`, and drops them for any other flags. See `journal/request-costs.md`.
const RUSTC_OPTIONS: &str = match cfg!(all(target_os = "linux", target_arch = "x86_64")) {
    true => "-Crelro-level=partial -Clink-arg=-Wl,-z,now",
    false => "",
};

/// A cargo package, less its manifest.
pub struct Package<'a> {
    /// Packages of one name take turns in one folder, so the cache does not grow with every edit.
    pub name: &'a str,
    /// Our crates that it depends on, such as `data` for `becalm-data`.
    pub uses: &'a [&'a str],
    /// Each file's path, under `src/`, and text. A `src/lib.rs` is the library `shared`.
    pub files: Vec<(String, String)>,
    /// Each binary's name, and the path of its `main`.
    pub binaries: Vec<(String, String)>,
    /// Whether its own code is. What it depends on always is.
    pub optimised: bool,
}

pub struct Cache {
    root: PathBuf,
    /// The folder of the cache that belongs to this build of the compiler.
    own: PathBuf,
}

impl Cache {
    /// Opens the cache in `BECALM_CACHE`, or else in the user's cache folder.
    pub fn open() -> Result<Cache> {
        let under = |variable, rest: &str| {
            Some(PathBuf::from(std::env::var_os(variable).filter(|it| !it.is_empty())?).join(rest))
        };
        let root = under("BECALM_CACHE", "").or(under("XDG_CACHE_HOME", "becalm")).or(under("HOME", ".cache/becalm"));
        Cache::at(&root.context("set BECALM_CACHE to a folder in which to build")?)
    }

    pub fn at(root: &Path) -> Result<Cache> {
        let root = std::path::absolute(root)?;
        // Compilers with one key but other sources are still right, since each writes its own under the lock.
        let key =
            format!("{}-{:08x}", env!("CARGO_PKG_VERSION"), xxh3_64(env!("CARGO_MANIFEST_DIR").as_bytes()) as u32);
        Ok(Cache { own: root.join(key), root })
    }

    pub(crate) fn count_of(&self, cluster: &str) -> PathBuf {
        self.root.join(format!("clusters/{:016x}", xxh3_64(cluster.as_bytes())))
    }

    /// Compiles a package for release, with cargo's progress on standard error, and copies its binaries into `out`.
    pub fn build(&self, package: &Package, out: &Path) -> Result<Vec<PathBuf>> {
        self.build_only(package, |_| true, out)
    }

    /// Like [`Cache::build`], but compiles only the binaries that are needed. Any other is copied too if it has been
    /// built before, and is otherwise deleted from `out`, where it would be of another program.
    pub fn build_only(&self, package: &Package, is_needed: impl Fn(&str) -> bool, out: &Path) -> Result<Vec<PathBuf>> {
        own_folder(out)?;
        own_folder(&self.root)?;
        files::private_folder(&self.root.join("finished"))?;
        let finished = FinishedBuild::new(&self.root.join("finished"), self.digest(package));
        let read = || {
            let (mut found, mut missing) = (BTreeMap::new(), Vec::new());
            for (name, _) in &package.binaries {
                match finished.read(name)? {
                    Some(contents) => _ = found.insert(name.as_str(), contents),
                    None => missing.extend(is_needed(name).then_some(name.as_str())),
                }
            }
            anyhow::Ok((found, missing))
        };
        let (mut found, mut missing) = read()?;
        if !missing.is_empty() {
            let _lock = self.lock()?;
            // The build that held the lock may have been of the same package.
            (found, missing) = read()?;
            for (name, contents) in self.compile(package, &missing)? {
                finished.add(name, &contents)?;
                found.insert(name, contents);
            }
        }
        let mut copies = Vec::new();
        for (name, _) in &package.binaries {
            let copy = out.join(name);
            match found.get(name.as_str()) {
                Some(contents) => {
                    files::write_durably(&copy, contents, files::EXECUTABLE)?;
                    copies.push(copy);
                }
                None if copy.exists() => fs::remove_file(copy)?,
                None => {}
            }
        }
        Ok(copies)
    }

    /// Covers the package, the runtime, and the variables that change how cargo compiles them.
    fn digest(&self, package: &Package) -> u128 {
        let is_an_option =
            |name: &str| name == "CARGO" || name.starts_with("CARGO_PROFILE_RELEASE_") || name.ends_with("RUSTFLAGS");
        let options = std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(is_an_option));
        let mut digest = Xxh3::new();
        (RUNTIME, self.manifest(package).to_string(), &package.files).hash(&mut digest);
        (RUSTC_OPTIONS, BTreeMap::from_iter(options)).hash(&mut digest);
        digest.digest128()
    }

    /// Runs cargo, and gives the contents of these binaries. The caller must hold the lock.
    fn compile<'a>(&self, package: &Package, binaries: &[&'a str]) -> Result<Vec<(&'a str, Vec<u8>)>> {
        if binaries.is_empty() {
            return Ok(Vec::new());
        }
        self.unpack_runtime()?;
        let (folder, target) = (self.own.join("programs").join(package.cargo_name()), self.root.join("target"));
        self.write(package, &folder)?;
        // Cargo has locks of its own there.
        files::private_folder(&target)?;

        let mut cargo = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()));
        cargo.args(["build", "--release", "--message-format=json-render-diagnostics", "--target-dir"]).arg(&target);
        let own_options = std::env::var("CARGO_BUILD_RUSTFLAGS").unwrap_or_default();
        cargo.env("CARGO_BUILD_RUSTFLAGS", format!("{RUSTC_OPTIONS} {own_options}"));
        cargo.args(binaries.iter().map(|name| format!("--bin={}", package.cargo_binary(name))));
        cargo.current_dir(&folder).stdin(Stdio::null()).stdout(Stdio::piped());
        cargo.env("RUST_MIN_STACK", std::env::var_os("RUST_MIN_STACK").unwrap_or(RUSTC_STACK.to_string().into()));
        let group = Group::new()?;
        let output = group.spawn(&mut cargo).context("is Rust installed? See https://rustup.rs")?.wait_with_output()?;
        ensure!(output.status.success(), "cargo could not build {}", folder.display());

        let messages = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<serde_json::Value>();
        let messages: Vec<_> = messages.collect::<Result<_, _>>().context("cannot read cargo's messages")?;
        let read = |&name: &&'a str| {
            let of_binary = messages.iter().filter(|it| it["target"]["name"] == package.cargo_binary(name));
            let built =
                of_binary.filter_map(|it| it["executable"].as_str()).next().context("cargo left out a binary")?;
            // Cargo syncs nothing, and after a power cut would pass off what is left of a binary as up to date.
            File::open(built)?.sync_all()?;
            Ok((name, fs::read(built)?))
        };
        binaries.iter().map(read).collect()
    }

    /// Writes a package that cargo can build, with the versions of dependencies that this compiler was built with.
    pub fn write(&self, package: &Package, folder: &Path) -> Result<()> {
        own_folder(folder)?;
        let manifest = self.manifest(package).to_string();
        let sources = package.files.iter().map(|(path, text)| (path.as_str(), text.as_bytes()));
        files::mirror(folder, "src", sources.chain([("Cargo.toml", manifest.as_bytes()), embedded("Cargo.lock")]))
    }

    fn lock(&self) -> Result<File> {
        let file = files::open_lock(&self.root)?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            eprintln!("Waiting for another build in {}", self.root.display());
        }
        file.lock().context("cannot lock the cache")?;
        Ok(file)
    }

    fn unpack_runtime(&self) -> Result<()> {
        let mut workspace = embedded_workspace();
        workspace["workspace"]["members"] = vec!["crates/*/*"].into();
        let workspace = workspace.to_string();
        let crates = RUNTIME.iter().copied().filter(|(path, _)| path.starts_with("crates/"));
        let with_digest = |(path, text): (&'static str, &[u8])| {
            let folder = path.strip_suffix("Cargo.toml")?;
            let mut manifest = toml::from_slice(text).expect("cargo has read this manifest");
            declare_digest(&mut manifest, Vec::from_iter(RUNTIME.iter().filter(|it| it.0.starts_with(folder))));
            Some((path, manifest.to_string()))
        };
        let manifests = Vec::from_iter(crates.clone().filter_map(with_digest).chain([("Cargo.toml", workspace)]));
        let mut all: Vec<(&str, &[u8])> = Vec::from_iter(crates);
        all.extend(manifests.iter().map(|(path, text)| (*path, text.as_bytes())));
        files::mirror(&self.own.join("runtime"), "crates", all)
    }

    fn manifest(&self, package: &Package) -> toml::Table {
        let name = package.cargo_name();
        let mut manifest = toml::toml! {
            [package]
            name = name
            edition = "2024"
            autobins = false

            [workspace]
        };
        let workspace = embedded_workspace();
        let dependency = |name: &&str| {
            let name = format!("becalm-{name}");
            let folder = workspace["workspace"]["dependencies"][&name]["path"].as_str().expect("a path is text");
            let path = self.own.join("runtime").join(folder).display().to_string();
            (name, toml::toml! { path = path }.into())
        };
        manifest.insert("dependencies".into(), package.uses.iter().map(dependency).collect::<toml::Table>().into());
        if package.files.iter().any(|(path, _)| path == "src/lib.rs") {
            manifest.insert("lib".into(), toml::toml! { name = "shared" }.into());
        }
        let mut profiles = toml::Table::new();
        if !package.optimised {
            profiles.insert(package.cargo_name(), toml::toml! { opt-level = 0 }.into());
        }
        // Nodes encode Raft's messages themselves, so little of this large crate ever runs.
        profiles.insert("protobuf".into(), toml::toml! { opt-level = 0 }.into());
        // Link-time optimisation is off because it adds minutes to every build, and saves only about 3% of the CPU. For a release, set
        // `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`. See `journal/request-costs.md`.
        manifest.insert("profile".into(), toml::toml! { release.package = profiles }.into());
        let binary = |(name, path): &(String, String)| {
            let (name, path) = (package.cargo_binary(name), path.as_str());
            toml::toml! { name = name path = path }
        };
        manifest.insert("bin".into(), package.binaries.iter().map(binary).collect::<Vec<_>>().into());
        declare_digest(&mut manifest, &package.files);
        manifest
    }
}

fn declare_digest(manifest: &mut toml::Table, sources: impl Hash) {
    let mut digest = Xxh3::new();
    sources.hash(&mut digest);
    let features = manifest.entry("features").or_insert(toml::Table::new().into());
    let features = features.as_table_mut().expect("features are a table");
    features.insert(format!("sources-{:032x}", digest.digest128()), toml::value::Array::new().into());
}

/// Whether this folder has a cluster's package, as [`Cache::write`] leaves it.
pub(crate) fn is_emitted(folder: &Path) -> bool {
    let check = || {
        let manifest: toml::Table = toml::from_slice(&fs::read(folder.join("Cargo.toml")).ok()?).ok()?;
        let name = manifest.get("package")?.get("name")?.as_str()?;
        manifest.get("dependencies")?.get("becalm-server").map(|_| name.starts_with("calm-"))
    };
    check().unwrap_or(false)
}

impl Package<'_> {
    /// Valid whatever the program is called, and never that of a dependency.
    fn cargo_name(&self) -> String {
        format!("calm-{}", self.name.replace(|c: char| !c.is_ascii_alphanumeric(), "-"))
    }

    fn cargo_binary(&self, binary: &str) -> String {
        format!("{}-{binary}", self.cargo_name())
    }
}

/// The manifest of our workspace, whose `workspace.dependencies` says where each of our crates is.
fn embedded_workspace() -> toml::Table {
    toml::from_slice(embedded("Cargo.toml").1).expect("cargo has read this manifest")
}

pub(crate) fn embedded(path: &str) -> (&'static str, &'static [u8]) {
    *RUNTIME.iter().find(|file| file.0 == path).expect("the build script embeds this file")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn printing(word: &str) -> Package<'static> {
        let files = vec![("src/main.rs".into(), format!("fn main() {{ print!({word:?}) }}"))];
        Package {
            name: "word",
            uses: &[],
            files,
            binaries: vec![("word".into(), "src/main.rs".into())],
            optimised: false,
        }
    }

    #[test]
    fn an_edit_is_compiled_although_the_last_build_is_dated_after_it() {
        let root = tempfile::tempdir().unwrap();
        let cache = Cache::at(&root.path().join("cache")).unwrap();
        let run = |word| {
            let built = cache.build(&printing(word), &root.path().join("bin")).unwrap();
            String::from_utf8(Command::new(&built[0]).output().unwrap().stdout).unwrap()
        };
        assert_eq!(run("first"), "first");
        let mut touch = Command::new("find");
        touch.arg(cache.root.join("target")).args(["-type", "f", "-exec", "touch", "-d", "tomorrow", "{}", "+"]);
        assert!(touch.status().unwrap().success());
        assert_eq!(run("second"), "second");
    }
}
