//! `becalm reconcile`: tells a cluster of what a forced recovery may have forgotten, line by line from a CSV file.

mod corrections;
mod counters;
pub mod damage;
mod in_flight;
mod input;
mod leftovers;
pub mod needed;
mod records;
mod repeats;
pub mod sheet;
mod waits;

pub use corrections::onces_of;

use crate::cluster::Existing;
use crate::load::Loaded;
use crate::rollout::Running;
use crate::terminal::printable;
use anyhow::{Result, bail, ensure};
use becalm_ir::{Op, Program, Step};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::reconcile::{
    ChecklistChange, Correction, Finding, OLD_CLUSTER, Obstacle, Reconciliation, STATEMENT, STATEMENT_OPTION, Waivers,
    held_shards,
};
use becalm_operate::{effects, founding, key};
use corrections::{Line, Lines};
use input::Input;
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(after_help = "Each command can be run again, with the same file. See docs/operations/recovery.md.")]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Name the held shards' foundings, what must be finished before counters are recounted, and what is yet to be reconciled
    List(Existing),
    /// After a restore, print the file for `answers`: the calls that were in flight, once their quiet time is over
    Calls {
        #[command(flatten)]
        cluster: Existing,
        /// Give up after this long
        #[arg(long, value_name = "SECONDS", default_value_t = 900)]
        wait: u32,
        /// Do not wait for the cluster that was backed up, since you have cut it off from its clients and its services
        #[arg(long, value_name = "NAME", value_parser = [OLD_CLUSTER])]
        waive: Option<String>,
    },
    /// Resolve stuck calls in bulk
    Answers {
        #[command(flatten)]
        cluster: Existing,
        /// A CSV file with the columns `idempotency_key`, `status` and `body`. Other columns are ignored
        file: PathBuf,
    },
    /// After a restore, abandon the workflows that had done nothing lasting, and reopen the keys in doubt
    Abandon(Existing),
    /// Count the units of every forgotten take as sold
    Takes {
        #[command(flatten)]
        cluster: Existing,
        /// The program, to show keys as values [default: the one in CLUSTER, if that is a folder, or else the nodes' newest]
        #[arg(long, value_name = "PATH")]
        program: Option<PathBuf>,
    },
    /// Keep `once` requests from running again. NAME is the request, and the columns are its key and its identity
    Bar {
        #[command(flatten)]
        bulk: Bulk,
        /// Which `once` of the request, if it has several, counted from 1 in the order of the program's text
        #[arg(long, value_name = "N")]
        once: Option<std::num::NonZeroUsize>,
    },
    /// Mark keys as sealed before, so that none is paid for again. NAME is the state, and the column is its key
    Sealed(Bulk),
    /// Erase keys again whose erasures may have been forgotten. NAME is the role of the `erase`, and the column is its key
    Erase(Bulk),
    /// Print the keys of a state that workflows wait for. For a `Flag`, that is the file for `set`
    Waits {
        #[command(flatten)]
        cluster: Existing,
        /// The state, as the program names it
        name: String,
    },
    /// Correct `Ordered` values of a held shard, or raise forgotten flags. NAME is the state, and the columns are its key and NAME
    Set(Bulk),
    /// Print the file for `lower`, to be filled in with your count. NAME is the state, and the column is its key
    Counters(counters::Args),
    /// Lower counters of a held shard. NAME is the state, and the columns are its key, `seen` and `unsold`
    Lower {
        #[command(flatten)]
        bulk: Bulk,
        #[command(flatten)]
        takes: OpenTakes,
    },
    /// Accept that the keys which were erased before 0.5.0, and not given to `erase`, stay in states that become erasable
    Spare(Existing),
    /// Delete every key of a retired state
    Delete {
        #[command(flatten)]
        cluster: Existing,
        /// The state, as its `retired` line names it
        name: String,
        /// Accept that no rollback brings those keys back
        #[arg(long, required = true)]
        accept_loss: bool,
    },
}

#[derive(clap::Args, Default)]
pub struct OpenTakes {
    /// Go on although workflows hold takes of held counters, since you have counted their units as sold
    // This lets a recovery end when such a workflow can neither finish nor be cancelled while a shard is held. It is off
    // because its commit may take nothing from the counter, so its units are sold twice unless the recount has left them out.
    // There is no gain to measure. See `journal/the-hold.md`.
    #[arg(long)]
    pub open_takes_are_sold: bool,
}

