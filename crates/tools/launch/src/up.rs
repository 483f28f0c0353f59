//! `becalm up`: from a program to a running cluster, until a signal stops it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::guards::Consents;
use becalm_cluster::{
    Cluster, Fronts, Https, LOCK_FILE, Node, Placement, SECRETS_FILE, Secrets, SettingValue, Size, Storage, WebOrigin,
};
use becalm_emit::Source;
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::copies::{Copies, Provenance};
use becalm_operate::founding::{Init, shards};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::cores::{Cores, Tenant};
use crate::demo::{Demo, Request};
use crate::group::{Group, Process};
use crate::latest::Witness;
use crate::layout::{self, Addresses, Endpoints, Sizes};
use crate::nodes::{self, CLUSTER_FILE, LISTING_FILE, Launcher};
use crate::past::{Backup, Past, Record};
use crate::settings::{Settings, new_cluster_name, secret_file};
use crate::stub::Placed;
use crate::usable::Values;
use crate::{Cache, files, restored, sample, scaled, terms};

const POLL: Duration = Duration::from_millis(50);
/// The time between asking the processes to stop and killing them.
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
/// A start that takes longer than this may be waiting for an operator, so `up` says where to look.
const SLOW_START: Duration = Duration::from_secs(10);
/// How long the forced recovery of one shard may take.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);
/// Written when the folder's first start is complete. Only until then does `up` prepare, found and seed: afterwards, a
/// data folder that is missing may be on a volume that is not mounted.
pub const SEEDED_FILE: &str = "seeded";

/// The text of the program with which the folder's cluster last came up.
pub const SERVED_FILE: &str = "served";

pub struct Options {
    /// The program's folder.
    pub folder: PathBuf,
    /// The cluster's folder.
    pub dir: PathBuf,
    pub listen: Option<SocketAddr>,
    pub endpoints: Endpoints,
    pub https: Option<Https>,
    pub clear_text: bool,
    /// If this is empty, the folder's own list stays.
    pub allow_origins: Vec<WebOrigin>,
    pub settings: Values,
    /// Where each of the `settings` came from.
    pub sources: BTreeMap<String, becalm_cluster::SettingValue>,
    /// The earlier version to serve, if not the program itself.
    pub serve: Option<String>,
    pub nodes: Vec<(String, usize)>,
    pub groups: Option<usize>,
    pub fronts: Option<Fronts>,
    pub placement: Option<Placement>,
    pub memory: Option<Size>,
    pub quiet_seconds: Option<std::num::NonZeroU32>,
    /// What the user says of a folder that may be a copy.
    pub provenance: Option<Provenance>,
    pub accepts_expiry: bool,
}

