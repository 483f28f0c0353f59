//! `becalm reconcile counters`: compares the increments that a count includes with those that are stored, and shows each counter.
//!
//! A stored increment that the count lacks would be taken away, though its repeat adds nothing. One that the count includes, and
//! the counter has forgotten, would count again at its repeat. See `journal/named-increments.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use becalm_ir::{Op, Program, State, StateKind, Type};
use becalm_node::{Bytes, StepId};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::key::whole;
use becalm_operate::reconcile::{
    ChecklistChange, Correction, Finding, HeldShard, Increment, Reconciliation, held_shards,
};

use super::Bulk;
use super::corrections::{self, bytes, counter_state, key_column, onces};
use super::input::{Input, Subject};
use super::sheet::{self, Column};
use crate::load::Loaded;
use crate::rollout::Running;
use crate::terminal::printable;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    bulk: Bulk,
    /// A CSV file of every increment that your count includes, with the columns `identity` and `amount`, and the key
    #[arg(long, value_name = "FILE")]
    increments: Option<PathBuf>,
    /// Store the increments that held counters have forgotten. UNITS is their sum, as a run without this option has shown it
    #[arg(long, value_name = "UNITS", requires = "increments")]
    add_forgotten: Option<u128>,
    /// Compare only the counters that are held and listed, since you have dealt with what a run without this option showed of the others
    // This lets a recount end while requests keep adding to other counters. It is off because a forgotten request's increment
    // may be at any of them. There is no gain to measure. See `journal/named-increments.md`.
    #[arg(long, requires = "increments")]
    only_listed: bool,
}

/// Prints each counter's key and its units as CSV, with an empty cell for the operator's count.
pub fn run(args: Args) -> Result<()> {
    let (bulk, cluster) = (&args.bulk, args.bulk.cluster.load()?);
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let loaded = crate::deployed::program_with_state(&admin, bulk.program.as_deref(), &bulk.name)?;
    let versions = crate::acting::versions(&Running::even_while_moving(&admin)?)?;
    let (key_name, lines) = corrections::counters(&loaded, &bulk.name, bulk.input(&admin))?;
    let (state, held) = (counter_state(&loaded.program, &bulk.name)?, held_shards(&admin.ask_all()));
    let recount = Recount { admin: &admin, held: &held, program: &loaded.program, versions: &versions, state };
    let counted =
        args.increments.as_deref().map(|path| recount.read(Input { path, ..bulk.input(&admin) })).transpose()?;
    if args.only_listed {
        let (lists, whole) = (admin.checklists(&held, None)?, Reconciliation::UncountedIncrements(state.table));
        ensure!(
            lists.iter().all(|(_, list)| list.done.contains(&whole)),
            "nothing was changed, because a forgotten request may have added to any counter, and they have not all been compared \
             since the recovery. First run this without `--only-listed`"
        );
    }
    let receipt = Reconciliation::Increments(state.table);
    admin.checklists(&held, Some(ChecklistChange::Begin(receipt)))?;
    // The units come first. Any increment that the comparison misses has then changed them, and `lower` refuses its counter.
    let (shows, mut seen) = (Vec::from_iter(lines.iter().map(|line| line.correction.clone())), BTreeMap::new());
    admin.correct(&[], &shows, |index, finding| {
        let Finding::Shown { units } = finding else { bail!("a node has not shown a counter: {finding:?}") };
        seen.insert(key_of(&shows[index]), units);
        Ok(())
    })?;
    if let Some(counted) = counted {
        let absent = recount.compare(counted, args.only_listed.then(|| seen.keys().copied().collect()))?;
        for (key, added) in recount.add_forgotten(absent, args.add_forgotten)? {
            seen.get_mut(&key).into_iter().for_each(|units| *units = units.saturating_add(added).min(i64::MAX as u64));
        }
        admin.checklists(&held, Some(ChecklistChange::Finish(receipt)))?;
    } else if !held.is_empty() {
        eprintln!(
            "note: without `--increments`, nothing checks which increments your count includes, and `becalm resume` needs \
             `--waive increments:{}`",
            state.name
        );
    }
    let mut out = csv::Writer::from_writer(std::io::stdout().lock());
    out.write_record([&key_name, "seen", "unsold"])?;
    for line in &lines {
        let units = seen[key_of(&line.correction)].to_string();
        out.write_record([&sheet::inert(&line.cells[0], &line.shown), &units, ""])?;
    }
    Ok(out.flush()?)
}

