//! The `becalm` command. Each subcommand is a module with its `Args` and a `run`.

// Unlike the standard ones, these macros do not panic when a write fails.
#[macro_use(eprintln, println)]
extern crate becalm_net;

mod acknowledge_rollback;
mod acting;
mod agent;
mod backup;
mod backups;
mod balancer;
mod build;
mod cancel;
mod certs;
mod check;
mod cluster;
mod deploy;
mod deployed;
mod explain;
mod export;
mod fmt;
mod force_recover;
mod fuzz;
mod https;
mod init;
mod load;
mod metrics;
mod new;
mod old_tags;
mod old_warnings;
mod optimise;
mod origins;
mod prepare;
mod reconcile;
mod recover_secrets;
mod resolve;
mod restore;
mod resume;
mod rollback;
mod rollout;
mod routes;
mod run;
mod scale;
mod send;
mod served_errors;
mod settings;
mod shape;
mod shared_secrets;
mod show;
mod signatures;
mod sim;
mod start;
mod status;
mod stop;
mod terminal;
mod test;
mod trust_disk;
mod up;
mod upgrade;
mod versions;
mod watch;
mod workflows;

use becalm_net::{os, output};
use clap::Parser;
use std::process::ExitCode;
use std::time::Duration;

/// One program in, one program for each machine role out.
#[derive(Parser)]
#[command(name = "becalm", version = version())]
enum Command {
    /// Start a program in a new folder
    New(new::Args),
    /// Find the errors in a program
    Check(check::Args),
    /// Run a program's tests, each in many orders and with repeated requests
    Test(test::Args),
    /// Show each stream's type, each network edge, each point of coordination, and each request's hops and syncs
    Explain(explain::Args),
    /// Serve a program from one process, with the reference interpreter
    Run(run::Args),
    /// Compile a program to one binary for each role
    Build(build::Command),
    /// Build a program, and run a cluster of it on this machine
    Up(up::Args),
    /// Run a program's nodes in a simulated, faulty world, and compare them with the reference interpreter
    Sim(sim::Args),
    /// Test the compiler: put random programs through the simulator
    Fuzz(fuzz::Args),
    /// Write a cluster file, which places a program's nodes on your machines
    Cluster(cluster::Args),
    /// Make the certificates that a cluster lacks
    Certs(certs::Args),
    /// Write systemd units, Kubernetes manifests and a Containerfile, or jobs for Prometheus
    Deploy(deploy::Args),
    /// Make blank data folders and anchors, on a new machine or a replaced disk
    Prepare(prepare::Args),
    /// Start the nodes that a cluster file places on this machine
    Start(start::Args),
    /// Found the shards of a new cluster, once its nodes are started
    Init(init::Args),
    /// Stop the nodes that `start` started
    Stop(stop::Args),
    /// Keep this machine's nodes running, and take part in scaling and in replacing dead machines
    Agent(agent::Args),
    /// Add or remove machines, or split or merge shards, while a cluster serves
    Scale(scale::Args),
    /// Write a configuration with which HAProxy sends each request to the machines that hold its key, and keep it current
    Balancer(balancer::Args),
    /// Write the map by which a client of your own can send each request to the machines that hold its key
    Routes(routes::Args),
    /// Roll an edited program out to a running cluster
    Upgrade(upgrade::Args),
    /// Go back to the version from before the last upgrade
    Rollback(rollback::Args),
    /// Show how a cluster is: nodes, leaders, lagging replicas, hot keys, and whatever needs an operator
    Status(status::Args),
    /// Print one node's metrics
    Metrics(metrics::Args),
    /// List the requests that are past their `once` and have no answer yet
    Workflows(workflows::Args),
    /// End workflows that are waiting. One that has changed something must be abandoned
    Cancel(cancel::Args),
    /// Say what a stuck call to an external service came to
    Resolve(resolve::Args),
    /// Copy one consistent cut of a running cluster to a folder or to S3
    Backup(backup::Args),
    /// List the backups in a place, verify one, or drop old ones
    Backups(backups::Args),
    /// Make a new cluster from a backup
    Restore(restore::Args),
    /// Print all that is stored under one key: each state's value, the answers, and the workflows in flight
    Show(show::Args),
    /// Import a file: make a request of each row of CSV, or each line of JSON
    Send(send::Args),
    /// Write every key of a state, with its value, as JSON lines
    Export(export::Args),
    /// List the keys in which release 0.3.0 or 0.4.0 stored a `?` field after an enum
    OldTags(old_tags::Args),
    /// Make a shard go on from one replica, after the others have lost their disks
    ForceRecover(force_recover::Args),
    /// Tell a cluster of the payments and sales that a forced recovery may have forgotten
    Reconcile(reconcile::Args),
    /// End the hold that follows a forced recovery, once you have reconciled
    Resume(resume::Args),
    /// Write a lost file of secrets again, from two replicas' data folders
    RecoverSecrets(recover_secrets::Args),
    /// Say that replicas' disks did not go back, when they have booted and a peer is away
    TrustDisk(trust_disk::Args),
    /// End a replica's report that it has served with data that was rolled back
    AcknowledgeRollback(acknowledge_rollback::Args),
    /// Lay programs out in the standard way
    Fmt(fmt::Args),
    /// Serve an editor, on standard input and output
    Lsp,
}