pub fn up(source: Source, before_it: &crate::Earlier, options: &Options) -> Result<()> {
    let earlier = &before_it.carried;
    let (program, dir) = (source.program, &std::path::absolute(&options.dir)?);
    let _lock = claim(dir)?;
    let said = restored::awaits_recovery(dir)?.then_some(Provenance::Restored).or(options.provenance);
    furnish(dir)?;
    let mut before = dir.join(CLUSTER_FILE).exists().then(|| Cluster::load(&dir.join(CLUSTER_FILE))).transpose()?;
    before.iter_mut().for_each(|cluster| cluster.nodes.retain(|node| !node.is_retired));
    let map = before.as_ref().and_then(|cluster| cluster.map.clone());
    let sizes = Sizes::choose(source, options, before.as_ref())?;
    let demo = Demo::load(&options.folder)?;
    let past = Past::recall(dir, before.as_ref(), program, &demo, &options.settings)?;
    let mut cluster = without_nodes(source.name, &sizes, before, options)?;

    // Whatever can be found wrong is, before the wait for the build.
    let counted = cluster.restore.iter().fold(cluster.name.clone(), |name, id| format!("{name}.{id}"));
    let (is_new, witness) =
        (!dir.join(SEEDED_FILE).try_exists()?, Witness::new(dir, Cache::open()?.count_of(&counted)));
    let provenance = match said {
        Some(Provenance::Restored) if is_new => bail!("{} has no cluster to restore", dir.display()),
        None => witness.judge()?,
        said => said,
    };
    if provenance == Some(Provenance::Restored) {
        restored::check_whole(dir, program)?;
        cluster.drill |= restored::begins_a_drill(dir, options)?;
    }
    let _running = claim_copy(&mut cluster, &witness, said)?;
    let private = options.sources.iter().filter(|it| restored::is_elsewhere(it.1)).map(|it| it.0.clone()).collect();
    let (mut settings, listen) =
        (Settings::new(program, &options.settings, &private, &past), options.listen.or(past.listen()));
    check_clear_text(&cluster, listen)?;
    let endpoints = options.endpoints.or(past.endpoints());
    // A restore leaves the old cluster its addresses, so that it is found there if it starts again.
    let mut addresses = Addresses::of(&counted, endpoints);
    listen.map(|address| addresses.exactly(address)).transpose()?;
    let stubs = demo.stubs.iter().filter_map(|it| Placed::of(it, &mut settings, &mut addresses).transpose());
    let stubs = stubs.collect::<Result<Vec<_>>>()?;
    stubs.iter().try_for_each(|placed| past.allow(placed.stub, program))?;
    let stand_ins = stubs.iter().flat_map(|placed| placed.stub.services(program)).map(str::to_owned).collect();
    settings.complete(program, &demo, dir)?;
    // A cluster that has served must start, since it may never make such a call.
    match settings.check_proxies(program) {
        Err(error) if !is_new => eprintln!("warning: {error}"),
        checked => checked?,
    }
    // A folder that lacks an earlier value has been restored, or has a setting that an edit has added.
    let is_replaced = |name: &&str| match past.offered(name) {
        Some(earlier) => settings.get(name) != Some(earlier),
        None => said == Some(Provenance::Restored) && !cluster.drill && !past.used.contains_key(*name),
    };
    for name in settings.generated().filter(is_replaced) {
        eprintln!(
            "warning: this folder lacks the `{name}` that its data was served with, so a new one was generated, which no client \
             or webhook has. To keep the old one, give --set-file {name}=FILE"
        );
    }
    settings.bind_secrets(program, &past.used, &stand_ins)?;
    let is_served = |it: &&Source| {
        options.serve.as_ref().is_none_or(|serve| *serve == format!("{:016x}", becalm_emit::version(**it)))
    };
    let served = [&source]
        .into_iter()
        .chain(earlier)
        .find(is_served)
        .context("the build lacks the version that `serve` names")?;
    let consent = keep_promises(*served, &settings, dir, options)?;
    match (is_new, &options.serve) {
        (true, _) => crate::old_data::note_new_folder(dir)?,
        (false, None) => crate::old_data::allow_start(source, earlier, dir)?,
        (false, Some(_)) => {}
    }

    eprintln!("Building {}", source.name);
    let binaries = crate::build(source, before_it, consent, |binary| sizes.runs(binary, program), dir)?;
    addresses.release();
    let group = Group::new()?;
    let stubs = stubs.iter().map(|it| it.start(&group, &options.folder, dir)).collect::<Result<_>>()?;
    match &map {
        Some(map) => scaled::place_again(&mut cluster, map, &sizes, listen, &mut addresses, dir)?,
        None => layout::place(&mut cluster, &sizes, listen, &mut addresses)?,
    }
    scaled::choose_agent_port(&mut cluster, &mut addresses)?;
    let placed = cluster.map.as_ref().map_or(&cluster.nodes, |map| &map.nodes);
    cluster.memory = crate::machine::memory_for(placed, cluster.memory);

    eprintln!("Starting {} nodes", placed.iter().filter(|node| !node.is_retired).count());
    let stop = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        becalm_net::os::take_over(signal, || signal_hook::flag::register(signal, stop.clone()))?;
    }
    for node in cluster.nodes.iter().filter(|node| is_new && node.keeps_data()) {
        Storage::under(dir, &node.name).prepare()?;
    }
    let mut storages = placed.iter().filter(|node| node.keeps_data()).map(|node| Storage::under(dir, &node.name));
    match provenance {
        Some(Provenance::Moved) => storages
            .chain(scaled::in_mid_switch(placed, dir))
            .try_for_each(|it| becalm_disk::adopt_anchor(&it.anchor))?,
        Some(Provenance::Restored) => storages.try_for_each(|it| it.prepare().and_then(|_| it.erase_anchor()))?,
        None => {}
    }
    witness.count(false)?;
    Copies::open(&cluster)?.map_or(Ok(()), |copies| copies.start(dir, said))?;
    crate::in_flight::expect(source, earlier, dir)?;
    let backup = (!is_new).then(|| Backup::of(dir, program)).transpose()?;
    let key_sets = crate::key_sets::KeySets::new(program, &options.sources, dir)?;
    let start = || {
        cluster.settings = settings.store(program, dir)?;
        key_sets.copy()?;
        cluster.settings.extend(crate::settings::of_carried(program, earlier, &past));
        Record { listen, endpoints, stand_ins, offered: settings.offered(), set_aside: settings.set_aside.clone() }
            .write(dir)?;
        let launcher = Launcher::new(&cluster, &binaries, dir)?;
        cluster.nodes.clear();
        let mut running = Running { group, launcher, cluster, settings, nodes: Vec::new(), stubs, stop, seen: 0 };
        running.start_nodes()?;
        let seeds = if is_new && running.settings.are_all_offered() { demo.seeds.as_slice() } else { &[] };
        let base = running.cluster.nodes.iter().find_map(nodes::base_url).expect("there is a gateway or a front");
        let is_restored = provenance == Some(Provenance::Restored);
        let is_up = (!is_new || running.found_shards(dir)?)
            && (!is_restored || running.recover_shards(dir)?)
            && running.get_ready(&base, seeds, dir)?;
        anyhow::Ok(is_up.then_some((running, base)))
    };
    let started = start();
    // Otherwise the next start would serve the data with settings that were meant for another program.
    if let (Err(_), Some(backup)) = (&started, backup) {
        backup.restore().context("the cluster cannot start, and its earlier settings cannot be put back")?;
        eprintln!("The folder keeps the settings that it had before this command.");
    }
    if let Some((mut running, base)) = started? {
        match &options.serve {
            Some(version) => eprintln!(
                "It serves the earlier version {version}, as its backup did, until you delete `serve` from {CLUSTER_FILE} or edit the program."
            ),
            None => files::write_durably(&dir.join(SERVED_FILE), source.text.as_bytes(), files::PRIVATE)?,
        }
        files::write_durably(&dir.join(SEEDED_FILE), b"", files::ORDINARY)?;
        key_sets.follow()?;
        crate::old_data::note(program, dir)?;
        let sample = [sample::request(program)];
        running.announce(source.name, &base, dir, if demo.tries.is_empty() { &sample } else { &demo.tries })?;
        let has_earlier_workflows = crate::in_flight::note(source, earlier, dir);
        crate::inherited::note(dir);
        running.serve();
        crate::inherited::note(dir);
        if has_earlier_workflows {
            crate::in_flight::note(source, earlier, dir);
        }
        drop(running);
        witness.count(true)?;
    }
    Ok(())
}

