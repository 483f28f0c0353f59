//! What `becalm upgrade` and `becalm rollback` share: finding what a cluster runs, building, and restarting its machines.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::{Command, ExitStatus};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::guards::{Consents, Guards, Judgement, Shortfall};
use becalm_cluster::{Cluster, Deployed, Duty, Machine, Node, SettingValue};
use becalm_launch::{PRIVATE, write_durably};
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::cluster::{Existing, with_the_map_of};
use crate::load::{Loaded, Source};
use crate::versions::{Earlier, version_of};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    pub cluster: Existing,
    /// A shell command that restarts one machine's nodes with the binaries in $BECALM_BIN and the cluster file
    /// $BECALM_CLUSTER. It is also given $BECALM_MACHINE, $BECALM_ADDRESS and $BECALM_NODES
    #[arg(long, value_name = "COMMAND")]
    restart: String,
    /// Where builds are kept [default: builds, beside the cluster file]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// How long to wait for the cluster to be ready, after each restart
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u32,
}

/// A folder of binaries.
pub struct Build {
    bin: PathBuf,
    newest: u64,
    judgement: Judgement,
    consent: Option<String>,
}

/// What the nodes that answer run.
pub struct Running<'a> {
    pub admin: &'a Admin<'a>,
    pub nodes: Vec<(&'a Node, Deployed)>,
}

impl<'a> Running<'a> {
    pub fn ask(admin: &'a Admin<'a>, cluster: &Cluster) -> Result<Running<'a>> {
        ensure!(
            !cluster.map.as_ref().is_some_and(|map| map.is_changing()),
            "data is being moved: wait until that has ended"
        );
        Running::even_while_moving(admin)
    }

    pub fn even_while_moving(admin: &'a Admin<'a>) -> Result<Running<'a>> {
        let nodes = Vec::from_iter(admin.deployed().into_iter().filter_map(|(node, it)| Some((node, it?))));
        ensure!(!nodes.is_empty(), "no node says what it runs: see `becalm status`");
        Ok(Running { admin, nodes })
    }

    pub fn served(&self) -> BTreeSet<u64> {
        self.nodes.iter().map(|(_, it)| it.serves).collect()
    }

    pub fn guards(&self) -> Guards {
        self.nodes.iter().map(|(_, it)| &it.guards).collect()
    }

    /// Where a version would promise less than the cluster has, if it were served from a build with this `consent`.
    pub fn shortfalls(&self, cluster: &Cluster, version: &Loaded, consent: Option<String>) -> Vec<Shortfall> {
        let terms = becalm_launch::terms::under(version.to_emit(), |name| cluster.settings.get(name).cloned());
        self.guards().shortfalls(&terms, &Consents::given(consent))
    }

    /// Fetches the versions that have served, and of which the nodes have only the texts, the latest first.
    pub fn history(&self) -> Result<Vec<Loaded>> {
        let mut seen = BTreeSet::new();
        self.nodes
            .iter()
            .flat_map(|(_, it)| &it.history)
            .filter(|&&it| seen.insert(it))
            .map(|&it| self.load(it))
            .collect()
    }

    /// Fetches all that is needed to build a node's binaries again.
    pub fn build_of(&self, deployed: &Deployed) -> Result<(Loaded, Earlier)> {
        let load = |all: &[u64]| all.iter().map(|&it| self.load(it)).collect::<Result<_>>();
        let (carried, history) = (load(&deployed.carries[1..])?, load(&deployed.history)?);
        Ok((self.load(deployed.carries[0])?, Earlier { carried, history, judgement: deployed.judgement.clone() }))
    }

    /// Fetches a version that some node has named.
    pub fn load(&self, version: u64) -> Result<Loaded> {
        let (node, deployed) = self
            .nodes
            .iter()
            .find(|(_, it)| it.carries.contains(&version) || it.history.contains(&version))
            .expect("a node named it");
        let path = PathBuf::from(format!("{version:016x}/{}.calm", deployed.name));
        let loaded = Source { path, text: self.admin.source(node, version)? }.load_quietly();
        loaded.with_context(|| format!("this release of Becalm cannot compile version {version:016x}"))
    }
}

