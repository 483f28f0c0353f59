//! `becalm show`: prints all that a cluster has under one key: each state's value, the stored answers and the workflows.

use std::collections::BTreeSet;
use std::io::Write;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_interpret::{JsonText, Value};
use becalm_ir::{Op, Program, RoleId, State, StateKind, Type};
use becalm_node::{Bytes, InFlight, Lookup, RequestPage, StoredRequest};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::export::{Export, Outcome, value_and_note};
use becalm_operate::key;
use serde_json::{Value as Json, json};

use crate::cluster::Existing;
use crate::reconcile::onces_of;
use crate::rollout::Running;
use crate::terminal::printable;

const HELD: &str = "its shard is held, and may have forgotten an erasure";

#[derive(clap::Args)]
#[command(
    after_help = "It changes nothing, and shows nothing that has expired or been erased. See docs/operations/export.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// A text, a number or a variant as it is, and any other key as JSON
    #[arg(allow_negative_numbers = true)]
    key: String,
    /// Look only at this role [default: at each role that can have such a key]
    #[arg(long)]
    role: Option<String>,
    /// Print one object a line
    #[arg(long)]
    json: bool,
    /// Give up on a shard that has not answered for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    wait: u32,
}

struct Viewer<'a> {
    /// The version that has every role.
    program: &'a Program,
    /// Those that can still act, the newest first.
    versions: &'a [&'a Program],
    replicas: Export<'a>,
    args: &'a Args,
    /// How many lines say that something cannot be shown now.
    unknown: usize,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let acting = crate::acting::versions(&Running::even_while_moving(&admin)?)?;
    let versions = Vec::from_iter(acting.iter().map(|it| &it.program));
    // No edit removes a role, or changes its place.
    let program = *versions.iter().rev().max_by_key(|it| it.roles.len()).expect("some version is served");
    let keys = keys(program, &args)?;
    let mut viewer = Viewer { program, versions: &versions, replicas: Export::of(&admin, 0), args: &args, unknown: 0 };
    for (role, value) in keys {
        let (ty, mut key) = (&program.roles[role].key, Vec::new());
        key::encode(program, ty, &value, &mut key);
        if !args.json {
            println!("{}[{}]", program.roles[role].name, printable(&value.to_json(ty, program).to_string()));
        }
        let mut seen = BTreeSet::new();
        for &version in &versions {
            for state in version.states.iter().filter(|state| state.role == role && seen.insert(state.table)) {
                let row = viewer.state(version, state, key.clone().into());
                viewer.print(role, json!({ "state": state.name }), row)?;
            }
        }
        if versions.iter().flat_map(|it| onces_of(it)).any(|(_, once)| once.role == role) {
            viewer.requests(role, &key)?;
        }
    }
    ensure!(viewer.unknown == 0, "some of it cannot be shown now. `becalm status` says why");
    Ok(())
}

/// The key as a value of each role that is asked for.
fn keys(program: &Program, args: &Args) -> Result<Vec<(RoleId, Value)>> {
    let (mut found, mut problems) = (Vec::new(), Vec::new());
    let is_asked = |name: &str| args.role.as_ref().is_none_or(|asked| asked.eq_ignore_ascii_case(name));
    for (id, role) in program.roles.iter().enumerate().filter(|(_, role)| is_asked(&role.name)) {
        // A flow can compute a key that no client could send, so the type's ranges do not count.
        let (ty, json) = (role.key.erased(), JsonText::parse(args.key.as_bytes()));
        let of_json = || json.and_then(|json| Value::from_json(json, &ty, program));
        match Value::from_text(&args.key, &ty, program).or_else(|_| of_json()) {
            Ok(value) => found.push((id, value)),
            Err(problem) => problems.push(format!("for `{}`, {problem}", role.name)),
        }
    }
    let names = || Vec::from_iter(program.roles.iter().map(|role| format!("`{}`", role.name))).join(", ");
    ensure!(found.len() + problems.len() > 0, "the program has no such role. It has: {}", names());
    ensure!(!found.is_empty(), "that is no role's key: {}", problems.join("; "));
    Ok(found)
}