/// Refuses a program or a setting that promises less than the folder's cluster has. Gives the consent that the build needs, if any.
fn keep_promises(source: Source, settings: &Settings, dir: &Path, options: &Options) -> Result<Option<String>> {
    let own = terms::under(source, |name| settings.get(name).map(|value| SettingValue::Text(value.into())));
    let guards = terms::guards_in(dir);
    let is_needed = guards.shortfalls(&own, &Consents::default()).iter().any(|it| it.is_up_to_the_build);
    let consent = (is_needed && options.accepts_expiry).then(|| guards.fresh_consent(own.version));
    let mut shortfalls = guards.shortfalls(&own, &Consents::given(consent.clone()));
    // A rollback may have gone back to a shorter lifetime, and the nodes then keep the longer.
    shortfalls.retain(|it| options.serve.is_none() || !it.term.is_a_duration());
    terms::refuse(&shortfalls).map(|()| consent)
}

/// Whether `up` is running the cluster in this folder.
pub fn is_up(dir: &Path) -> bool {
    let is_locked = |lock: File| matches!(lock.try_lock_shared(), Err(fs::TryLockError::WouldBlock));
    dir.join(crate::past::FILE).exists() && File::open(dir.join("lock")).is_ok_and(is_locked)
}

/// Keeps any other `up` out of the folder, for as long as the result lives.
pub(crate) fn claim(dir: &Path) -> Result<File> {
    let lock = files::open_lock(dir)?;
    lock.try_lock().with_context(|| format!("{} is in use: stop that cluster, or use another --dir", dir.display()))?;
    // Its process ids are stale.
    if dir.join(LISTING_FILE).exists() {
        fs::remove_file(dir.join(LISTING_FILE))?;
    }
    // The nodes of an `up` that was killed die a little after it.
    let deadline = Instant::now() + SLOW_START;
    for folder in dir.join("data").read_dir().into_iter().flatten().flatten() {
        let is_in_use = || File::open(folder.path().join(LOCK_FILE)).is_ok_and(|lock| lock.try_lock().is_err());
        while is_in_use() && Instant::now() < deadline {
            std::thread::sleep(POLL);
        }
    }
    Ok(lock)
}

