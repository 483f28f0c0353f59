//! `becalm workflows`: lists the requests that are past their `once` and have no answer yet.

use crate::cluster::Existing;
use crate::terminal::printable;
use anyhow::{Result, ensure};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::reconcile::held_shards;
use becalm_operate::status::describe_lacked_key;
use becalm_operate::{effects, key};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;

/// The table's columns, which both people and `awk` read. Only `key` and `in_words` can have spaces.
const COLUMNS: [&str; 11] = [
    "node",
    "workflow",
    "waits_for",
    "holds",
    "calls",
    "may_be_cancelled",
    "stuck_call",
    "identity",
    "key",
    "effects_digest",
    "in_words",
];

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// Print everything, as one object a line
    #[arg(long)]
    json: bool,
    /// The program, to show keys and identities as values [default: the one in CLUSTER, if that is a folder; or else, without --json, the nodes' newest]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let (cluster, program) = (args.cluster.load()?, args.cluster.program(args.program.as_deref())?);
    let (admin, mut out) = (Admin::new(&cluster, TIMEOUT)?, std::io::stdout().lock());
    let listing = admin.listing()?;
    // Scripts read the hex of `--json`.
    let needs_one = !args.json && !listing.workflows.is_empty();
    let program = program.or_else(|| needs_one.then(|| crate::deployed::program_if_any(&admin))?);
    if !args.json {
        writeln!(out, "{}", COLUMNS.join("\t"))?;
    }
    let [mut withheld, mut failed] = [const { BTreeMap::<String, usize>::new() }; 2];
    let versions = program.as_ref().map(becalm_emit::workflow_versions).unwrap_or_default();
    for (leader, summary) in listing.workflows {
        if let Some(key) = summary.stuck_call.as_ref().and_then(|call| call.lacks.as_ref()) {
            *withheld.entry(describe_lacked_key(key)).or_default() += 1;
        }
        if let Some(call) = &summary.stuck_call
            && let Some(last) = &call.last_attempt
        {
            *failed.entry(format!("`{}` whose last attempt got {last}", call.service)).or_default() += 1;
        }
        let mut row = json!(summary);
        row["node"] = json!(leader.name);
        row["version"] = json!(format!("{:016x}", summary.version));
        row["key"] = key::show(program.as_ref(), key::Of::Node(admin.cluster, leader), &summary.key);
        let request = versions.iter().find(|(_, version)| *version == summary.version);
        let parts =
            |(program, (request, _)): (_, &(&str, u64))| key::show_identity(program, request, &summary.identity);
        row["identity_parts"] = json!(program.as_ref().zip(request).and_then(parts));
        row["in_words"] = json!(effects::describe(&summary, program.as_ref()));
        if !summary.units.is_empty() {
            let shown = |(state, hex, units): &(String, String, u64)| json!({ "state": state, "key": key::show(program.as_ref(), key::Of::State(state), hex), "units": units });
            row["key"] = summary.units.iter().map(shown).collect();
            // Its units may have been sold.
            row["may_be_cancelled"] = json!(false);
        }
        writeln!(out, "{}", printable(&if args.json { row.to_string() } else { line(&row) }))?;
    }
    withheld.iter().for_each(|(why, calls)| eprintln!("calls withheld: {calls}. For each, {}.", printable(why)));
    failed
        .iter()
        .filter(|_| !args.json)
        .for_each(|(what, calls)| eprintln!("stuck calls to {}: {calls}", printable(what)));
    for held in held_shards(&admin.ask_all()) {
        let name = &cluster.nodes[held.replicas[0] as usize].name;
        eprintln!("note: the shard of `{name}` is held until an operator resumes it, and workflows may wait for that");
    }
    let leaderless: Vec<_> = listing.leaderless.iter().map(|node| node.name.as_str()).collect();
    ensure!(
        leaderless.is_empty(),
        "the list may be short: no leader answers for {}. `becalm status` says why",
        leaderless.join(", ")
    );
    Ok(())
}

fn line(row: &Value) -> String {
    let cell = |column| match (column, &row[column]) {
        ("stuck_call", call) => call["idempotency_key"].as_str().unwrap_or("-").to_owned(),
        ("identity", _) if let Some(parts) = row["identity_parts"].as_array() => {
            Vec::from_iter(parts.iter().map(Value::to_string)).join(",").replace(' ', "\\u0020")
        }
        ("effects_digest", Value::Null) => "-".to_owned(),
        ("calls" | "in_words", Value::Array(items)) if items.is_empty() => "-".to_owned(),
        ("in_words", Value::Array(lines)) => lines.iter().filter_map(Value::as_str).collect::<Vec<_>>().join("; "),
        ("calls", Value::Array(keys)) => keys.iter().filter_map(Value::as_str).collect::<Vec<_>>().join(","),
        // A client chose the key, so it stays JSON, which has no tabs and no line breaks.
        (column, Value::String(text)) if column != "key" => text.clone(),
        (_, other) => other.to_string(),
    };
    COLUMNS.map(cell).join("\t")
}