#[derive(clap::Args)]
struct Bulk {
    #[command(flatten)]
    cluster: Existing,
    /// The request or the state, as the program names it
    name: String,
    /// A CSV file whose first line names the columns as the program does. Other columns are ignored
    file: PathBuf,
    /// A version of the program that the nodes carry [default: the newest that has NAME]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
    /// Do not compare the file's keys with the cluster's, since you know that no spreadsheet has changed them
    // This lets a key through that only looks damaged, and saves reading one replica of each shard. It is off because a
    // correction of the wrong key leaves the right one to be sold again. See `journal/bugs/reconcile-takes-any-key.md`.
    #[arg(long)]
    exact_keys: bool,
}

impl Bulk {
    fn input<'a>(&'a self, admin: &'a Admin) -> Input<'a> {
        Input { path: &self.file, admin: (!self.exact_keys).then_some(admin) }
    }
}

pub fn run(args: Args) -> Result<()> {
    match args.command {
        Command::List(cluster) => list(&cluster),
        Command::Calls { cluster, wait, waive } => {
            in_flight::calls(&cluster, std::time::Duration::from_secs(wait.into()), waive.is_none())
        }
        Command::Answers { cluster, file } => in_flight::answers(&cluster, &file),
        Command::Abandon(cluster) => in_flight::abandon(&cluster),
        Command::Takes { cluster, program } => takes(&cluster, program),
        Command::Bar { bulk, once } => {
            let least = once.map_or(1, std::num::NonZeroUsize::get);
            let has_it = |it: &Program| onces_of(it).filter(|(request, _)| request.name == bulk.name).count() >= least;
            correct(&bulk, OpenTakes::default(), has_it, |loaded, name, file| {
                corrections::bars(loaded, name, once, file)
            })
        }
        Command::Sealed(bulk) => {
            let seals = |it: &Program, step: &Step| matches!(step.op, Op::Seal { state, .. } if it.states[state].name == bulk.name);
            let seals_it = |it: &Program| onces_of(it).flat_map(|(_, once)| once.later).any(|step| seals(it, step));
            correct(&bulk, OpenTakes::default(), seals_it, corrections::marks)
        }
        Command::Erase(bulk) => {
            let erases_it = |it: &Program| it.erasures().any(|(role, _)| it.roles[role].name == bulk.name);
            correct(&bulk, OpenTakes::default(), erases_it, corrections::erasures)
        }
        Command::Waits { cluster, name } => waits::list(&cluster, &name),
        Command::Set(bulk) => set(&bulk),
        Command::Counters(args) => counters::run(args),
        Command::Lower { bulk, takes } => {
            correct(&bulk, takes, |it| corrections::counter_state(it, &bulk.name).is_ok(), corrections::counts)
        }
        Command::Spare(cluster) => leftovers::spare(&cluster),
        Command::Delete { cluster, name, .. } => leftovers::delete(&cluster, &name),
    }
}

fn list(existing: &Existing) -> Result<()> {
    let (cluster, given) = (existing.load()?, existing.given.display());
    let (admin, mut out) = (Admin::new(&cluster, TIMEOUT)?, std::io::stdout().lock());
    let obstacles = admin.obstacles()?;
    for shard in &obstacles.held {
        writeln!(
            out,
            "The shard of {} is held by the founding {}.",
            admin.names(&shard.replicas),
            founding::name(shard.founding)
        )?;
    }
    obstacles.all.iter().try_for_each(|obstacle| writeln!(out, "{obstacle}"))?;
    ensure!(obstacles.all.is_empty(), "finish what is listed, and run this again");
    for omission in admin.omissions(&obstacles.held, &needed::by_cluster(existing, &admin)?)? {
        waits::count(&admin, &omission.name, &mut out)?;
        writeln!(out, "Before you resume: {}", omission.words)?;
    }
    let mut foundings = Vec::from_iter(obstacles.held.iter().map(|shard| founding::name(shard.founding))).join(" ");
    if admin.needs_statement(&obstacles.held)? {
        writeln!(out, "Before you resume: {STATEMENT} With `{STATEMENT_OPTION}` you state that you have.")?;
        foundings += &format!(" {STATEMENT_OPTION}");
    }
    match foundings.is_empty() {
        true => writeln!(out, "No shard is held.")?,
        false => writeln!(
            out,
            "Nothing is left to finish. When you have reconciled, run: becalm resume {given} {foundings}"
        )?,
    }
    Ok(())
}

