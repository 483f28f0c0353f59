//! `becalm status`: asks every node how it is. It fails unless the cluster is healthy, or with `--ready`, ready.

use crate::cluster::Existing;
use crate::load::Loaded;
use crate::rollout::Running;
use crate::terminal::printable;
use anyhow::{Result, ensure};
use becalm_cluster::Cluster;
use becalm_operate::admin::{Admin, Answer};
use becalm_operate::status::{Baseline, Report, await_roll_call};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

const BETWEEN_TRIES: Duration = Duration::from_millis(250);
/// After this long a roll call begins again, so that its first answers do not grow stale.
const LONGEST_ROLL_CALL: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// Print everything, with each node's counters
    #[arg(long)]
    json: bool,
    /// Count traffic and CPU over this long, and not since each node's start
    #[arg(long, value_name = "SECONDS")]
    over: Option<u32>,
    /// First wait up to this long for the cluster to be healthy
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    wait: u32,
    /// Ask only that it be safe to stop the next node of a rolling restart: every node is up, caught up and can reach
    /// every replica, and every leader is elected. Stuck calls and the like are shown, but do not count
    // This lets a rolling restart go on past trouble that no restart cures. It is off because that trouble still needs
    // an operator. Turn it on in the scripts that restart nodes. There is no gain to measure. See
    // `journal/failover.md`.
    #[arg(long)]
    ready: bool,
    /// With --ready, pass although replicas lack a version that is served, as in the restart that gives it to them
    // This lets the restart that gives replicas a missing version go on. It is off because it would hide that state
    // from any other restart. Turn it on only when `status` advises it. There is no gain to measure. See
    // `journal/bugs/211-status-passes-without-a-version.md`.
    #[arg(long, requires = "ready")]
    despite_versions: bool,
    /// With --ready, pass although a bare secret has changed without its address, as in the restart that corrects it
    // This lets the restart that corrects such a secret go on. It is off because the restart that spreads it would go on
    // too. Turn it on only when `status` advises it. There is no gain to measure. See
    // `journal/bugs/413-overwritten-key-stops-all-calls.md`.
    #[arg(long, requires = "ready")]
    despite_secrets: bool,
    /// Pass although the program that is served has errors which an earlier release overlooked
    // This keeps `status` useful until an edit mends them. It is off because such a program can give wrong answers. Turn it
    // on once you have read the errors. There is no gain to measure. See `journal/judging-old-edits.md`.
    #[arg(long)]
    despite_errors: bool,
    /// Pass although a rule or a request misses a `?` field that release 0.3.0 or 0.4.0 stored after an enum
    // This keeps `status` useful while such keys exist. It is off because what is derived from them is wrong. Turn it on once
    // you have checked the keys that `becalm old-tags` lists. There is no gain to measure. See `journal/old-data.md`.
    #[arg(long)]
    despite_old_tags: bool,
    /// Pass although two webhooks have a secret in common, as two topics of one Shopify app must
    // This keeps `status` useful for a sender that has one secret. It is off because a delivery for one route then passes at
    // the other. Turn it on once each route tests the body. There is no gain to measure. See
    // `journal/bugs/2701-one-secret-opens-two-webhooks.md`.
    #[arg(long)]
    despite_shared_secrets: bool,
    /// A node that takes longer to answer is down
    #[arg(long, value_name = "SECONDS", default_value_t = 5)]
    timeout: u32,
    /// The program, to show keys as values [default: the one in CLUSTER, if that is a folder]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    crate::https::warn_of_clear_text(&cluster);
    let deadline = Instant::now() + Duration::from_secs(args.wait.into());
    let mut cluster = Some(cluster);
    while let Some(present) = cluster {
        cluster = report_on(&args, present, deadline)?;
    }
    Ok(())
}

/// The cluster under a later map, if it has one. A change may have retired the nodes that a wait began with, even all of them.
fn under_a_later_map(args: &Args, admin: &Admin, answers: &[Answer]) -> Option<Cluster> {
    let version = |cluster: &Cluster| cluster.map.as_ref().map_or(cluster.version, |map| map.version);
    let answering = admin.cluster.nodes.iter().zip(answers).filter(|it| it.1.is_ok()).map(|it| it.0);
    let later = match crate::cluster::with_the_map_of(answering, admin, admin.cluster) {
        Ok(later) if answers.iter().any(Result::is_ok) => later,
        _ => args.cluster.load().ok(),
    };
    later.filter(|later| version(later) > version(admin.cluster))
}