/// Names the forgotten increments of unfinished workflows, in each state that this `once` adds to. It must come before the bars:
/// a workflow that ends after them has shown no answer there, and is gone when the counters are compared.
pub fn name_unfinished(admin: &Admin, held: &[HeldShard], versions: &[Loaded], once: StepId) -> Result<()> {
    let mut states = BTreeMap::new();
    for Loaded { program, .. } in versions {
        let barred = program.requests.iter().flat_map(|request| onces(&request.flow)).filter(|it| it.step.id == once);
        for step in barred.flat_map(|it| it.later) {
            let Op::Merge(merge) = &step.op else { continue };
            states.entry(program.states[merge.state].table).or_insert((program, &program.states[merge.state]));
        }
    }
    for (program, state) in states.into_values().filter(|it| matches!(it.1.kind, StateKind::Bounded)) {
        let forgotten = admin.forgotten_increments_of_workflows(held, state.table)?;
        if !forgotten.is_empty() {
            eprint!(
                "note: unfinished workflows have made increments that held counters of `{}` have forgotten. Add them to your \
                 count, and to the file for `--increments`, even if those workflows end first ({}):\n{}",
                state.name,
                forgotten.len(),
                Recount { admin, held, program, versions, state }.as_csv(&forgotten)?
            );
        }
    }
    Ok(())
}

fn key_of(show: &Correction) -> &Bytes {
    let Correction::Show { key, .. } = show else { unreachable!("each line shows a counter") };
    key
}

struct Recount<'a> {
    admin: &'a Admin<'a>,
    held: &'a [HeldShard],
    program: &'a Program,
    /// All that can still act.
    versions: &'a [Loaded],
    state: &'a State,
}

/// An increment of the file, by its key, its identity and its amount.
type Counted = HashMap<(Bytes, Bytes, u64), usize>;

