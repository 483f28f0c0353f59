//! What `up` decides and checks before it builds anything. A trial of an edit runs the same checks, beside the running cluster.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::guards::Consents;
use becalm_cluster::{Cluster, Https, Map, SettingValue};
use becalm_emit::Source;

use crate::demo::Demo;
use crate::layout::{Addresses, Endpoints, Sizes};
use crate::nodes::CLUSTER_FILE;
use crate::past::{Past, Providers};
use crate::settings::{Settings, new_cluster_name};
use crate::stub::Placed;
use crate::up::{Options, SEEDED_FILE};
use crate::usable::{Values, usable};
use crate::{Earlier, restored, terms};

/// What a cluster's folder has, with what the command line changes of that.
pub struct Folder {
    dir: PathBuf,
    /// It has no nodes yet.
    pub cluster: Cluster,
    pub map: Option<Arc<Map>>,
    pub sizes: Sizes,
    pub is_new: bool,
    pub past: Past,
    pub listen: Option<SocketAddr>,
    pub endpoints: Endpoints,
}

/// How a program is to be served from a folder.
pub struct Plan<'a> {
    pub settings: Settings,
    pub stubs: Vec<Placed<'a>>,
    pub providers: Providers,
    pub served: Source<'a>,
    /// See [`becalm_cluster::guards::BuildTerms::consent`].
    pub consent: Option<String>,
}

/// Checks a program as `up` would, and builds it into `out`, so that the cache has its binaries. It stops and replaces nothing.
pub fn trial(source: Source, earlier: &Earlier, options: &Options, out: &Path) -> Result<()> {
    let demo = Demo::load(&options.folder)?;
    let folder = Folder::read(source, earlier, &demo, options)?;
    let mut addresses = Addresses::of(&folder.own_name(), folder.endpoints);
    let Plan { consent, .. } = Plan::new(source, &earlier.carried, &demo, options, &folder, &mut addresses)?;
    addresses.release();
    eprintln!("Building the edit");
    crate::build(source, earlier, consent, |binary| folder.sizes.runs(binary, source.program), out).map(drop)
}

impl Folder {
    pub fn read(source: Source, earlier: &Earlier, demo: &Demo, options: &Options) -> Result<Folder> {
        let dir = std::path::absolute(&options.dir)?;
        let mut before = dir.join(CLUSTER_FILE).exists().then(|| Cluster::load(&dir.join(CLUSTER_FILE))).transpose()?;
        before.iter_mut().for_each(|cluster| cluster.nodes.retain(|node| !node.is_retired));
        let map = before.as_ref().and_then(|cluster| cluster.map.clone());
        let sizes = Sizes::choose(source, options, before.as_ref())?;
        let past = Past::recall(&dir, before.as_ref(), source, earlier, demo, options)?;
        let cluster = without_nodes(source.name, &sizes, before, options)?;
        let (listen, endpoints) = (options.listen.or(past.listen()), options.endpoints.or(past.endpoints()));
        Ok(Folder { is_new: !dir.join(SEEDED_FILE).try_exists()?, dir, cluster, map, sizes, past, listen, endpoints })
    }

    /// The cluster's name on this machine. A restore leaves the old cluster its addresses, so that it is found there if it starts again.
    pub fn own_name(&self) -> String {
        self.cluster.restore.iter().fold(self.cluster.name.clone(), |name, id| format!("{name}.{id}"))
    }
}

impl<'a> Plan<'a> {
    pub fn new(
        source: Source<'a>,
        carried: &[Source<'a>],
        demo: &'a Demo,
        options: &Options,
        Folder { dir, cluster, past, listen, is_new, .. }: &Folder,
        addresses: &mut Addresses,
    ) -> Result<Plan<'a>> {
        let program = source.program;
        check_clear_text(cluster, *listen)?;
        demo.seeds.iter().filter(|_| *is_new).try_for_each(|seed| seed.check(program))?;
        let is_own = |(name, _): &(String, String)| program.settings.iter().any(|it| it.name == *name);
        let (own, of_earlier): (Values, Values) = options.settings.clone().into_iter().partition(is_own);
        carried.iter().try_for_each(|it| usable(it.program, &of_earlier).map(drop))?;
        let private = options.sources.iter().filter(|it| restored::is_elsewhere(it.1)).map(|it| it.0.clone()).collect();
        let mut settings = Settings::new(program, &own, &private, past);
        let stubs = demo.stubs.iter().filter_map(|it| Placed::of(it, &mut settings, addresses).transpose());
        let stubs = stubs.collect::<Result<Vec<_>>>()?;
        let providers = past.providers_with(program, stubs.iter().map(|placed| placed.stub))?;
        settings.complete(program, demo, dir)?;
        // A cluster that has served must start, since it may never make such a call.
        match settings.check_proxies(program) {
            Err(error) if !is_new => eprintln!("warning: {error}"),
            checked => checked?,
        }
        settings.bind_secrets(program, &past.used, &providers.stand_ins)?;
        let served = [&source].into_iter().chain(carried).find(|it| options.serves(**it));
        let served = *served.context("the build lacks the version that `serve` names")?;
        let consent = keep_promises(served, &settings, dir, options)?;
        if !is_new && options.serve.is_none() {
            crate::old_data::allow_start(source, carried, dir)?;
        }
        Ok(Plan { settings, stubs, providers, served, consent })
    }
}

impl Options {
    /// Whether this version may be the served one. Of several, the newest is.
    pub(crate) fn serves(&self, version: Source) -> bool {
        self.serve.as_ref().is_none_or(|serve| *serve == format!("{:016x}", becalm_emit::version(version)))
    }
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

fn check_clear_text(cluster: &Cluster, listen: Option<SocketAddr>) -> Result<()> {
    if cluster.warning_of_clear_text(listen).is_some() {
        let words = "this --listen serves other machines in the clear, where whoever is on the path can read clients' tokens. \
                     Give --https-certificate and --https-key, or --clear-text if you trust that path";
        ensure!(cluster.clear_text.is_none(), words);
        eprintln!("warning: {words}");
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