/// Reports on the cluster, unless it turns out to have a later map. It then gives the cluster under that.
fn report_on(args: &Args, cluster: Cluster, deadline: Instant) -> Result<Option<Cluster>> {
    let program = args.cluster.program(args.program.as_deref())?;
    let seconds = |count: u32| Duration::from_secs(count.into());
    let admin = Admin::new(&cluster, seconds(args.timeout))?;
    let passes = |report: &Report| if args.ready { report.ready } else { report.healthy };
    let report_of = |answers: &[Answer], baseline: Option<&Baseline>, was_roll_called| {
        let report = Report::new(&cluster, answers, baseline, program.as_ref());
        let report = if args.despite_versions { report.despite_versions() } else { report };
        let report = if args.despite_secrets { report.despite_secrets() } else { report };
        if was_roll_called { report.with_roll_call(answers) } else { report }
    };
    let (asked, mut answers, was_roll_called) = loop {
        let (mut asked, mut answers) = (Instant::now(), admin.ask_all());
        let was_roll_called = args.ready && report_of(&answers, None, false).ready;
        if was_roll_called {
            let patience = deadline.saturating_duration_since(asked).min(LONGEST_ROLL_CALL).max(seconds(args.timeout));
            (answers, asked) = (await_roll_call(&admin, patience), Instant::now());
        }
        let report = report_of(&answers, None, was_roll_called);
        if passes(&report) || args.ready && report.is_stopped_by_a_secret() || Instant::now() >= deadline {
            break (asked, answers, was_roll_called);
        }
        sleep(BETWEEN_TRIES);
        if let Some(later) = under_a_later_map(args, &admin, &answers) {
            return Ok(Some(later));
        }
    };
    // A cluster file alone lacks the machines that a change has added, so it cannot show that all is well.
    if cluster.map.is_none()
        && passes(&report_of(&answers, None, was_roll_called))
        && let Some(later) = crate::cluster::with_the_map_of(cluster.nodes.iter(), &admin, &cluster)?
    {
        return Ok(Some(later));
    }
    let baseline = args.over.map(|over| {
        sleep(seconds(over).saturating_sub(asked.elapsed()));
        Baseline {
            seconds_ago: asked.elapsed().as_secs_f64(),
            answers: std::mem::replace(&mut answers, admin.ask_all()),
        }
    });

    let mut report = report_of(&answers, baseline.as_ref(), was_roll_called);
    if !args.ready
        && let Some(problem) = admin.problem_of_old_cluster()
    {
        report.problems.push(problem);
        report.healthy = false;
    }
    // Only nodes that are well are asked for their program, so that none is waited for twice.
    if report.healthy && !args.ready {
        let running = Running::even_while_moving(&admin)?;
        let served: BTreeMap<u64, Loaded> =
            running.served().into_iter().map(|it| Ok((it, running.load(it)?))).collect::<Result<_>>()?;
        let programs = served.values().map(|it| &it.program).filter(|_| !args.despite_old_tags);
        report.warnings = crate::old_warnings::under(&running.guards(), programs);
        crate::old_warnings::say(&report.warnings);
        let errors = crate::served_errors::problem(&running, &served).filter(|_| !args.despite_errors);
        let tags = (!args.despite_old_tags).then(|| crate::old_tags::problem(&args.cluster, &running, &served));
        let found = Vec::from_iter(errors.into_iter().chain(tags.transpose()?.flatten()));
        report.healthy = found.is_empty();
        report.problems.extend(found);
    }
    if !args.ready
        && !args.despite_shared_secrets
        && let Some(problem) = crate::shared_secrets::problem(&cluster, &answers)
    {
        report.problems.push(problem);
        report.healthy = false;
    }
    let text = if args.json { serde_json::to_string(&report)? + "\n" } else { report.to_string() };
    std::io::stdout().write_all(printable(&text).as_bytes())?;
    ensure!(passes(&report), "the cluster is not {}", if args.ready { "ready" } else { "healthy" });
    if args.ready && !args.json {
        let unless = if args.despite_versions { ", but for requests that need a missing version" } else { "" };
        println!("\nIt is safe to stop one replica of each shard{unless}.");
    }
    Ok(None)
}
