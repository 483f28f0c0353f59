//! `becalm cluster`: writes a cluster file and the cluster's own secrets, and prints where each node is.

use crate::load::{Source, load, load_leniently};
use crate::up::count;
use crate::{https, origins, settings, shape};
use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_cluster::{Cluster, Secrets, SettingValue, Size, default_groups};
use becalm_ir::Program;
use becalm_launch::{CLUSTER_FILE, Values};
use becalm_operate::place::{Ports, parse_machines, place};
use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
    /// A file with `ADDRESS [ZONE] [cores=N]` on each line. With cores, the layout is chosen to use them all
    #[arg(long, value_name = "FILE")]
    machines: PathBuf,
    /// The number of nodes of a role, of `gateway` or of `hub` [default: as the cores suit. Without cores: one shard; 2 gateways, or none with fronts; hubs from 60 machines]
    #[arg(long, value_name = "ROLE=N", value_parser = count)]
    nodes: Vec<(String, usize)>,
    #[command(flatten)]
    shape: shape::Args,
    #[command(flatten)]
    settings: settings::Args,
    /// Each node's memory budget, such as 512MiB
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// How long a call must have been halted before `becalm resolve` takes an answer for it [default: 300]
    #[arg(long, value_name = "SECONDS")]
    quiet_seconds: Option<std::num::NonZeroU32>,
    /// How long a busy node gathers input before it acts. Try 3 where packets are expensive [default: 1, or up to 2 in a tier with no Raft groups, or up to 3 on a slow network]
    #[arg(long, value_name = "MS")]
    batch_ms: Option<u8>,
    /// How long packets gather on their way to and through hubs, when these are busy [default: 4; with a hub on each machine, an eighth for each other machine]
    #[arg(long, value_name = "MS")]
    hub_batch_ms: Option<u8>,
    /// Have only this pair of roles use the hubs. May be repeated [default: all do]
    // This sets `Cluster::through_hubs`, which says what it gains, why it is off, and when to turn it on.
    #[arg(long, num_args = 2, value_name = "ROLE")]
    through_hubs: Vec<String>,
    /// Do without TLS: whoever is on the path between two nodes can then read and change everything
    // This sets `Cluster::trust_network`, which says what it gains, why it is off, and when to turn it on.
    #[arg(long)]
    trust_network: bool,
    #[command(flatten)]
    https: https::Args,
    #[command(flatten)]
    origins: origins::Args,
    #[command(flatten)]
    ports: PortArgs,
    /// The cluster file to write
    #[arg(long, value_name = "FILE", default_value = CLUSTER_FILE)]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct PortArgs {
    /// Each node takes two ports, counting up from this one on each machine
    #[arg(long, value_name = "PORT", default_value_t = 7000)]
    first_port: u16,
    /// Where a machine's first gateway or front serves clients
    #[arg(long, value_name = "PORT", default_value_t = 8080)]
    http_port: u16,
}

impl PortArgs {
    pub fn chosen(&self) -> Ports {
        Ports { first: self.first_port, http: self.http_port }
    }
}

/// How other commands name a cluster.
#[derive(clap::Args)]
pub struct Existing {
    /// A cluster file, or a folder with a cluster.toml, or a program's folder after `becalm up`
    #[arg(value_name = "CLUSTER")]
    pub given: PathBuf,
}

impl Existing {
    pub fn file(&self) -> Result<PathBuf> {
        let given = self.given.display();
        ensure!(
            self.given.extension().is_none_or(|it| it != "calm") || self.given.is_dir(),
            "{given} is a program: give its cluster file, or its folder after `becalm up`"
        );
        let within = [self.given.join(CLUSTER_FILE), self.given.join(".becalm").join(CLUSTER_FILE)];
        // A folder that may not be searched is left to the reader of the file, which says so.
        let file = within.into_iter().find(|file| file.try_exists().unwrap_or(true));
        match self.given.is_dir() {
            true => file.with_context(|| {
                format!("there is no cluster in {given}: run `becalm up` first, or give its --dir or a cluster file")
            }),
            false => Ok(self.given.clone()),
        }
    }