fn takes(existing: &Existing, program: Option<PathBuf>) -> Result<()> {
    let (cluster, program) = (existing.load()?, existing.program(program.as_deref())?);
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let program = program.or_else(|| crate::deployed::program_if_any(&admin));
    let count = admin.commit_forgotten_takes(|take, units| {
        let shown = |(state, hex, units): &(String, String, u64)| {
            format!("{units} of {state}[{}]", key::show(program.as_ref(), key::Of::State(state), hex))
        };
        println!("{}", printable(&format!("{take}\t{}", Vec::from_iter(units.iter().map(shown)).join(", "))));
    })?;
    println!("Forgotten takes that now count as sold: {count}.");
    Ok(())
}

/// Replaces `Ordered` values or raises flags, and prints a row for each line. The held shards get the receipt of a count of that state.
fn set(bulk: &Bulk) -> Result<()> {
    let cluster = bulk.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let loaded = crate::deployed::program_with_state(&admin, bulk.program.as_deref(), &bulk.name)?;
    let lines = corrections::values(&loaded, &bulk.name, bulk.input(&admin))?;
    let state = loaded.program.states.iter().find(|it| it.name == bulk.name).expect("its values have been read");
    let (held, receipt) = (held_shards(&admin.ask_all()), Reconciliation::Counts(state.table));
    ensure!(
        !held.is_empty() || !waits::is_a_flag(state),
        "nothing was changed, since no shard is held. Raise a flag by the program's own request"
    );
    admin.look_for_old_cluster(&held)?;
    admin.checklists(&held, Some(ChecklistChange::Begin(receipt)))?;
    let corrections = Vec::from_iter(lines.iter().map(|line| line.correction.clone()));
    let (mut out, mut failed) = (std::io::stdout().lock(), 0);
    writeln!(out, "line\tvalues\tresult\tdetail")?;
    admin.correct(&held, &corrections, |index, finding| {
        let Line { number, shown, correction, .. } = &lines[index];
        failed += usize::from(matches!(finding, Finding::NotHeld { .. }));
        let (result, detail) = describe(correction, finding);
        Ok(writeln!(out, "{number}\t{}\t{result}\t{detail}", printable(shown))?)
    })?;
    admin.checklists(&held, Some(ChecklistChange::Finish(receipt)))?;
    ensure!(failed == 0, "some lines could not be carried out ({failed}). Each says why, and all others are done");
    Ok(())
}

