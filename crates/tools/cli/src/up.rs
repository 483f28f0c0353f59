//! `becalm up`: builds a program, and runs a whole cluster of it on this machine.

use crate::load::load_sparing;
use crate::{build, https, origins, settings, shape, versions, watch};
use anyhow::{Context, Result, ensure};
use becalm_cluster::Size;
use becalm_launch::restored::served_in_place_of;
use becalm_launch::watch::Stage;
use becalm_launch::{Endpoints, Provenance};
use std::net::{IpAddr, SocketAddr};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    build: build::Args,
    /// Where the first gateway or front listens [default: as before, or the first free port from 127.0.0.1:8080]
    #[arg(long, value_name = "ADDR", value_parser = address)]
    listen: Option<SocketAddr>,
    /// The loopback address on which all else listens [default: as before, or one for each node]
    #[arg(long, value_name = "IP", value_parser = loopback)]
    host: Option<IpAddr>,
    /// The lowest port on which all else listens [default: as before, or about 17000]
    #[arg(long, value_name = "PORT", value_parser = clap::value_parser!(u16).range(1..65_535))]
    first_port: Option<u16>,
    #[command(flatten)]
    https: https::Args,
    #[command(flatten)]
    origins: origins::Args,
    #[command(flatten)]
    settings: settings::Args,
    /// The number of nodes of a role, of roles that are to share them (`ROLE+ROLE`), of `gateway` or of `hub` [default: as before, or to suit the cores]
    #[arg(long, value_name = "ROLE=N", value_parser = count)]
    nodes: Vec<(String, usize)>,
    #[command(flatten)]
    shape: shape::Args,
    /// Each node's memory budget, such as 512MiB
    #[arg(long, value_name = "SIZE")]
    memory: Option<Size>,
    /// How long a call must have been halted before `becalm resolve` takes an answer for it [default: 300]
    #[arg(long, value_name = "SECONDS")]
    quiet_seconds: Option<std::num::NonZeroU32>,
    /// Believe this copy of the folder, since it has all that its cluster has acknowledged
    // This lets a folder move to another machine with no hold. It is off because a backup looks just the same, and would
    // sell again what it lacks. There is no gain to measure. See `journal/bugs/434-up-believes-an-old-copy.md`.
    #[arg(long, conflicts_with = "restored")]
    moved: bool,
    /// Go on from this backup of the folder, and hold every shard until you have reconciled it
    // This lets an old copy serve again. It is off because it forgets all that was acknowledged since the copy. Turn it
    // on only if the original is lost. There is no gain to measure. See `journal/bugs/434-up-believes-an-old-copy.md`.
    #[arg(long)]
    restored: bool,
    #[command(flatten)]
    watch: watch::Args,
}

pub fn run(mut args: Args) -> Result<()> {
    match args.watch.watcher_stage {
        None if args.watch.watch => return watch::run(&args.build),
        None | Some(Stage::FirstStart) => return start(args, None),
        // What the user has accepted of the first text says nothing of later ones.
        Some(_) => args.build.consent = Default::default(),
    }
    if args.watch.watcher_stage == Some(Stage::Restart) {
        return start(args, None);
    }
    let elsewhere = tempfile::tempdir()?;
    if args.watch.watcher_stage == Some(Stage::FreshTrial) {
        args.build.dir = Some(elsewhere.path().into());
    }
    start(args, Some(elsewhere.path()))
}

/// With a folder for a `trial`, it does all that comes before the nodes are started, and leaves its binaries there.
fn start(
    Args {
        build,
        listen,
        host,
        first_port,
        https,
        origins,
        settings,
        nodes,
        shape,
        memory,
        quiet_seconds,
        moved,
        restored,
        watch: _,
    }: Args,
    trial: Option<&std::path::Path>,
) -> Result<()> {
    let loaded = load_sparing(&build.path, |it| has_served(&build.dir(it), &it.source.text))?;
    let loaded = build.numbered(loaded)?;
    // A mistake in the options leaves the folder as it was, unless it may have the versions that they are for.
    if !build.dir(&loaded).join(becalm_launch::CLUSTER_FILE).exists() {
        settings.values(&loaded.program)?;
    }
    let folder = loaded.source.path.with_file_name(".");
    let (placement, shape::Args { groups, fronts, .. }) = (shape.placement(), shape);
    let clear_text = https.clear_text;
    let (dir, https) = (build.dir(&loaded), https.checked()?);
    let serve = served_in_place_of(&dir, &loaded.source.text)?;
    let mut earlier = match serve {
        // An edit that stays unserved needs no consent.
        Some(_) => versions::earlier(&loaded, &[], &build.unknown, &dir, versions::BYGONE)?,
        None => build.earlier(&loaded, becalm_edits::Terms { is_at_once: true, ..build.consent.terms() })?,
    };
    let all = [&loaded].into_iter().chain(&earlier.carried).chain(&earlier.history);
    let sources = settings.sources_among(&Vec::from_iter(all.map(|it| &it.program)))?;
    let settings = settings::read(&sources)?;
    let options = becalm_launch::Options {
        folder,
        dir,
        listen,
        endpoints: Endpoints { host, first_port },
        https,
        clear_text,
        allow_origins: origins.allowed,
        settings,
        sources,
        serve,
        nodes,
        groups,
        fronts,
        placement,
        memory,
        quiet_seconds,
        accepts_expiry: build.consent.terms().accepts_expiry,
        provenance: moved.then_some(Provenance::Moved).or(restored.then_some(Provenance::Restored)),
    };
    earlier.judgement.carries_every_rollback = build.consent.no_old_data;
    earlier.answer_for_old_data(&options.dir, &loaded);
    if !build.consent.no_old_data && trial.is_none() {
        crate::old_warnings::say_before_up(&options.dir);
    }
    let source = |loaded| build.optimise.apply(loaded);
    match trial {
        Some(out) => becalm_launch::trial(source(&loaded), &earlier.to_emit(source), &options, out),
        None => becalm_launch::up(source(&loaded), &earlier.to_emit(source), &options),
    }
}

/// Whether this text is what the cluster in `dir` last ran. The first releases did not record that.
fn has_served(dir: &std::path::Path, text: &str) -> bool {
    let served = std::fs::read_to_string(dir.join(becalm_launch::SERVED_FILE));
    served.map_or_else(|_| dir.join("data").exists(), |served| versions::is_same_text(&served, text))
        || served_in_place_of(dir, text).is_ok_and(|it| it.is_some())
}

pub fn count(text: &str) -> Result<(String, usize)> {
    let (role, count) = text.split_once('=').context("there is no `=`")?;
    Ok((role.to_owned(), count.parse()?))
}

fn loopback(text: &str) -> Result<IpAddr> {
    let host: IpAddr = text.parse()?;
    ensure!(
        host.is_loopback(),
        "the nodes of `up` talk in clear text, so this must be a loopback address. To serve other machines, use --listen"
    );
    Ok(host)
}

fn address(text: &str) -> Result<SocketAddr> {
    Ok(becalm_net::names::resolve(text)?)
}
