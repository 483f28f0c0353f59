//! What `becalm upgrade` and `becalm rollback` share: finding what a cluster runs, building, and restarting its machines.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Cluster, Deployed, Node};
use becalm_operate::admin::Admin;

use crate::cluster::Existing;
use crate::load::{Loaded, Source};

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
        let nodes = Vec::from_iter(admin.deployed().into_iter().filter_map(|(node, it)| Some((node, it?))));
        ensure!(!nodes.is_empty(), "no node says what it runs: see `becalm status`");
        Ok(Running { admin, nodes })
    }

    pub fn served(&self) -> BTreeSet<u64> {
        self.nodes.iter().map(|(_, it)| it.serves).collect()
    }

    /// Fetches a version that some node carries.
    pub fn load(&self, version: u64) -> Result<Loaded> {
        let (node, deployed) =
            self.nodes.iter().find(|(_, it)| it.carries.contains(&version)).expect("a node named it");
        let path = PathBuf::from(format!("{version:016x}/{}.calm", deployed.name));
        let loaded = Source { path, text: self.admin.source(node, version)? }.load_quietly();
        loaded.with_context(|| format!("this release of Becalm cannot compile version {version:016x}"))
    }
}

pub fn version_of(loaded: &Loaded) -> u64 {
    becalm_emit::version(loaded.to_emit())
}

impl Args {
    /// Gives the folder with the binaries that carry these versions, the newest first. They are built only once.
    pub fn build(&self, versions: &[Loaded]) -> Result<PathBuf> {
        let builds = absolute(self.dir.clone().unwrap_or(self.cluster.file().with_file_name("builds")))?;
        becalm_cluster::own_folder(&builds)?;
        let dir = builds.join(format!("{:016x}", version_of(&versions[0])));
        let listing: String = versions.iter().map(|it| format!("{:016x}\n", version_of(it))).collect();
        let (listing, record) = (format!("{}\n{listing}", becalm_operate::Release::this()), dir.join("built"));
        if fs::read_to_string(&record).ok().as_ref() != Some(&listing) {
            println!("Building in {}", dir.display());
            becalm_cluster::own_folder(&dir).and_then(|()| fs::write(&record, ""))?;
            becalm_launch::build(
                versions[0].to_emit(),
                &Vec::from_iter(versions[1..].iter().map(Loaded::to_emit)),
                &dir,
            )?;
            fs::write(&record, listing)?;
        }
        Ok(dir.join("bin"))
    }

    /// Makes every node run the binaries in `bin`, whose `newest` version is given, and serve the version `served`.
    pub fn pass(&self, admin: &Admin, bin: &Path, newest: u64, served: u64) -> Result<()> {
        let file = fs::canonicalize(self.cluster.file())?;
        set_serve(&file, served).with_context(|| format!("cannot set `serve` in {}", file.display()))?;
        let is_wanted = |it: &Deployed| it.carries.first() == Some(&newest) && it.serves == served;
        admin.roll(is_wanted, Duration::from_secs(self.wait.into()), &mut |machine, nodes| {
            let names = Vec::from_iter(nodes.iter().map(|node| node.name.as_str())).join(" ");
            println!("  restarting {}: {names}", machine.name);
            let mut command = Command::new("sh");
            command.args(["-c", &self.restart]).env("BECALM_BIN", bin).env("BECALM_CLUSTER", &file);
            command
                .env("BECALM_MACHINE", &machine.name)
                .env("BECALM_ADDRESS", &machine.address)
                .env("BECALM_NODES", names);
            let status = command.status().context("cannot run `sh`")?;
            ensure!(
                status.success(),
                "the restart of `{}` failed ({status}). Put that right, and run this again",
                machine.name
            );
            Ok(())
        })
    }
}

fn set_serve(file: &Path, version: u64) -> Result<()> {
    let text = with_serve(&becalm_cluster::read_text(file)?, version);
    Cluster::parse(&text)?;
    // The file may have secrets in it, so the draft gets its permissions before its contents.
    let (draft, permissions) = (file.with_extension("new"), fs::metadata(file)?.permissions());
    let mut written = fs::File::create(&draft)?;
    written.set_permissions(permissions)?;
    std::io::Write::write_all(&mut written, text.as_bytes())?;
    written.sync_all()?;
    Ok(fs::rename(draft, file)?)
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
