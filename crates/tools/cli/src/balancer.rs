//! `becalm balancer`: writes a configuration with which HAProxy routes by key, and keeps it current.

use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use becalm_cluster::Cluster;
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
    /// Where a new configuration takes clients [default: 0.0.0.0:80; [::]:80 if the gateways have only IPv6; 127.0.0.1:8000 if the gateways are on loopback]
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: Option<SocketAddr>,
    /// Have a new configuration serve HTTPS, with this PEM file of your site's certificates and key [default port: 443]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// Have a new configuration serve other machines without TLS
    // This is for a balancer behind another that ends TLS. It is off because whoever is on the path can read clients' tokens.
    // There is no gain to measure. See `journal/clear-text.md`.
    #[arg(long, conflicts_with = "certificate")]
    clear_text: bool,
    /// Keep running. Write the files and run this shell command now, and whenever the cluster or its program changes
    #[arg(long, value_name = "COMMAND")]
    reload: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let mut listen = args.listen;
    let publish = |_: &Cluster, map: &RoutingMap| {
        let shown = args.to.display();
        let old = read_own(&args.to, haproxy::BEGIN, "a configuration that this command wrote")?;
        if let (Some(old), Some(address)) = (&old, listen) {
            ensure!(
                old.contains(&format!("bind {address}")),
                "{shown} exists, so edit its `bind` in place of --listen"
            );
        }
        let address = listen.take().unwrap_or_else(|| default_address(map, args.certificate.is_some()));
        let old = match old {
            Some(old) => {
                let is_ignored = args.certificate.is_some() && !old.contains(" ssl crt ");
                ensure!(!is_ignored, "{shown} exists, so edit its `bind` in place of --certificate");
                old
            }
            None => map.haproxy_starter(binding(&args, address)?),
        };
        let new = map.haproxy(&old).with_context(|| format!("cannot bring {shown} up to date"))?;
        write_privately(&args.to.with_file_name(map.haproxy_map_name()), &map.haproxy_map())?;
        write_privately(&args.to, &new)?;
        RoutingMap::haproxy_warnings(&new).iter().for_each(|warning| eprintln!("warning: in {shown}, {warning}"));
        map.check_tls(&new).with_context(|| format!("{shown} is written, but must be edited"))?;
        let Some(reload) = &args.reload else { return Ok(format!("Wrote {shown}")) };
        let status = Command::new("sh").args(["-c", reload]).stdin(Stdio::null()).status().context("cannot run sh")?;
        ensure!(status.success(), "{shown} is written, but the command of --reload ended with {status}");
        Ok(format!("Wrote and reloaded {shown}"))
    };
    Follower::new(&args.source).run(args.reload.is_some(), publish, drop)
}

/// What follows `bind` in a new configuration.
fn binding(args: &Args, address: SocketAddr) -> Result<String> {
    if let Some(file) = &args.certificate {
        let path = std::path::absolute(file)?.display().to_string();
        ensure!(file.is_file(), "there is no file {path}");
        ensure!(!path.contains(['\'', '\n']), "HAProxy cannot be given the path {path:?}");
        return Ok(format!("{address} ssl crt '{path}' {}", haproxy::ONLY_HTTP1));
    }
    let cluster = args.source.cluster.load()?;
    // Gateways serve in the clear just so that a balancer can end TLS, so that consent is not the balancer's.
    let cluster = Cluster { clear_text: cluster.clear_text.and(Some(false)), ..cluster };
    if !args.clear_text && cluster.lacks_consent_to_clear_text(address) {
        let words = "at this address HAProxy serves other machines in the clear, where whoever is on the path can read \
                     clients' tokens. Give --certificate, or --clear-text if you trust that path";
        ensure!(cluster.clear_text.is_none(), words);
        eprintln!("warning: {words}");
    }
    Ok(address.to_string())
}

/// A service that only its own machine can reach must not become public unasked.
fn default_address(map: &RoutingMap, has_tls: bool) -> SocketAddr {
    let is_private = map.gateways.iter().all(|gateway| {
        gateway
            .address
            .parse()
            .map_or(gateway.address.starts_with("localhost:"), |it: SocketAddr| it.ip().is_loopback())
    });
    let has_ipv6 = map.gateways.iter().any(|it| it.last_resolved.map_or(it.admin.starts_with('['), |ip| ip.is_ipv6()));
    let everywhere: IpAddr = if has_ipv6 { [0u16; 8].into() } else { [0u8; 4].into() };
    if is_private { ([127, 0, 0, 1], 8000).into() } else { (everywhere, if has_tls { 443 } else { 80 }).into() }
}