/// Reads the whole file before it sends anything, and then prints a row for each line. The held shards get a receipt at the end.
/// They are `read` by the newest version that `fits`.
fn correct(
    bulk: &Bulk,
    takes: OpenTakes,
    fits: impl Fn(&Program) -> bool,
    read: impl Fn(&Loaded, &str, Input) -> Result<Lines>,
) -> Result<()> {
    let cluster = bulk.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let loaded = crate::deployed::program_that(&admin, bulk.program.as_deref(), fits)?;
    let (reconciliation, lines) = read(&loaded, &bulk.name, bulk.input(&admin))?;
    let versions = crate::acting::versions(&Running::even_while_moving(&admin)?)?;
    let corrections = Vec::from_iter(lines.iter().map(|line| line.correction.clone()));
    let mut held = held_shards(&admin.ask_all());
    if let Reconciliation::Counts(_) = reconciliation {
        // A fact takes nothing from a counter.
        let waivers = Waivers { open_takes: takes.open_takes_are_sold, unpromoted_reservations: true };
        let mut obstacles = admin.obstacles()?.but_for(waivers);
        obstacles.all.retain(|it| !matches!(it, Obstacle::RefusedCounts { .. }));
        obstacles.refuse("nothing was lowered. More units may yet be sold or given back, so count again afterwards")?;
        held = obstacles.held;
        for request in BTreeSet::from_iter(versions.iter().flat_map(|it| needed::changing(&it.program, &bulk.name))) {
            eprintln!("note: each `{request}` that your count includes must be barred, or its repeat counts again");
        }
    }
    if let Reconciliation::Bars(once) = reconciliation {
        counters::name_unfinished(&admin, &held, &versions, once)?;
    }
    let (mut out, mut totals, mut failed) = (std::io::stdout().lock(), BTreeMap::<_, usize>::new(), 0);
    let mut overheld = BTreeSet::new();
    admin.look_for_old_cluster(&held)?;
    admin.checklists(&held, Some(ChecklistChange::Begin(reconciliation)))?;
    writeln!(out, "line\tvalues\tresult\tdetail")?;
    admin.correct(&held, &corrections, |index, finding| {
        let Line { number, shown, correction, .. } = &lines[index];
        failed += usize::from(matches!(
            finding,
            Finding::TooManyHeld { .. } | Finding::Changed { .. } | Finding::HasCalled { .. } | Finding::NotHeld { .. }
        ));
        if let (Finding::TooManyHeld { .. }, Correction::Lower { key, .. }) = (&finding, correction) {
            overheld.insert(&key[..]);
        }
        let (result, detail) = describe(correction, finding);
        *totals.entry(result).or_default() += 1;
        Ok(writeln!(out, "{number}\t{}\t{result}\t{}", printable(shown), printable(&detail))?)
    })?;
    let totals = Vec::from_iter(totals.iter().map(|(result, count)| format!("{count} {result}")));
    eprintln!("Lines: {}.", if totals.is_empty() { "none".into() } else { totals.join(", ") });
    let follows_calls = versions.iter().any(|it| needed::follows_calls(&it.program, reconciliation));
    let may_have_called = follows_calls && held.iter().any(|it| it.runs_workflows && !it.is_drill);
    if follows_calls {
        eprintln!("{}", needed::REFUNDS);
    }
    if let Some(left) = may_have_called.then(|| admin.await_end_of_quiet_time()).flatten() {
        bail!(
            "every line is done, but the file does not count yet. A call from before the recovery may be on its way for {left} s \
             more. Wait with `becalm reconcile calls`, export your services' records again, and give all of their files again"
        );
    }
    // A line that has failed is no reason to withhold it. A refused count is an obstacle of its own, and the rest are remembered.
    admin.checklists(&held, Some(ChecklistChange::Finish(reconciliation)))?;
    if !overheld.is_empty() {
        name_holders(&admin, &loaded.program, &bulk.name, &overheld)?;
    }
    ensure!(failed == 0, "some lines could not be carried out ({failed}). Each says why, and all others are done");
    Ok(())
}

fn name_holders(admin: &Admin, program: &Program, state: &str, counters: &BTreeSet<&[u8]>) -> Result<()> {
    for (leader, it) in admin.holders(state, counters)? {
        let key = key::show(Some(program), key::Of::Node(admin.cluster, leader), &it.key);
        let (workflow, leader, words) = (it.workflow, &leader.name, effects::describe(&it, Some(program)).join("; "));
        let holder = format!("Workflow {workflow} at {leader}, of the key {key} and the identity {}", it.identity);
        eprintln!("{}", printable(&format!("{holder}: {words}.")));
    }
    Ok(())
}

