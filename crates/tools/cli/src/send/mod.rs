//! `becalm send`: makes a request of each row of a file.
//!
//! It remembers nothing from one run to the next. A repeat of any request is harmless, so a second run just sends all
//! again, and that stays right after a restore too. One thread reads and checks the rows, and a few others send them.

mod backfill;
mod columns;
mod delivery;
mod dependence;
#[cfg(test)]
mod flow_tests;
mod forecast;
mod lines;
mod objects;
mod order;
mod refusals;
mod repeats;
mod report;
mod rows;
mod table;
#[cfg(test)]
mod tests;
mod window;

use std::io::Read;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, SettingValue};
use becalm_ir::{Program, Request};
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::cluster::Existing;
use crate::load::load_leniently;
use crate::rollout::Running;
use delivery::{Credential, Destination};
use report::Report;
use rows::Rows;

#[derive(clap::Args)]
#[command(after_help = "If it is cut short, run it again: no row counts twice. See docs/operations/send.md.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The request, as the program names it
    request: String,
    /// CSV whose first line names the columns, or one JSON object on each line; - for standard input
    file: PathBuf,
    #[command(flatten)]
    columns: columns::Args,
    #[command(flatten)]
    backfill: backfill::Args,
    /// Check every row, and send none. CLUSTER may then be a .calm file
    #[arg(long)]
    dry_run: bool,
    /// Write the rejected rows here, as JSON lines that can be corrected and sent
    #[arg(long, value_name = "FILE")]
    rejects: Option<PathBuf>,
    /// Pass over the rows before this line, and add to the file of rejects
    #[arg(long, value_name = "LINE", default_value_t = 1)]
    from_line: u64,
    /// Send to this address, such as that of `becalm run` or a balancer. CLUSTER is then the program
    #[arg(long, value_name = "URL")]
    url: Option<hyper::Uri>,
    /// A file with the request's bearer token, or with the secret that signs a webhook [default: the cluster's own setting]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The file's encoding, such as windows-1252 [default: UTF-8, or UTF-16 with a byte order mark]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<&'static encoding_rs::Encoding>,
    /// The most requests in flight [default: 2048, or 64 with --url]
    #[arg(long, value_name = "N")]
    at_once: Option<NonZeroUsize>,
    /// Give up when no row has been answered for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    wait: u32,
}

