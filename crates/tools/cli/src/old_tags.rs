//! `becalm old-tags`: lists the keys in which release 0.3.0 or 0.4.0 stored a `?` field after an enum.
//! `status` fails while the served program would miss such a field.
//!
//! No other release gives a key old tags. So what a scan has found is kept beside the cluster file, and `status` scans a state once.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use becalm_ir::{Program, State};
use becalm_node::TableId;
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::status::Problem;

use crate::cluster::Existing;
use crate::load::Loaded;
use crate::rollout::Running;
use crate::terminal::printable;

#[derive(clap::Args)]
#[command(
    after_help = "It changes nothing in the cluster, and fails if it lists any key. See docs/operations/upgrades.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let running = Running::even_while_moving(&admin)?;
    let (versions, mut scans) = (crate::acting::versions(&running)?, Scans::of(&args.cluster, &running)?);
    let (mut count, mut seen) = (0, BTreeSet::new());
    for Loaded { program, .. } in &versions {
        for state in program.states.iter().filter(|it| seen.insert(it.table) && program.may_have_old_tags(it)) {
            let print = |key| println!("{}", printable(&format!("{}[{key}]", state.name)));
            count += scans.scan(&admin, program, state, print)?;
        }
    }
    if running.guards().has_old_data() {
        let warnings = versions.iter().filter_map(|it| becalm_launch::old_data::warning_of_ambiguous_tags(&it.program));
        BTreeSet::from_iter(warnings).iter().for_each(|warning| eprintln!("warning: {warning}"));
    }
    ensure!(count == 0, "keys with old tags: {count}. {}", becalm_launch::old_data::ABOUT_OLD_TAGS);
    eprintln!("No key has old tags.");
    Ok(())
}

/// Names each node whose `served` version would misread some keys, with their number.
pub fn problem(existing: &Existing, running: &Running, served: &BTreeMap<u64, Loaded>) -> Result<Option<Problem>> {
    let tables = BTreeSet::from_iter(served.values().flat_map(misread_tables));
    if tables.is_empty() {
        return Ok(None);
    }
    let mut scans = Scans::of(existing, running)?;
    let unscanned = Vec::from_iter(tables.into_iter().filter(|it| !scans.counts.contains_key(it)));
    if !unscanned.is_empty() {
        let newest = crate::deployed::program(running.admin, None)?.program;
        for table in unscanned {
            // An edit that has yet to be served may have retired it.
            let mut programs = [&newest].into_iter().chain(served.values().map(|it| &it.program));
            let found =
                programs.find_map(|program| Some((program, program.states.iter().find(|it| it.table == table)?)));
            let (program, state) = found.expect("a served version has it");
            eprintln!("Looking once for old tags in `{}`", state.name);
            scans
                .scan(running.admin, program, state, drop)
                .context("cannot look for old tags, which `--despite-old-tags` skips")?;
        }
    }
    let count = |version: &Loaded| misread_tables(version).iter().map(|it| scans.counts[it]).sum();
    let nodes = crate::served_errors::count_by_node(running, served, count);
    Ok((!nodes.is_empty()).then_some(Problem {
        name: "old_tags_are_misread",
        title: "A rule or a request misses a `?` field that release 0.3.0 or 0.4.0 stored, and can give wrong answers",
        advice: "`becalm old-tags` lists the keys, and counts them again: read \"Old tags\" in docs/operations/upgrades.md. To accept \
                 them, give `status` the option `--despite-old-tags`.",
        nodes,
    }))
}

fn misread_tables(version: &Loaded) -> Vec<TableId> {
    version.to_emit().states_misread_with_old_tags().into_iter().map(|it| version.program.states[it].table).collect()
}

/// How many keys with old tags each state had at its last whole scan.
struct Scans {
    path: PathBuf,
    /// Tells the data from that of another cluster, and from a restore, which can bring keys back.
    cluster: String,
    counts: BTreeMap<TableId, usize>,
}

impl Scans {
    fn of(existing: &Existing, running: &Running) -> Result<Scans> {
        let path = existing.file()?.with_extension("old-tags");
        let cluster = format!("{:016x} {:?}", running.nodes[0].1.identity, running.admin.cluster.restore);
        let noted = std::fs::read(&path).ok().and_then(|it| serde_json::from_slice::<(String, _)>(&it).ok());
        let counts = noted.filter(|it| it.0 == cluster).map(|it| it.1).unwrap_or_default();
        Ok(Scans { path, cluster, counts })
    }

    /// Calls `found` with each such key, and gives their number.
    fn scan(
        &mut self,
        admin: &Admin,
        program: &Program,
        state: &State,
        found: impl Fn(serde_json::Value),
    ) -> Result<usize> {
        let mut count = 0;
        becalm_launch::old_data::scan(admin, program, state, |key| {
            found(key);
            count += 1;
        })?;
        self.counts.insert(state.table, count);
        let note = serde_json::to_vec(&(&self.cluster, &self.counts))?;
        if let Err(error) = becalm_launch::write_durably(&self.path, &note, becalm_launch::PRIVATE) {
            eprintln!("warning: `status` will scan `{}` again, since this scan cannot be noted: {error:#}", state.name);
        }
        Ok(count)
    }
}

#[test]
fn only_a_rule_or_a_request_that_stores_what_it_reads_misreads_old_tags() {
    const STATES: &str = r#"enum Method { cash, card({ last4: Int }) }  type Payment = { method: Method, note?: Text }
        role Shop by shop: Int, replicas 3
        state paid at Shop: Set<Payment>  state notes at Shop: Set<Option<Text>>  state best at Shop: Max<Payment>
        request run(shop: Int) = POST "/{shop}"  run |> read paid[shop] as all"#;
    let misread = |rest: &str| {
        let loaded =
            crate::load::Source { path: "p.calm".into(), text: format!("{STATES} {rest}") }.load_quietly().unwrap();
        let states = loaded.to_emit().states_misread_with_old_tags();
        Vec::from_iter(states.into_iter().map(|it| &*loaded.program.states[it].name)).join(" ")
    };
    assert_eq!(misread("|> reply so far all"), "");
    assert_eq!(misread("|> merge it.note into notes[shop] for it in all |> reply {}"), "paid");
    assert_eq!(misread("|> reply {}  watch paid[shop] as all |> merge it.note into notes[shop] for it in all"), "paid");
    let into_a_max = "watch notes[shop] as all |> merge { method: cash, note } into best[shop] for note in all";
    assert_eq!(misread(&format!("|> reply {{}}  {into_a_max}")), "");
}