    /// If there is a map beside the file, the agents are asked for a later one.
    pub fn load(&self) -> Result<Cluster> {
        let cluster = Cluster::load(&self.file()?)?;
        let may_be_stale = cluster.map.as_ref().is_some_and(|map| !map.is_on_one_host);
        let latest = may_be_stale.then(|| becalm_agent::Agents::new(&cluster).ok()?.latest(&cluster)).flatten();
        Ok(latest.map_or(Ok(cluster.clone()), |map| cluster.following(map.into()))?)
    }

    /// The cluster as the nodes that keep their data in `dir` will find it.
    pub fn load_for(&self, dir: &Path) -> Result<Cluster> {
        let own = Some(dir.join(becalm_cluster::MAP_FILE)).filter(|map| map.exists());
        Ok(Cluster::load_with_map(&self.file()?, &own.unwrap_or(Cluster::map_beside(&self.file()?)))?)
    }

    /// The one at `path`; or without that, the one in the cluster's folder, if there is one.
    pub fn program(&self, path: Option<&Path>) -> Result<Option<Program>> {
        if let Some(path) = path {
            return Ok(Some(load_leniently(path)?.program));
        }
        let folder = if self.given.ends_with(".becalm") { self.given.join("..") } else { self.given.clone() };
        let source = Source::read(&folder).ok().filter(|_| folder.is_dir());
        Ok(source.and_then(|source| becalm_resolve::resolve(&source.text).ok()))
    }
}

/// The cluster under a later map, if the first of these nodes to answer follows one. It fails unless an agent gives that map.
pub fn with_the_map_of<'a>(
    mut nodes: impl Iterator<Item = &'a becalm_cluster::Node>,
    admin: &becalm_operate::admin::Admin,
    cluster: &Cluster,
) -> Result<Option<Cluster>> {
    let own = cluster.map.as_ref().map_or(cluster.version, |map| map.version);
    let Some(theirs) = nodes.find_map(|node| admin.layout(node).ok()).filter(|it| it.version > own) else {
        return Ok(None);
    };
    let map = becalm_agent::Agents::new(cluster)?.latest(cluster).filter(|map| map.version >= theirs.version);
    let map = map.with_context(|| {
        format!(
            "the nodes follow version {} of the map, this command has {own}, and no agent gives the later one: start an agent, \
             or put a machine's `{}` beside the cluster file, with that file's name and the extension `map`",
            theirs.version,
            becalm_cluster::MAP_FILE
        )
    })?;
    Ok(Some(cluster.following(map.into())?))
}

