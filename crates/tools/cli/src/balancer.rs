//! `becalm balancer`: writes a configuration with which HAProxy routes by key, and keeps it current.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use becalm_operate::routing::{RoutingMap, haproxy};

use crate::routes::{Follower, Source, read_own, write_privately};

#[derive(clap::Args)]
#[command(after_help = "The configuration holds the cluster's secret `hash_seed`. See docs/operations/balancer.md.")]
pub struct Args {
    #[command(flatten)]
    source: Source,
    /// The configuration. If it exists, only its marked lines are written again. A map is written beside it
    #[arg(long, value_name = "FILE", default_value = "haproxy.cfg")]
    to: PathBuf,
    /// Where a new configuration takes clients [default: 0.0.0.0:80, or 127.0.0.1:8000 if the gateways are on loopback]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<SocketAddr>,
    /// Keep running. Write the files and run this shell command now, and whenever the cluster or its program changes
    #[arg(long, value_name = "COMMAND")]
    reload: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let mut listen = args.listen;
    Follower::new(&args.source).run(args.reload.is_some(), |map| {
        let shown = args.to.display();
        let old = read_own(&args.to, haproxy::BEGIN, "a configuration that this command wrote")?;
        if let (Some(old), Some(address)) = (&old, listen) {
            ensure!(
                old.contains(&format!("bind {address}")),
                "{shown} exists, so edit its `bind` in place of --listen"
            );
        }
        let address = listen.take().unwrap_or_else(|| default_address(map));
        let old = old.unwrap_or_else(|| map.haproxy_starter(address));
        let new = map.haproxy(&old).with_context(|| format!("cannot bring {shown} up to date"))?;
        write_privately(&args.to.with_file_name(map.haproxy_map_name()), &map.haproxy_map())?;
        write_privately(&args.to, &new)?;
        map.check_tls(&new).with_context(|| format!("{shown} is written, but must be edited"))?;
        let Some(reload) = &args.reload else { return Ok(format!("Wrote {shown}")) };
        let status = Command::new("sh").args(["-c", reload]).stdin(Stdio::null()).status().context("cannot run sh")?;
        ensure!(status.success(), "{shown} is written, but the command of --reload ended with {status}");
        Ok(format!("Wrote and reloaded {shown}"))
    })
}

/// A service that only its own machine can reach must not become public unasked.
fn default_address(map: &RoutingMap) -> SocketAddr {
    let is_private = map.gateways.iter().all(|gateway| {
        gateway
            .address
            .parse()
            .map_or(gateway.address.starts_with("localhost:"), |it: SocketAddr| it.ip().is_loopback())
    });
    if is_private { ([127, 0, 0, 1], 8000).into() } else { ([0; 4], 80).into() }
}
