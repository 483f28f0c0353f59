//! Builds emitted programs with cargo, and runs a cluster of them on one machine.
//!
//! Everything about one cluster is in one folder, which `docs/up.md` describes.

// Unlike the standard ones, these macros do not panic when a write fails.
#[macro_use(eprintln, println)]
extern crate becalm_net;

mod cache;
mod cores;
mod demo;
mod examples;
mod files;
mod finished;
mod foreign;
mod group;
mod in_flight;
mod inherited;
mod key_sets;
mod latest;
mod layout;
mod machine;
mod nodes;
pub mod old_data;
mod past;
mod plan;
pub mod restored;
mod sample;
mod scaled;
mod settings;
mod stub;
pub mod terms;
mod up;
mod usable;
pub mod watch;

use std::path::{Path, PathBuf};

use anyhow::Result;
use becalm_cluster::guards::{BuildTerms, Judgement};
use becalm_emit::{Pass, Passes, Source};

pub use becalm_operate::copies::Provenance;
pub use cache::{Cache, Package};
pub use examples::{example_names, write_example};
pub use files::{PRIVATE, private_folder, write_durably};
pub use in_flight::{assume_in_flight, workflows_in_flight};
pub use inherited::inherited_workflows;
pub use layout::{Endpoints, coordinated_roles};
pub use nodes::CLUSTER_FILE;
pub use plan::trial;
pub use settings::{needed_when_carried, new_cluster_name};
pub use up::{Options, SERVED_FILE, is_up, up};
pub use usable::{Values, usable};

/// What a build has of the versions before its newest.
#[derive(Default)]
pub struct Earlier<'a> {
    pub carried: Vec<Source<'a>>,
    /// See [`BuildTerms::history`].
    pub history: Vec<Source<'a>>,
    pub judgement: Judgement,
}

/// Emits and compiles a program into `dir`, and gives the binary of each role, the gateway's, and then the one for all roles.
/// Those that are not needed may be left out. See [`BuildTerms::consent`].
pub fn build(
    source: Source,
    earlier: &Earlier,
    consent: Option<String>,
    is_needed: impl Fn(&str) -> bool,
    dir: &Path,
) -> Result<Vec<PathBuf>> {
    let (history, judgement, earlier) = (&earlier.history, earlier.judgement.clone(), &earlier.carried);
    let versions = [&source].into_iter().chain(earlier).map(|&version| terms::terms_of(version)).collect();
    let credentials = [&source].into_iter().chain(earlier).flat_map(|&version| terms::credentials(version)).collect();
    let history = history.iter().map(|&version| (becalm_emit::version(version), version.text.into())).collect();
    let terms = serde_json::to_string_pretty(&BuildTerms { versions, credentials, consent, history, judgement })?;
    let becalm_emit::Package { files, mains, all_roles } = becalm_emit::package(source, earlier, terms);
    let roles = source.program.roles.iter().map(|role| role.name.as_str()).chain([becalm_cluster::GATEWAY]);
    let binaries = roles.map(becalm_cluster::binary_name).zip(mains);
    let binaries = binaries.chain(all_roles.map(|main| (becalm_cluster::ALL_ROLES.into(), main))).collect();
    // Each set of passes has a package of its own in the cache, so that going back and forth compiles nothing.
    let off = Pass::ALL.into_iter().filter(|&pass| !source.passes.contains(pass));
    let name = &off.fold(source.name.to_owned(), |name, pass| format!("{name}-no-{}", pass.name()));
    let package = Package { name, uses: &["data", "node", "server"], files, binaries, optimised: true };
    let cache = Cache::open()?;
    becalm_cluster::own_folder(dir)?;
    foreign::check_binaries(dir, package.binaries.iter().map(|(name, _)| name.as_str()))?;
    // The copy in `rust` is only for reading, so a build does without it.
    match foreign::may_hold_a_package(&dir.join("rust")) {
        true => cache.write(&package, &dir.join("rust"))?,
        false => {
            eprintln!("warning: {} has other sources, so the emitted Rust is left out", dir.join("rust").display())
        }
    }
    cache.build_only(&package, is_needed, &dir.join("bin"))
}