/// One word for a finding, and what it means.
fn describe(correction: &Correction, finding: Finding) -> (&'static str, String) {
    match (finding, correction) {
        (Finding::Done, Correction::Bar { .. }) => ("barred", "a repeat is answered with 500 `abandoned`".into()),
        (Finding::AlreadyDone, Correction::Bar { .. }) => ("barred", "it had been barred before".into()),
        (Finding::Done | Finding::AlreadyDone, Correction::Erase { .. }) => ("erased", "it is gone".into()),
        (Finding::NotHeld { .. }, Correction::Erase { .. }) => {
            ("not_held", "its shard is not held, so erase it by the program's own request".into())
        }
        (Finding::Done, Correction::Set { .. }) => ("set", "it has this value now".into()),
        (Finding::NotHeld { .. }, Correction::Set { .. }) => {
            ("not_held", "its shard is not held, so change it by the program's own request".into())
        }
        (Finding::Gone, _) => ("gone", "it has expired or been erased, and stays so".into()),
        (
            Finding::Checklist(_)
            | Finding::Increments { .. }
            | Finding::Added { .. }
            | Finding::Swept { .. }
            | Finding::Workflows { .. },
            _,
        ) => {
            unreachable!("no line of a file gets this")
        }
        (Finding::Done, _) => ("marked", "it takes nothing more, and will not be sealed again".into()),
        (Finding::AlreadyDone, _) => ("known", "it had been sealed or marked before".into()),
        (Finding::NothingForgotten | Finding::Forgotten | Finding::Remembered, _) => {
            ("unchanged", "the shard that decides this was never recovered, so it has forgotten nothing".into())
        }
        // Its payment, if it made one, has no order, as if the request had been forgotten.
        (Finding::Answered { status: 500, body }, _) if body.contains(r#""code":"abandoned""#) => {
            ("barred", "it was abandoned, and a repeat is answered with 500 `abandoned`".into())
        }
        (Finding::Answered { status, body }, _) => ("answered", format!("it keeps its answer: {status} {body}")),
        (Finding::HasCalled { workflow }, _) => {
            ("running", format!("workflow {workflow} has made its call: let it end, and run this again"))
        }
        (Finding::Lowered { from }, _) => ("lowered", format!("it had {from}")),
        (Finding::NotLowered { units }, Correction::Lower { to, .. }) if units > *to => {
            ("grown", format!("it has {units}, since it has been added to after this line was carried out"))
        }
        (Finding::NotLowered { units } | Finding::Shown { units }, _) => ("unchanged", format!("it has {units}")),
        (Finding::Changed { units }, _) => (
            "changed",
            format!(
                "it has changed, and has {units} now, so nothing was done: run `becalm reconcile counters`, and then count it again"
            ),
        ),
        (Finding::TooManyHeld { held }, _) => (
            "too_many_held",
            format!("workflows hold {held}, and nothing else is left: end or bar some, and run this again"),
        ),
        // A sale since the count would look like a missing unit, which the operator would add.
        (Finding::NotHeld { units }, Correction::Lower { seen, .. }) if units != *seen => (
            "not_held",
            "it has changed, so add nothing by this count: run `becalm reconcile counters`, and then count it again"
                .into(),
        ),
        (Finding::NotHeld { units }, Correction::Lower { to, .. }) if units > *to => (
            "not_held",
            format!(
                "it has {units}, so your count lacks an increment, which `becalm reconcile counters --increments` names"
            ),
        ),
        // Such a counter moves both ways, and keeps no total that would show it.
        (Finding::NotHeld { units }, Correction::Lower { to, .. }) if units < *to => (
            "not_held",
            format!(
                "it may lack {}, or an increment and a sale have cancelled out: add those only if every request that adds to it \
                 has been stopped since before `becalm reconcile counters`. Otherwise stop them, and count it again",
                to - units
            ),
        ),
        (Finding::NotHeld { units }, _) => {
            ("not_held", format!("it has {units}, and only a held counter can be lowered"))
        }
    }
}

#[test]
fn a_request_that_was_abandoned_is_reported_like_one_whose_outcome_was_forgotten() {
    let bar = Correction::Show { table: 0, key: Default::default() };
    let result = |status, body: &str| describe(&bar, Finding::Answered { status, body: body.into() }).0;
    assert_eq!(result(500, r#"{"status":500,"code":"abandoned","detail":"Some of this"#), "barred");
    assert_eq!(result(200, r#"{"code":"abandoned"}"#), "answered");
}

#[test]
fn a_counter_that_is_not_held_is_compared_with_a_count_only_if_it_has_not_changed() {
    let line = Correction::Lower { table: 0, key: Default::default(), seen: 5, to: 5 };
    let detail = |units| describe(&line, Finding::NotHeld { units }).1;
    assert!(detail(5).contains("it has 5"), "{}", detail(5));
    let lacking = Correction::Lower { table: 0, key: Default::default(), seen: 5, to: 4 };
    assert!(describe(&lacking, Finding::NotHeld { units: 5 }).1.contains("lacks an increment"));
    assert!(detail(4).contains("add nothing") && !detail(4).contains('4'), "{}", detail(4));
}

#[test]
fn equal_units_are_no_proof_that_a_counter_which_is_not_held_lacks_any() {
    let line = Correction::Lower { table: 0, key: Default::default(), seen: 8, to: 10 };
    let (result, detail) = describe(&line, Finding::NotHeld { units: 8 });
    assert!(result == "not_held" && detail.contains("may lack 2") && detail.contains("only if"), "{detail}");
}