fn check_clear_text(cluster: &Cluster, listen: Option<SocketAddr>) -> Result<()> {
    if cluster.warning_of_clear_text(listen).is_some() {
        let words = "this --listen serves other machines in the clear, where whoever is on the path can read clients' tokens. \
                     Give --https-certificate and --https-key, or --clear-text if you trust that path";
        ensure!(cluster.clear_text.is_none(), words);
        eprintln!("warning: {words}");
    }
    Ok(())
}

/// Fails if another copy of the cluster has taken this one's place. None can do so for as long as the result lives.
fn claim_copy(cluster: &mut Cluster, witness: &Witness, said: Option<Provenance>) -> Result<Option<File>> {
    let list = Cache::open()?.count_of(&cluster.name).with_added_extension("copies");
    files::private_folder(&list.with_file_name(""))?;
    cluster.copies = (!cluster.drill).then_some(list);
    let Some(mut copies) = Copies::open(cluster)? else { return Ok(None) };
    let lock = copies.claim()?;
    if witness.has_run_elsewhere()? {
        copies.doubt_the_hold()?;
    }
    copies.check(said).map(|()| Some(lock))
}

/// The folder itself may be one that the user made, and has other uses for, so it is left as it is.
fn furnish(dir: &Path) -> Result<()> {
    ["anchors", "data", "logs", "secrets"].iter().try_for_each(|name| files::private_folder(&dir.join(name)))?;
    let secrets = dir.join(SECRETS_FILE);
    if !secrets.exists() {
        let mut nodes = dir.join("data").read_dir()?.flatten();
        if nodes.any(|folder| folder.path().join("identity").exists()) {
            bail!(
                "{} is missing, and this folder's data is of no use without its `hash_seed`: put a copy back, run `becalm recover-secrets`, or use another --dir",
                secrets.display()
            );
        }
        Secrets::create(&secrets).with_context(|| format!("cannot write {}", secrets.display()))?;
    }
    Ok(())
}

fn without_nodes(program: &str, sizes: &Sizes, before: Option<Cluster>, options: &Options) -> Result<Cluster> {
    let groups = options.groups.or(Some(sizes.groups));
    let clear_text = options.clear_text.then_some(true).or(before.as_ref().map_or(Some(false), |it| it.clear_text));
    let cluster =
        before.unwrap_or(Cluster { name: new_cluster_name(program)?, version: 1, groups, ..Cluster::default() });
    if let Some(asked) = options.groups.filter(|&asked| asked != cluster.groups()) {
        bail!("this folder has the data of {} groups a shard, and not {asked}: use another --dir", cluster.groups());
    }
    let Cluster {
        name, restore, drill, old_nodes, version, groups, memory, https, quiet_seconds, allow_origins, ..
    } = cluster;
    let allow_origins = if options.allow_origins.is_empty() { allow_origins } else { options.allow_origins.clone() };
    // A certificate stays, since forgetting the option must not make a port take clear text from everyone.
    let https = options.https.clone().or(https);
    https.as_ref().map(Https::load).transpose().context("cannot use the `[https]` of this folder's cluster.toml")?;
    let quiet_seconds = options.quiet_seconds.or(quiet_seconds);
    let (memory, serve) = (options.memory.or(memory), options.serve.clone());
    Ok(Cluster {
        name,
        restore,
        drill,
        old_nodes,
        version,
        groups,
        https,
        clear_text,
        allow_origins,
        quiet_seconds,
        memory,
        serve,
        ..Cluster::default()
    })
}