pub fn run(args: Args) -> Result<()> {
    let is_a_program = args.cluster.given.extension().is_some_and(|it| it == "calm");
    let (program, cluster) = if args.url.is_some() || args.dry_run && is_a_program {
        (load_leniently(&args.cluster.given)?.program, None)
    } else {
        let cluster = args.cluster.load()?;
        (served_program(&cluster)?, Some(cluster))
    };
    // The thread that reads may be waiting for its input when the command ends, so it is never joined.
    let program = &*Box::leak(Box::new(program));
    let request = program.requests.iter().find(|it| it.name == args.request).with_context(|| {
        let names = Vec::from_iter(program.requests.iter().map(|it| format!("`{}`", it.name)));
        format!("the program has no request `{}`. It has: {}", args.request, names.join(", "))
    })?;
    let destination = (!args.dry_run).then(|| args.destination(program, request, cluster.as_ref())).transpose()?;

    cluster.iter().try_for_each(|cluster| args.backfill.check_workflows(program, cluster))?;
    let cannot_read = || format!("cannot read {}", args.file.display());
    let (input, size) = open(&args.file).with_context(cannot_read)?;
    let lines = lines::Lines::new(input, args.encoding).with_context(cannot_read)?;
    let (read, are_rejects) = (lines.bytes_read(), lines.are_rejects);
    let mut rows = Rows::new(program, request, lines, &args.columns, &args.backfill).context("nothing was sent")?;
    match are_rejects && args.from_line > 1 {
        true => eprintln!("note: this is a file of rejects, so all of it is sent, despite --from-line"),
        false => rows.from_line = args.from_line,
    }
    let mut report = Report::new(&args, (read, size))?;
    if let Some(path) = args.rejects.as_ref().filter(|_| rows.from_line > 1) {
        rows.rejected_lines =
            report::rejected_lines(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    let outcome = match destination {
        Some(destination) => destination.deliver(rows, &mut report),
        None => rows.try_for_each(|row| report.checked(row?)),
    };
    report.finish(outcome)
}

impl Args {
    fn destination(&self, program: &Program, request: &Request, cluster: Option<&Cluster>) -> Result<Destination> {
        let bases = match (cluster, &self.url) {
            (Some(cluster), _) => gateways(cluster)?,
            (_, url) => {
                let url = url.as_ref().filter(|it| matches!(it.scheme_str(), Some("http" | "https")));
                vec![url.context("--url must begin with http:// or https://")?.to_string().trim_end_matches('/').into()]
            }
        };
        let setting = request.bearer.and_then(|id| cluster?.settings.get(&program.settings[id].name)).cloned();
        let source = self.token_file.clone().map(|file| SettingValue::File { file }).or(setting);
        Ok(Destination {
            bases,
            speaks_http2: cluster.is_some(),
            method: request.method.name().parse()?,
            credential: credential(request, source)?,
            refusals: refusals::Refusals::of(program, request),
            at_once: self.at_once.map_or(if cluster.is_some() { 2048 } else { 64 }, NonZeroUsize::get),
            patience: Duration::from_secs(self.wait.into()),
        })
    }
}

fn credential(request: &Request, source: Option<SettingValue>) -> Result<Option<Credential>> {
    let unusable = |problem| anyhow::anyhow!("the token {problem}. Give --token-file");
    Ok(match (source, request.signature) {
        (None, Some(_)) => bail!("`{}` needs the secret that signs it: give --token-file", request.name),
        (None, None) if request.bearer.is_some() || request.token.is_some() => {
            bail!("`{}` needs a bearer token: give --token-file", request.name)
        }
        (None, None) => None,
        (Some(source), Some(scheme)) => {
            let secrets = source.read().map_err(unusable)?;
            becalm_token::Scheme::check_secrets(&secrets).map_err(unusable)?;
            Some(Credential::Signature { scheme, secrets })
        }
        (Some(source), None) => {
            let token = source.read().and_then(|text| becalm_cluster::token(&text)).map_err(unusable)?;
            Some(Credential::Authorization(format!("Bearer {token}").try_into()?))
        }
    })
}

fn served_program(cluster: &Cluster) -> Result<Program> {
    let admin = Admin::new(cluster, TIMEOUT)?;
    let running = Running::even_while_moving(&admin)?;
    let [version] = Vec::from_iter(running.served())[..] else {
        bail!("the nodes serve different versions of the program: finish the upgrade or the rollback first")
    };
    Ok(running.load(version)?.program)
}

fn gateways(cluster: &Cluster) -> Result<Vec<String>> {
    let nodes = || cluster.http_nodes().map(|(_, node)| node);
    ensure!(
        cluster.https.is_none() || nodes().all(|node| cluster.machine_of(node).is_loopback()),
        "the gateways take only HTTPS, under your site's name: give the program in place of the cluster, with --url"
    );
    Ok(nodes().filter_map(|node| Some(format!("http://{}", cluster.http_endpoint(node)?))).collect())
}

/// The input, and its size if that is known.
fn open(path: &Path) -> Result<(Box<dyn Read + Send>, u64)> {
    if path == "-" {
        return Ok((Box::new(std::io::stdin()), 0));
    }
    let file = std::fs::File::open(path)?;
    let size = file.metadata()?.len();
    Ok((Box::new(file), size))
}

fn encoding(name: &str) -> Result<&'static encoding_rs::Encoding> {
    encoding_rs::Encoding::for_label_no_replacement(name.as_bytes()).context("there is no such encoding")
}