fn main() -> ExitCode {
    let command = Command::parse();
    let serves = matches!(
        command,
        Command::Up(_) | Command::Run(_) | Command::Agent(_) | Command::Balancer(_) | Command::Routes(_)
    );
    let holds_a_cluster_up =
        matches!(command, Command::Upgrade(_) | Command::Rollback(_) | Command::Scale(_) | Command::Backup(_));
    if serves || std::process::id() == 1 {
        os::end_on_signals();
    }
    let report = |lines| eprintln!("warning: {lines} lines were dropped, because they could not be written");
    let queued = if serves || holds_a_cluster_up { output::never_wait(report) } else { Ok(()) };
    let result = queued.map_err(Into::into).and_then(|()| run(command)).and_then(|()| {
        anyhow::ensure!(!output::has_failed(), "the command is done, but it could not write to standard output");
        Ok(())
    });
    if let Err(error) = &result {
        eprintln!("error: {}", terminal::printable(&format!("{error:#}")));
    }
    output::flush(if serves { output::EXIT_LIMIT } else { Duration::MAX });
    ExitCode::from(u8::from(result.is_err()))
}

fn run(command: Command) -> anyhow::Result<()> {
    match command {
        Command::New(args) => new::run(args),
        Command::Check(args) => check::run(args),
        Command::Test(args) => test::run(args),
        Command::Explain(args) => explain::run(args),
        Command::Run(args) => run::run(args),
        Command::Build(args) => build::run(args),
        Command::Up(args) => up::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Fuzz(args) => fuzz::run(args),
        Command::Cluster(args) => cluster::run(args),
        Command::Certs(args) => certs::run(args),
        Command::Deploy(args) => deploy::run(args),
        Command::Prepare(args) => prepare::run(args),
        Command::Start(args) => start::run(args),
        Command::Init(args) => init::run(args),
        Command::Stop(args) => stop::run(args),
        Command::Agent(args) => agent::run(args),
        Command::Scale(args) => scale::run(args),
        Command::Balancer(args) => balancer::run(args),
        Command::Routes(args) => routes::run(args),
        Command::Upgrade(args) => upgrade::run(args),
        Command::Rollback(args) => rollback::run(args),
        Command::Status(args) => status::run(args),
        Command::Metrics(args) => metrics::run(args),
        Command::Workflows(args) => workflows::run(args),
        Command::Cancel(args) => cancel::run(args),
        Command::Resolve(args) => resolve::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Backups(args) => backups::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Show(args) => show::run(args),
        Command::Send(args) => send::run(args),
        Command::Export(args) => export::run(args),
        Command::OldTags(args) => old_tags::run(args),
        Command::ForceRecover(args) => force_recover::run(args),
        Command::Reconcile(args) => reconcile::run(args),
        Command::Resume(args) => resume::run(args),
        Command::RecoverSecrets(args) => recover_secrets::run(args),
        Command::TrustDisk(args) => trust_disk::run(args),
        Command::AcknowledgeRollback(args) => acknowledge_rollback::run(args),
        Command::Fmt(args) => fmt::run(args),
        Command::Lsp => becalm_lsp::serve(),
    }
}

#[test]
fn the_subcommands_are_well_formed() {
    <Command as clap::CommandFactory>::command().debug_assert();
}

/// What `--version` prints: the release, with its disk format and its wire format.
fn version() -> &'static str {
    becalm_operate::Release::this().to_string().leak()
}