struct Running {
    group: Group,
    launcher: Launcher,
    /// Its `nodes` are those that have been started.
    cluster: Cluster,
    settings: Settings,
    /// The nodes' processes, in the same order.
    nodes: Vec<Process>,
    stubs: Vec<Process>,
    stop: Arc<AtomicBool>,
    /// See [`becalm_agent::Agent::await_change`].
    seen: u64,
}

impl Running {
    fn start_nodes(&mut self) -> Result<()> {
        self.launcher.follow(&self.group, &mut self.cluster.nodes, &mut self.nodes)
    }

    /// Waits a little, starts any new nodes, and reports any deaths. False once a signal has said to stop.
    fn pause(&mut self) -> bool {
        self.launcher.agent.await_change(&mut self.seen, POLL);
        self.start_nodes().unwrap_or_else(|error| eprintln!("{error:#}"));
        let nodes = self.nodes.iter_mut().zip(&self.cluster.nodes);
        let of_nodes = nodes.filter_map(|(process, node)| process.obituary().filter(|_| !node.is_retired));
        for obituary in of_nodes.chain(self.stubs.iter_mut().filter_map(Process::obituary)) {
            eprintln!("{obituary}");
        }
        !self.stop.load(Ordering::Relaxed)
    }

    /// Looks after the nodes until a signal says to stop.
    fn serve(&mut self) {
        let serves = |node: &&Node| node.http.is_some() && !node.is_retired;
        let gateways = |nodes: &[Node]| nodes.iter().filter(serves).count();
        let mut cores = Cores::new(gateways(&self.cluster.nodes));
        let mut seated = gateways(&self.cluster.nodes);
        while self.pause() {
            let nodes = &self.cluster.nodes;
            if std::mem::replace(&mut seated, gateways(nodes)) != seated {
                cores = Cores::new(seated);
            }
            let mut next = 0..;
            let places = Vec::from_iter(nodes.iter().map(|node| serves(&node).then(|| next.next()).flatten()));
            let tenant = |(process, &gateway): (&Process, _)| Some(Tenant { pid: process.pid()?, gateway });
            let tenants: Vec<_> = self.nodes.iter().zip(&places).filter_map(tenant).collect();
            cores.iter_mut().for_each(|cores| cores.rebalance(&tenants));
        }
    }

    /// Calls `is_done` until it says yes. False if a signal came first.
    fn wait(&mut self, dir: &Path, mut is_done: impl FnMut(&Running) -> Result<bool>) -> Result<bool> {
        let mut hint_at = Some(Instant::now() + SLOW_START);
        while !is_done(self)? {
            if !self.pause() {
                return Ok(false);
            }
            self.check_hope()?;
            if hint_at.take_if(|time| *time < Instant::now()).is_some() {
                eprintln!("Still waiting. `becalm status {}` says what for.", dir.display());
            }
        }
        Ok(true)
    }

    /// Does what `becalm init` does. False if a signal came first.
    fn found_shards(&mut self, dir: &Path) -> Result<bool> {
        // Loading the file resolves the path of its secrets.
        let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
        let admin = Admin::new(&cluster, TIMEOUT)?;
        let mut init = Init::new(&admin);
        self.wait(dir, |running| {
            let awaited = init.step()?;
            let has_failed = |(node, process): (&Node, &Process)| node.keeps_data() && process.has_failed();
            let is_whole = !cluster.nodes.iter().zip(&running.nodes).any(has_failed);
            ensure!(awaited.is_none() || is_whole, "the cluster cannot start: its first start needs every replica");
            Ok(awaited.is_none())
        })
    }

    /// Does what `becalm restore finish` does. False if a signal came first.
    fn recover_shards(&mut self, dir: &Path) -> Result<bool> {
        let cluster = Cluster::load(&dir.join(CLUSTER_FILE))?;
        let admin = Admin::new(&cluster, TIMEOUT)?;
        let is_recovered = self.wait(dir, |_| {
            let answers = admin.ask_all();
            shards(&answers).into_iter().try_for_each(|it| admin.recover_restored(it, &answers, RECOVERY_TIMEOUT))?;
            let mut replicas = cluster.nodes.iter().zip(&answers).filter(|(node, _)| node.keeps_data());
            Ok(replicas.all(|(_, answer)| answer.as_ref().is_ok_and(|it| it.ready && it.held.is_some())))
        })?;
        if is_recovered {
            let page = if restored::awaits_recovery(dir)? { "backups.md" } else { "recovery.md, from step 5" };
            restored::note_recovery(dir)?;
            eprintln!("Every shard is held until you run `becalm resume`. Reconcile them by docs/operations/{page}.");
            admin.warning_of_old_cluster()?.inspect(|warning| eprintln!("warning: {warning}"));
        }
        Ok(is_recovered)
    }