impl Viewer<'_> {
    fn look_up(&mut self, lookup: &Lookup) -> Result<Outcome> {
        let patience = Duration::from_secs(self.args.wait.into());
        match self.replicas.look_up(lookup, patience, || self.args.cluster.load())? {
            None => bail!("the cluster's layout has just changed: run this again"),
            Some(Outcome::Unavailable) => bail!(HELD),
            Some(Outcome::Busy) => bail!("the key is frozen until a workflow ends"),
            Some(outcome) => Ok(outcome),
        }
    }

    fn state(&mut self, program: &Program, state: &State, key: Bytes) -> Result<Json> {
        let outcome = self.look_up(&Lookup::Value { table: state.table, key })?;
        if let (Outcome::Values(values), StateKind::Ordered { ty, initial }) = (&outcome, &state.kind)
            && let [None] = values[..]
        {
            let mut scope = becalm_interpret::Scope::strict(becalm_interpret::Context { program, settings: &[] });
            let value = scope.eval(initial).map_err(|fault| anyhow!("its initial value fails: {fault:?}"))?;
            return Ok(json!({ "value": value.to_json(ty, program) }));
        } else if outcome == Outcome::Expired {
            return Ok(json!({ "gone": true }));
        }
        Ok(match value_and_note(program, state, &outcome).context("its value is not of the state's type")? {
            (value, Some(note)) => json!({ "value": value, "sealed": note }),
            (value, None) => json!({ "value": value }),
        })
    }

    fn requests(&mut self, role: RoleId, key: &[u8]) -> Result<()> {
        let mut next = Some(0);
        while let Some(from) = next {
            let outcome = self.look_up(&Lookup::Requests { role: role as becalm_node::RoleId, key: key.into(), from });
            let page = outcome.and_then(|outcome| {
                let bytes = if let Outcome::Values(mut values) = outcome { values.pop().flatten() } else { None };
                bytes.and_then(|it| RequestPage::decode(&it)).context("its leader does not answer as a node does")
            });
            let mut page = match page {
                Ok(page) => page,
                Err(error) => return self.print(role, json!({}), Err(error)),
            };
            if page.is_erased && from == 0 {
                self.print(role, json!({}), Ok(json!({ "erased": true })))?;
            }
            page.requests.sort_by(|a, b| (a.once, &a.identity).cmp(&(b.once, &b.identity)));
            for request in page.requests {
                let has_it = |version: &&Program| onces_of(version).any(|(_, it)| it.step.id == request.once);
                let program = self.versions.iter().copied().find(has_it).unwrap_or(self.program);
                self.print(role, json!({}), Ok(describe(program, request)))?;
            }
            next = page.next;
        }
        Ok(())
    }

    fn print(&mut self, role: RoleId, mut row: Json, rest: Result<Json>) -> Result<()> {
        self.unknown += usize::from(rest.is_err());
        let Json::Object(rest) = rest.unwrap_or_else(|error| json!({ "unknown": format!("{error:#}") })) else {
            unreachable!("a row is an object")
        };
        rest.into_iter().for_each(|(name, value)| row[name] = value);
        row["role"] = self.program.roles[role].name.clone().into();
        let line = if self.args.json { row.to_string() } else { in_words(&row) };
        writeln!(std::io::stdout(), "{}", printable(&line)).context("cannot write to standard output")
    }
}

fn describe(program: &Program, StoredRequest { once, identity, answer, workflow }: StoredRequest) -> Json {
    let found = onces_of(program).find(|(_, it)| it.step.id == once);
    let decode = |bytes: &Bytes| {
        let Op::Once { identity, .. } = &found.as_ref()?.1.step.op else { return None };
        let ty =
            Type::Record(identity.iter().zip(0..).map(|(it, at): (_, u32)| (at.to_string(), it.ty.clone())).collect());
        let parts = key::whole(program, &ty, bytes)?;
        Some(Json::from_iter(parts.fields().iter().zip(identity).map(|(value, it)| value.to_json(&it.ty, program))))
    };
    let hex = |bytes: &Bytes| json!([format!("0x{}", String::from_iter(bytes.iter().map(|it| format!("{it:02x}"))))]);
    let identity = identity.map(|bytes| decode(&bytes).unwrap_or_else(|| hex(&bytes)));
    let mut row = json!({ "request": found.map(|it| &it.0.name), "identity": identity });
    if let Some(reply) = answer {
        let body =
            serde_json::from_slice(&reply.body).unwrap_or_else(|_| Json::from(String::from_utf8_lossy(&reply.body)));
        (row["status"], row["answer"]) = (reply.status.into(), body);
    }
    if let Some(InFlight { number, waits_for, holds, calls }) = workflow {
        row["workflow"] = json!({ "number": number, "waits_for": waits_for, "holds": holds, "calls": calls });
    }
    row
}

/// Whatever a client chose stays JSON, so that it cannot pass for a line of its own.
fn in_words(row: &Json) -> String {
    let subject = match (row["state"].as_str(), row.get("request"), row["identity"].as_array()) {
        (Some(state), ..) => state.into(),
        (_, Some(request), identity) => {
            let parts = identity.map(|parts| Vec::from_iter(parts.iter().map(Json::to_string)).join(", "));
            format!("{}({})", request.as_str().unwrap_or("a retired request"), parts.as_deref().unwrap_or("erased"))
        }
        _ => "answers".to_owned(),
    };
    let facts = [
        row.get("value").map(|value| format!("is {value}")),
        row.get("sealed").map(|note| format!("sealed with {note}")),
        row.get("gone").map(|_| "has expired or been erased".into()),
        row.get("erased").map(|_| "have been erased".into()),
        row.get("answer").map(|answer| format!("was answered {} {answer}", row["status"])),
        row.get("workflow").map(|it| {
            let waits_for = it["waits_for"].as_str().unwrap_or_default();
            format!(
                "is in flight as workflow {}: waits for {waits_for}, holds {}, calls {}",
                it["number"], it["holds"], it["calls"]
            )
        }),
        row["unknown"].as_str().map(|why| format!("cannot be shown: {why}")),
    ];
    format!("  {subject} {}", Vec::from_iter(facts.into_iter().flatten()).join(", "))
}