/// A program to simulate, and the versions that are to follow it.
#[derive(Clone, Copy)]
pub struct Simulated<'a> {
    pub source: Source<'a>,
    pub edits: &'a [Source<'a>],
}

impl Simulated<'_> {
    /// Adds two builds of each version to `files`, as modules in `folder`: one with the passes that its source asks for,
    /// and one with none. Gives their declarations, and the call that simulates them.
    fn emit(self, folder: &str, name: &str, files: &mut Vec<(String, String)>) -> (String, String) {
        let mut modules = String::new();
        let mut under_test = |module: &str, source: Source| {
            files.push((format!("{folder}/{module}.calm"), source.text.to_owned()));
            let mut build = |module: &str, code: String| {
                files.push((format!("{folder}/{module}.rs"), code));
                modules += &format!("pub mod {module};\n");
                format!("becalm_sim::Emitted {{ gateway: {module}::GATEWAY, roles: {module}::ROLES }}")
            };
            let [with_passes, without] =
                [source.passes, Passes::NONE].map(|passes| becalm_emit::library(Source { passes, ..source }));
            // A program that no pass changes is compiled only once.
            let unoptimised = (without != with_passes).then(|| build(&format!("{module}_unoptimised"), without));
            let optimised = build(module, with_passes);
            let unoptimised = unoptimised.as_ref().unwrap_or(&optimised);
            format!("becalm_sim::ProgramUnderTest::new(include_str!(\"{module}.calm\"), {optimised}, {unoptimised})")
        };
        let first = under_test(name, self.source);
        let edits = self.edits.iter().zip(1..).map(|(&edit, number)| under_test(&format!("{name}_edit{number}"), edit));
        let edits = Vec::from_iter(edits).join(", ");
        (modules, format!("becalm_sim::main({first}, &[{edits}])"))
    }
}

/// Compiles a program's simulator into `dir`, and gives its binary. It has every role in it, and no server.
pub fn build_simulator(simulated: Simulated, dir: &Path) -> Result<PathBuf> {
    let mut files = Vec::new();
    let (modules, call) = simulated.emit("src", "program", &mut files);
    files.push(("src/main.rs".into(), format!("{modules}\nfn main() -> std::process::ExitCode {{\n    {call}\n}}\n")));
    let package = Package {
        name: &format!("{}-sim", simulated.source.name),
        uses: &["data", "node", "sim"],
        files,
        binaries: vec![("simulator".to_owned(), "src/main.rs".to_owned())],
        optimised: true,
    };
    Ok(Cache::open()?.build(&package, dir)?.remove(0))
}

/// Compiles the simulators of many programs in one build, and gives the binary of each.
///
/// Compiling and linking cost more here than running does. So the programs' own code is not optimised, and several
/// share a binary, which runs the one that is named by the stem of its first argument.
pub fn build_simulators(sources: &[Simulated], dir: &Path) -> Result<Vec<PathBuf>> {
    const PER_BINARY: usize = 4;
    let (mut files, mut binaries) = (Vec::new(), Vec::new());
    for (number, group) in sources.chunks(PER_BINARY).enumerate() {
        let (folder, mut modules, mut arms) = (format!("src/group{number}"), String::new(), String::new());
        for (index, simulated) in group.iter().enumerate() {
            let (declarations, call) = simulated.emit(&folder, &format!("program{index}"), &mut files);
            modules += &declarations;
            arms += &format!("        Some({:?}) => {call},\n", simulated.source.name);
        }
        let main = format!(
            "{modules}
fn main() -> std::process::ExitCode {{
    let path = std::path::PathBuf::from(std::env::args().nth(1).unwrap_or_default());
    match path.file_stem().and_then(|stem| stem.to_str()) {{
{arms}        _ => panic!(\"this is not the simulator of {{path:?}}\"),
    }}
}}
"
        );
        files.push((format!("{folder}/main.rs"), main));
        binaries.push((format!("simulator{number}"), format!("{folder}/main.rs")));
    }
    let package = Package { name: "simulators", uses: &["data", "node", "sim"], files, binaries, optimised: false };
    let built = Cache::open()?.build(&package, dir)?;
    Ok((0..sources.len()).map(|index| built[index / PER_BINARY].clone()).collect())
}