    /// Waits for the first gateway or front, and sends it the seeds. False if a signal came first.
    fn get_ready(&mut self, base: &str, seeds: &[Request], dir: &Path) -> Result<bool> {
        for request in [&Request::get("/healthz")].into_iter().chain(seeds) {
            let is_answered = |running: &Running| {
                let Some((status, body)) = request.send(base, &running.settings)? else { return Ok(false) };
                ensure!((200..300).contains(&status), "`{}` was answered with {status}: {body}", request.request);
                Ok(true)
            };
            if !self.wait(dir, is_answered)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A cluster can start without a minority of a role, such as a node with a damaged disk.
    fn check_hope(&self) -> Result<()> {
        let nodes: Vec<_> = self.cluster.nodes.iter().zip(&self.nodes).collect();
        if let Some((node, _)) = nodes.iter().find(|(node, _)| node.http.is_some()).filter(|it| it.1.has_failed()) {
            bail!("the cluster cannot start: `{}` failed, and it is the node that clients are sent to", node.name);
        }
        for role in nodes.chunk_by(|a, b| a.0.role == b.0.role) {
            let ((first, _), failed) = (role[0], role.iter().filter(|(_, process)| process.has_failed()).count());
            ensure!(
                2 * failed < role.len() || !first.keeps_data(),
                "the cluster cannot start: {failed} of its `{}` nodes failed",
                first.role
            );
        }
        Ok(())
    }

    fn announce(&self, name: &str, base: &str, dir: &Path, tries: &[Request]) -> Result<()> {
        let roles = self.cluster.nodes.chunk_by(|a, b| a.role == b.role);
        let kind = |node: &Node| if node.is_front() { " (fronts)" } else { "" };
        let roles: Vec<_> =
            roles.map(|nodes| format!("{} {}{}", nodes.len(), nodes[0].role, kind(&nodes[0]))).collect();
        println!("\n{name} is up at {base}\n");
        println!("  nodes: {}; see {}", roles.join(", "), dir.join(LISTING_FILE).display());
        if let Some(https) = &self.cluster.https {
            println!("  HTTPS: on the same ports, with {}; other machines must use it", https.certificate.display());
        }
        if let origins @ [_, ..] = &self.cluster.allow_origins[..] {
            println!("  web pages: of {}", Vec::from_iter(origins.iter().map(WebOrigin::as_str)).join(", "));
        }
        self.settings.generated().for_each(|name| println!("  {name}: in {}", dir.join(secret_file(name)).display()));
        if let remembered @ [_, ..] = &self.settings.remembered()[..] {
            println!("  as before: {}", remembered.join(", "));
        }
        if self.cluster.drill {
            println!("\n{}", restored::DRILL);
        }
        println!("\nTry:");
        for request in tries {
            println!("  {}", request.as_curl(base, dir)?);
        }
        println!("\nCtrl-C stops it. The data stays in {}.", dir.display());
        Ok(())
    }
}

impl Drop for Running {
    /// The gateways and fronts drain first, while the other replicas and the stubs that their requests need are still there.
    fn drop(&mut self) {
        let deadline = Instant::now() + STOP_TIMEOUT;
        let nodes = self.cluster.nodes.iter().zip(&mut self.nodes);
        let mut gateways: Vec<_> = nodes.filter(|(node, _)| node.http.is_some()).map(|(_, process)| process).collect();
        gateways.iter_mut().for_each(|process| process.terminate());
        gateways.iter_mut().for_each(|process| process.end_by(deadline));
        self.group.terminate();
        self.nodes.iter_mut().chain(&mut self.stubs).for_each(|process| process.end_by(deadline));
    }
}