/// A node would refuse to start for any of these reasons, half way through the rollout. Only it can read its files and its environment.
pub fn check_settings(cluster: &Cluster, newest: &Loaded, earlier: &Earlier, served: u64) -> Result<()> {
    let versions = Vec::from_iter([newest].into_iter().chain(&earlier.carried));
    for version in &versions {
        let program = &version.program;
        let needed = match version_of(version) == served {
            true => Vec::from_iter(&program.settings),
            false => becalm_launch::needed_when_carried(program),
        };
        for becalm_ir::Setting { name, ty, default, .. } in needed {
            let version = version_of(version);
            let text = match cluster.settings.get(name) {
                Some(SettingValue::Text(text)) => text.clone(),
                Some(SettingValue::Int(number)) => number.to_string(),
                Some(SettingValue::Bool(truth)) => truth.to_string(),
                None if default.is_none() => {
                    bail!("add the setting `{name}` to the cluster file first: version {version:016x} needs it")
                }
                _ => continue,
            };
            if let Err(invalid) = becalm_interpret::Value::from_text(&text, ty, program) {
                bail!("the setting `{name}` in the cluster file does not suit version {version:016x}: {invalid}");
            }
        }
    }
    for name in cluster.settings.keys() {
        let is_declared = versions.iter().flat_map(|it| &it.program.settings).any(|it| it.name == *name);
        ensure!(is_declared, "take the setting `{name}` out of the cluster file first: no version has it any more");
    }
    Ok(())
}

/// Begins the line of a cluster file that names the version from before the last upgrade, whether or not that has got anywhere.
const WAY_BACK: &str = "# Served before the last `becalm upgrade`: ";

/// Begins the line that names the newest version of a restored cluster's binaries. An upgrade to an earlier one builds others.
const AWAITED: &str = "# To be served before `becalm resume`: ";

fn noted(cluster: &Existing, start: &str) -> Result<Option<u64>> {
    let text = becalm_cluster::read_text(cluster.file()?)?;
    Ok(text.lines().find_map(|line| u64::from_str_radix(line.strip_prefix(start)?, 16).ok()))
}

/// The version that a restored cluster has yet to serve again, by an earlier upgrade's note.
pub fn awaited(cluster: &Existing, running: &Running) -> Result<Option<u64>> {
    Ok(noted(cluster, AWAITED)?.filter(|version| !running.served().contains(version)))
}

impl Args {
    /// A rollout must reach every machine, so it needs the map that the nodes follow.
    pub fn load_cluster(&self) -> Result<Cluster> {
        ensure!(
            !becalm_launch::is_up(&fs::canonicalize(self.cluster.file()?)?.with_file_name("")),
            "nothing was changed, because `becalm up` runs this cluster, and serves the program that it is given. Stop it, edit \
             the program, and run it again. To undo an edit, keep or retire what that has declared"
        );
        let cluster = self.cluster.load()?;
        Ok(with_a_later_map(&Admin::new(&cluster, TIMEOUT)?, &cluster)?.unwrap_or_else(|| cluster.clone()))
    }

    pub fn note_way_back(&self, version: u64) -> Result<()> {
        self.note(WAY_BACK, Some(version))
    }

    pub fn note_awaited(&self, version: Option<u64>) -> Result<()> {
        self.note(AWAITED, version)
    }

    fn note(&self, start: &str, version: Option<u64>) -> Result<()> {
        self.rewrite(|text| {
            let others = text.split_inclusive('\n').filter(|line| !line.starts_with(start));
            version.map(|it| format!("{start}{it:016x}\n")).unwrap_or_default() + &String::from_iter(others)
        })
    }

    pub fn way_back(&self) -> Result<Option<u64>> {
        noted(&self.cluster, WAY_BACK)
    }

    fn rewrite(&self, change: impl Fn(&str) -> String) -> Result<()> {
        let file = fs::canonicalize(self.cluster.file()?)?;
        replace(&file, &change(&becalm_cluster::read_text(&file)?))
            .with_context(|| format!("cannot change {}", file.display()))
    }

    pub fn builds(&self) -> Result<PathBuf> {
        let builds = absolute(self.dir.clone().unwrap_or(self.cluster.file()?.with_file_name("builds")))?;
        becalm_cluster::own_folder(&builds)?;
        Ok(builds)
    }

    /// Gives the binaries of a version, which are built only once.
    pub fn build(&self, newest: &Loaded, earlier: &Earlier, consent: Option<String>) -> Result<Build> {
        let dir = self.builds()?.join(format!("{:016x}", version_of(newest)));
        let Earlier { carried, history, judgement } = earlier;
        let [carried, history] = [carried, history].map(|all| Vec::from_iter(all.iter().map(version_of)));
        let (release, record) = (becalm_operate::Release::this(), dir.join("built"));
        let listing = format!("{release}\n{carried:x?}\n{history:x?}\n{judgement:x?}\n{consent:?}\n");
        if fs::read_to_string(&record).ok().as_ref() != Some(&listing) {
            println!("Building in {}", dir.display());
            becalm_cluster::own_folder(&dir)?;
            write_durably(&record, b"", PRIVATE)?;
            becalm_launch::build(newest.to_emit(), &earlier.to_emit(Loaded::to_emit), consent.clone(), |_| true, &dir)?;
            write_durably(&record, listing.as_bytes(), PRIVATE)?;
        }
        Ok(Build { bin: dir.join("bin"), newest: version_of(newest), judgement: judgement.clone(), consent })
    }