impl Recount<'_> {
    /// The type of each identity by which any version adds to the state.
    fn identity_types(&self) -> BTreeSet<Type> {
        let of_version = |program: &Program| {
            let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
            let merges = steps.filter_map(|step| if let Op::Merge(merge) = &step.op { Some(merge) } else { None });
            let merges = merges.chain(program.rules.iter().map(|rule| &rule.merge));
            let own = merges.filter(|merge| program.states[merge.state].table == self.state.table);
            Vec::from_iter(own.filter_map(|merge| Some(merge.identity.as_ref()?.ty.erased())))
        };
        // An enum is known only to its own version.
        let has_no_enum = |it: &Loaded, ty: &Type| !it.program.any_part(ty, &mut |part| matches!(part, Type::Enum(_)));
        let earlier =
            self.versions.iter().flat_map(|it| of_version(&it.program).into_iter().filter(|ty| has_no_enum(it, ty)));
        of_version(self.program).into_iter().chain(earlier).collect()
    }

    /// Gives the line of each increment.
    fn read(&self, file: Input) -> Result<Counted> {
        let (program, types) = (self.program, self.identity_types());
        let amount = Column::new("amount", Type::Int(Some((0, i64::MAX))));
        let columns = [key_column(program, self.state.role), Column::new("identity", Type::Text(None)), amount];
        let rows = sheet::read_even_if_empty(program, file.path, &columns)?;
        // Any other identity is written as JSON or as a variant, which no spreadsheet changes.
        let plain = types.iter().find(|ty| matches!(ty, Type::Text(_) | Type::Int(_)));
        let identities = plain.map(|ty| Subject::Increment(self.state.table, ty.clone()));
        let subjects = Vec::from_iter([Subject::Key(self.state.role)].into_iter().chain(identities));
        file.check(program, &columns, &subjects, &rows)?;
        let mut counted = Counted::new();
        for row in rows.iter().filter(|row| row.values[2].int() > 0) {
            let identity = match read_identity(program, &types, &row.cells[1]) {
                Ok(identity) => identity.into(),
                Err(error) => bail!(
                    "nothing was changed, because line {} of {} has {:?} for `identity`: {error:#}",
                    row.line,
                    file.path.display(),
                    row.cells[1]
                ),
            };
            let key = bytes(program, &columns[0].ty, &row.values[0]).into();
            if let Some(first) = counted.insert((key, identity, row.values[2].int() as u64), row.line) {
                bail!(
                    "nothing was changed, because lines {first} and {} of {} name one increment, which counts once. Keep one \
                     line for each increment, and count only those",
                    row.line,
                    file.path.display()
                );
            }
        }
        Ok(counted)
    }

    /// Fails if an increment is not counted that is stored, or that only a workflow remembers.
    /// Otherwise gives those that are counted and were not found, by their lines.
    fn compare(&self, mut counted: Counted, listed: Option<BTreeSet<&Bytes>>) -> Result<Vec<(usize, Increment)>> {
        let is_compared = |key: &Bytes| listed.as_ref().is_none_or(|keys| keys.contains(key));
        let only_held = listed.is_some() || !self.held.is_empty() && !self.may_have_forgotten_a_sender();
        let mut unfinished = self.admin.forgotten_increments_of_workflows(self.held, self.state.table)?;
        unfinished.retain(|it| !counted.contains_key(&(it.key.clone(), it.identity.clone(), it.amount)));
        if !unfinished.is_empty() {
            eprint!(
                "Unfinished workflows have made increments that held counters have forgotten, and that your file lacks ({}):\n{}",
                unfinished.len(),
                self.as_csv(&unfinished)?
            );
        }
        let mut uncounted = Vec::new();
        self.admin.each_increment(self.state.table, only_held, |stored| {
            let is_counted = counted.remove(&(stored.key.clone(), stored.identity.clone(), stored.amount)).is_some();
            uncounted.extend((!is_counted && stored.amount > 0 && is_compared(&stored.key)).then_some(stored));
        })?;
        if !uncounted.is_empty() {
            eprint!(
                "The counters have increments that your file lacks ({}):\n{}",
                uncounted.len(),
                self.as_csv(&uncounted)?
            );
        }
        // This says that the operator has been shown them all, and so it follows the list.
        if listed.is_none() {
            let whole = Reconciliation::UncountedIncrements(self.state.table);
            self.admin.checklists(self.held, Some(ChecklistChange::Finish(whole)))?;
        }
        ensure!(
            uncounted.is_empty() && unfinished.is_empty(),
            "nothing was changed. Those increments stay, although their senders may have had no answer. Add them to your count \
             and to the file. If a request took such units from another counter, count them as sold there"
        );
        let absent =
            counted.into_iter().map(|((key, identity, amount), line)| (line, Increment { key, identity, amount }));
        Ok(BTreeMap::from_iter(absent).into_iter().collect())
    }

    /// Whether a held shard may have forgotten a workflow that had added to a counter, which may be in any shard.
    fn may_have_forgotten_a_sender(&self) -> bool {
        let adds = |op: &Op| matches!(op, Op::Merge(it) if self.program.states[it.state].table == self.state.table);
        let mut all = self.program.requests.iter().flat_map(|request| onces(&request.flow));
        self.held.iter().any(|it| it.runs_workflows) && all.any(|once| once.later.iter().any(|step| adds(&step.op)))
    }

    /// Stores those of these increments that held counters have forgotten, if the operator has `confirmed` their sum. No node
    /// can tell a misspelt identity from a forgotten one. Gives the units that counters have gained.
    fn add_forgotten(&self, absent: Vec<(usize, Increment)>, confirmed: Option<u128>) -> Result<Vec<(Bytes, u64)>> {
        let table = self.state.table;
        let add = |it: &Increment| Correction::AddForgotten { table, increment: it.clone(), is_trial: false };
        let ((lines, absent), mut gains): ((Vec<_>, Vec<_>), _) = (absent.into_iter().unzip(), Vec::new());
        let forgotten = self.admin.forgotten_among(self.held, table, &absent, |index| {
            let line = lines[index];
            eprintln!(
                "note: the increment of line {line} was never made, and its counter is not held, so it is not added"
            )
        })?;
        if forgotten.is_empty() {
            return Ok(gains);
        }
        let sum = forgotten.iter().map(|it| u128::from(it.amount)).sum();
        ensure!(
            confirmed == Some(sum),
            "nothing was changed, because the held counters have forgotten increments that your count includes ({}):\n{}Check \
             that each is just as its request had it, or its repeat will count again. Then give `--add-forgotten {sum}`",
            forgotten.len(),
            self.as_csv(&forgotten)?
        );
        // Some of these units may have been sold, so no earlier `lower` will do.
        self.admin.checklists(self.held, Some(ChecklistChange::Begin(Reconciliation::Counts(table))))?;
        self.admin.correct(self.held, &Vec::from_iter(forgotten.iter().map(add)), |index, finding| {
            match finding {
                Finding::Added { units } => gains.push((forgotten[index].key.clone(), units)),
                Finding::AlreadyDone => {}
                _ => bail!("a shard has just been resumed, or recovered again: see `becalm reconcile list`"),
            }
            Ok(())
        })?;
        eprintln!("Forgotten increments that are now stored: {}.", forgotten.len());
        Ok(gains)
    }

    /// These increments as a file that [`Recount::read`] takes.
    fn as_csv(&self, increments: &[Increment]) -> Result<String> {
        let (role, types) = (&self.program.roles[self.state.role], self.identity_types());
        let row = |it: &Increment| {
            [cell(self.program, [&role.key], &it.key), cell(self.program, &types, &it.identity), it.amount.to_string()]
        };
        let mut out = csv::Writer::from_writer(Vec::new());
        out.write_record([&role.key_name, "identity", "amount"])?;
        BTreeSet::from_iter(increments.iter().map(row)).iter().try_for_each(|row| out.write_record(row))?;
        Ok(String::from_utf8(out.into_inner()?)?)
    }
}