pub fn run(args: Args) -> Result<()> {
    ensure!(!args.out.exists(), "{} exists, and a new one would orphan its cluster's data", args.out.display());
    let loaded = load(&args.path)?;
    let list = becalm_cluster::read_text(&args.machines);
    let secrets = args.out.with_extension("secrets");
    let mut cluster = Cluster {
        agent_port: None,
        map: None,
        restore: None,
        drill: false,
        old_nodes: Vec::new(),
        copies: None,
        name: becalm_launch::new_cluster_name(loaded.to_emit().name)?,
        version: 1,
        groups: args.shape.groups,
        serve: None,
        memory: args.memory,
        quiet_seconds: args.quiet_seconds,
        batch_ms: args.batch_ms,
        hub_batch_ms: args.hub_batch_ms,
        through_hubs: args.through_hubs.as_chunks().0.to_vec(),
        hubs_within_cells: false,
        secrets: secrets.file_name().map(PathBuf::from),
        tls: (!args.trust_network).then(|| "certificates".into()),
        trust_network: args.trust_network,
        https: args.https.checked()?,
        clear_text: Some(args.https.clear_text),
        allow_origins: args.origins.allowed.clone(),
        settings: all_settings(&args, &loaded.program)?,
        machines: parse_machines(&list.with_context(|| format!("cannot read {}", args.machines.display()))?)?,
        nodes: Vec::new(),
    };
    let roles: Vec<_> = loaded.program.roles.iter().map(|role| (role.name.as_str(), role.replicas)).collect();
    let sized = Vec::from_iter(args.nodes.iter().map(|(name, _)| name.as_str()));
    let (coordinated, fronts) = (becalm_launch::coordinated_roles(loaded.to_emit()), args.shape.fronts.as_ref());
    let tiers = args.shape.placement().unwrap_or_default().tiers(&roles, &coordinated, &sized, fronts)?;
    cluster.groups.get_or_insert(default_groups(&tiers, &coordinated));
    place(&mut cluster, &roles, &tiers, &args.nodes, fronts, args.ports.chosen())?;
    Secrets::create(&secrets).with_context(|| format!("cannot write {}", secrets.display()))?;
    let written = becalm_cluster::create_durably(&args.out, cluster.to_toml().as_bytes(), 0o666);
    // Nothing has used the secrets, and they would be in the next attempt's way.
    let written = written.inspect_err(|_| _ = std::fs::remove_file(&secrets));
    written.with_context(|| format!("cannot write {}", args.out.display()))?;
    https::warn_of_clear_text(&cluster);
    print_places(&cluster, &roles)
}

fn all_settings(args: &Args, program: &Program) -> Result<BTreeMap<String, SettingValue>> {
    let sources = args.settings.sources(program)?;
    if let Some(setting) = program.settings.iter().find(|it| it.default.is_none() && !sources.contains_key(&it.name)) {
        bail!("`{}` needs --set, --set-file or --set-env", setting.name);
    }
    // A file or a variable that is not here may be on the nodes' machines, and they check it.
    let mut values = Values::new();
    for (name, source) in &sources {
        let source = match source {
            SettingValue::File { file } => SettingValue::File { file: args.out.with_file_name("").join(file) },
            other => other.clone(),
        };
        let is_here = match &source {
            SettingValue::File { file } => file.is_file() && File::open(file).is_ok(),
            SettingValue::Env { env } => std::env::var_os(env).is_some(),
            _ => true,
        };
        if is_here {
            values.insert(name.clone(), source.read().map_err(|problem| anyhow!("setting `{name}` {problem}"))?);
        }
    }
    becalm_launch::usable(program, &values)?;
    Ok(sources)
}

/// One line a node, for people and for `awk`.
fn print_places(cluster: &Cluster, roles: &[(&str, usize)]) -> Result<()> {
    let (layout, mut out) = (cluster.layout(roles)?, std::io::stdout().lock());
    let scheme = if cluster.https.is_some() { "https" } else { "http" };
    writeln!(out, "node\trole\tshard\tmachine\tzone\thttp")?;
    for (node, id) in cluster.nodes.iter().zip(0..) {
        let machine = cluster.machine_of(node);
        let shard = layout.shard_and_index(id).map_or("-".into(), |(shard, _)| shard.index.to_string());
        let http = node.http.map_or("-".into(), |http| format!("{scheme}://{}", machine.endpoint(http.port())));
        writeln!(out, "{}\t{}\t{shard}\t{}\t{}\t{http}", node.name, node.role, machine.name, machine.zone)?;
    }
    let crowded = |replicas: &&Vec<u32>| {
        let zones = replicas.iter().map(|&id| &cluster.machine_of(&cluster.nodes[id as usize]).zone);
        zones.collect::<HashSet<_>>().len() < replicas.len()
    };
    match layout.tiers.iter().flatten().filter(crowded).count() {
        0 => {}
        shards => eprintln!("warning: there are too few zones, so {shards} shards have two replicas in one"),
    }
    Ok(())
}