    /// Makes every node run the binaries, and serve the version `served`. Spares come last, so that a dead one holds up no rollback.
    pub fn pass(&self, admin: &Admin, cluster: &Cluster, build: &Build, served: u64) -> Result<()> {
        self.rewrite(|text| with_serve(text, served))?;
        let is_wanted = |it: &Deployed| {
            let is_built_alike = it.consent == build.consent && it.judgement == build.judgement;
            it.carries.first() == Some(&build.newest) && is_built_alike && it.serves == served
        };
        admin.roll(is_wanted, Duration::from_secs(self.wait.into()), &mut |machine, nodes| {
            check_unmoved(admin, cluster)?;
            let names = Vec::from_iter(nodes.iter().map(|node| node.name.as_str())).join(" ");
            println!("  restarting {}: {names}", machine.name);
            let status = self.run_script(build, machine, &names)?;
            ensure!(
                status.success(),
                "the restart of `{}` failed ({status}). Put that right, and run this again",
                machine.name
            );
            Ok(())
        })?;
        for spare in cluster.map.iter().flat_map(|map| &map.members).filter(|it| it.duty == Duty::Spare) {
            let name = &spare.machine.name;
            println!("  updating the spare {name}");
            let status = self.run_script(build, &spare.machine, "")?;
            ensure!(
                status.success(),
                "the script failed for the spare `{name}` ({status}), which has no nodes. Put that right, or take the spare out \
                 with `becalm scale`, and run this again"
            );
        }
        check_unmoved(admin, cluster)
    }

    fn run_script(&self, build: &Build, machine: &Machine, nodes: &str) -> Result<ExitStatus> {
        let mut command = Command::new("sh");
        command.args(["-c", &self.restart]).env("BECALM_BIN", &build.bin).env("BECALM_NODES", nodes);
        command.env("BECALM_CLUSTER", fs::canonicalize(self.cluster.file()?)?);
        command.env("BECALM_MACHINE", &machine.name).env("BECALM_ADDRESS", &machine.address);
        command.status().context("cannot run `sh`")
    }
}

fn with_a_later_map(admin: &Admin, cluster: &Cluster) -> Result<Option<Cluster>> {
    let answering = admin.deployed().into_iter().filter_map(|(node, deployed)| deployed.map(|_| node));
    with_the_map_of(answering, admin, cluster)
}

/// A pass would miss any node or spare that has been added since it began.
fn check_unmoved(admin: &Admin, cluster: &Cluster) -> Result<()> {
    let spares = |it: &Cluster| Vec::from_iter(it.map.iter().flat_map(|map| map.with_duty(Duty::Spare)).cloned());
    let is_the_same = |now: Cluster| {
        now.nodes == cluster.nodes && spares(&now) == spares(cluster) && !now.map.is_some_and(|map| map.is_changing())
    };
    ensure!(
        with_a_later_map(admin, cluster)?.is_none_or(is_the_same),
        "the cluster has been scaled meanwhile: run this again once `becalm scale` has ended"
    );
    Ok(())
}

fn replace(file: &Path, text: &str) -> Result<()> {
    Cluster::parse(text)?;
    // The file may have secrets in it, so the draft gets its permissions before its contents.
    let (draft, permissions) = (file.with_extension("new"), fs::metadata(file)?.permissions());
    let mut written = fs::File::create(&draft)?;
    written.set_permissions(permissions)?;
    std::io::Write::write_all(&mut written, text.as_bytes())?;
    written.sync_all()?;
    fs::rename(draft, file)?;
    Ok(fs::File::open(file.with_file_name("."))?.sync_all()?)
}

/// Leaves every other line as it is. `serve` is a key of the top level, so it comes before the first table.
fn with_serve(text: &str, version: u64) -> String {
    let mut is_at_top = true;
    let others = text.split_inclusive('\n').filter(|line| {
        is_at_top &= !line.trim_start().starts_with('[');
        !(is_at_top && line.split('=').next().is_some_and(|key| key.trim().trim_matches(['"', '\'']) == "serve"))
    });
    format!("serve = \"{version:016x}\"\n{}", String::from_iter(others))
}

#[test]
fn only_the_top_level_serve_of_a_cluster_file_is_replaced() {
    let before = "# ours\r\nname = \"a\"\r\n  serve=\"1\"\r\n[settings]\r\nserve = \"tea\"\r\n";
    let after = "serve = \"00000000000000ff\"\n# ours\r\nname = \"a\"\r\n[settings]\r\nserve = \"tea\"\r\n";
    assert_eq!(with_serve(before, 255), after);
}