/// Stands before the hex digits of an identity whose type only an earlier version had.
const STORED_BYTES: &str = "bytes:";

/// Reads an identity by the first of its state's types that it fits. If there are several, each value has its type's number.
fn read_identity(program: &Program, types: &BTreeSet<Type>, cell: &str) -> Result<Vec<u8>> {
    let from_hex = |hex: &str| {
        (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok()).collect::<Option<_>>()
    };
    if let Some(stored) = cell.strip_prefix(STORED_BYTES).and_then(from_hex) {
        return Ok(stored);
    }
    let readings = types.iter().map(|ty| Ok(bytes(program, ty, &sheet::value(program, ty, cell)?)));
    readings.reduce(Result::or).unwrap_or_else(|| bail!("the program adds nothing to this state"))
}

/// The cell that is read as these bytes.
fn cell<'t>(program: &Program, types: impl IntoIterator<Item = &'t Type>, stored: &[u8]) -> String {
    let spell = |ty: &Type| {
        let json = whole(program, ty, stored)?.to_json(ty, program);
        let plain =
            json.as_str().filter(|it| !it.starts_with(STORED_BYTES)).map(|it| sheet::inert(it, &json.to_string()));
        let is_read_back =
            |cell: &String| sheet::value(program, ty, cell).is_ok_and(|it| bytes(program, ty, &it) == stored);
        plain.into_iter().chain([printable(&json.to_string())]).find(is_read_back)
    };
    let in_hex = || stored.iter().fold(STORED_BYTES.into(), |cell, byte| format!("{cell}{byte:02x}"));
    types.into_iter().find_map(spell).unwrap_or_else(in_hex)
}

#[test]
fn an_identity_is_printed_so_that_it_is_read_back_as_it_is_stored() {
    let text = r#"
role Jar by jar: Text, replicas 3
state beans at Jar: Bounded
state coins at Jar: Bounded
request fill(jar: Text, id: Text, number: Int) = POST "/jars/{jar}"
fill
  |> merge 1 into beans[jar] by id
  |> merge 1 into coins[jar] by id
  |> merge 1 into coins[jar] by number
  |> reply {}
"#;
    let program = becalm_resolve::resolve(text).unwrap();
    let steps = program.requests[0].flow.steps.iter();
    let types = Vec::from_iter(steps.filter_map(|it| match &it.op {
        Op::Merge(merge) => Some(merge.identity.as_ref()?.ty.erased()),
        _ => None,
    }));
    let (one, several) = (BTreeSet::from([types[0].clone()]), BTreeSet::from_iter(types[1..].to_vec()));
    let cases = [
        (&one, "r-1"),
        (&one, r#"" padded""#),
        (&one, r#""=1+1""#),
        (&one, r#""bytes:00""#),
        (&one, "bytes:ff01"),
        (&several, r#"{"kind":0,"identity":7}"#),
        (&several, r#"{"kind":1,"identity":"7"}"#),
    ];
    for (types, written) in cases {
        let stored = read_identity(&program, types, written).unwrap();
        let printed = cell(&program, types, &stored);
        assert_eq!(
            (read_identity(&program, types, &printed).unwrap(), printed.len()),
            (stored, written.len()),
            "{printed}"
        );
    }
}
