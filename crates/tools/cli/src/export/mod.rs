//! `becalm export`: writes every key of one state, with its value, as JSON lines.

mod output;

use crate::acting;
use crate::cluster::Existing;
use crate::rollout::Running;
use crate::terminal::printable;
use anyhow::{Context, Result, ensure};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::export::{END_OF_EXPORT, Export, ExportPage, Outcome, line};
use becalm_operate::key;
use output::{Output, Progress};
use std::io::{IsTerminal, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

/// The field that marks a line which was read while another version could still change its state.
pub const UNSETTLED: &str = "unsettled";

const HELD: &str =
    "a shard is held, and may have forgotten an erasure. It gives no erasable state until `becalm resume`";

#[derive(clap::Args)]
#[command(
    after_help = "The export has all that was acknowledged before it began, but it is no snapshot and no backup. \
                        See docs/operations/export.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The state, as the program names it
    state: String,
    /// A new file to write, in place of standard output. If the command is cut short, run it again to go on
    #[arg(long, value_name = "FILE")]
    to: Option<PathBuf>,
    /// A version of the program that the nodes carry [default: the newest that has the state]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
    /// Give up when nothing more could be read for this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    wait: u32,
}

/// Why an export is unsettled, if it is. Workflows may be in shards that are down, which must not keep an operator from saving a state.
fn doubt(may_be_changed: Result<bool>, state: &str) -> Option<String> {
    let doubt = format!("another version of the program may yet change `{state}`");
    match may_be_changed {
        Ok(may) => may.then_some(doubt),
        Err(error) => Some(format!("{doubt}, for all that is known ({error:#})")),
    }
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let loaded = crate::deployed::program_with_state(&admin, args.program.as_deref(), &args.state)?;
    let program = &loaded.program;
    let state = program.states.iter().find(|state| state.name == args.state).with_context(|| {
        let names = Vec::from_iter(program.states.iter().map(|state| format!("`{}`", state.name)));
        format!("the program has no state `{}`. It has: {}", args.state, names.join(", "))
    })?;

    // This comes before the first key is read, since a workflow may change a key after that, and end before anyone asks.
    let (running, patience) = (Running::even_while_moving(&admin)?, Duration::from_secs(args.wait.into()));
    let are_all_up = running.nodes.len() >= cluster.nodes.iter().filter(|it| !it.is_retired).count();
    let for_the_count = if are_all_up { patience } else { acting::BRIEF_PATIENCE };
    let doubt = doubt(acting::may_be_changed_by_another_version(&running, state.table, for_the_count), &state.name);
    let is_unsettled = doubt.is_some();
    if let Some(doubt) = doubt {
        eprintln!(
            "note: {doubt}, so each line has `\"{UNSETTLED}\":true`, and `becalm send` copies it only with --despite-workflows"
        );
    }

    // A position is a hash, so it means something only under the same seed. A restore keeps that, and the name.
    let subject = format!(
        "`{}` of `{}` ({}, version {:016x}{})",
        state.name,
        cluster.name,
        cluster.load_secrets()?.seed_fingerprint(),
        becalm_emit::version(loaded.to_emit()),
        cluster.restore.as_ref().map_or(String::new(), |id| format!(", restore {id}"))
    );
    let (mut output, mut progress) = match &args.to {
        Some(file) => Output::resume(file, subject).map(|(output, progress)| (Some(output), progress))?,
        None => (None, Progress::default()),
    };
    if progress.hash > 0 {
        eprintln!("Going on after {} keys.", progress.keys);
    }
    let shows_progress = output.is_some() && std::io::stderr().is_terminal();
    let unreadable = match args.program {
        Some(_) => "the cluster has a value that this version cannot read whole: leave out `--program`",
        None => "the cluster has a value that is not of the state's type",
    };
    let (mut moved_at, mut frozen) = (Instant::now(), Vec::new());
    while progress.hash < END_OF_EXPORT {
        let cluster = args.cluster.load()?;
        let admin = Admin::new(&cluster, TIMEOUT)?;
        let mut export = Export::of(&admin, state.table);
        while progress.hash < END_OF_EXPORT {
            let page = export.page(progress.hash, patience, || args.cluster.load()).and_then(|mut page| {
                ensure!(!page.as_mut().is_some_and(ExportPage::take_held_mark), HELD);
                Ok(page)
            });
            if let (Err(_), Some(output)) = (&page, &mut output) {
                output.save(progress)?;
            }
            let advice = if output.is_some() { "; run it again to go on" } else { "" };
            let Some(mut page) = page.with_context(|| format!("the export is unfinished{advice}"))? else { break };
            let passed = Vec::from_iter(page.keys.extract_if(.., |(_, outcome)| *outcome == Outcome::Busy));
            if !passed.is_empty() && frozen.is_empty() {
                if moved_at.elapsed() < patience {
                    break;
                }
                output.iter_mut().try_for_each(|output| output.save_for_good(progress))?;
            }
            moved_at = Instant::now();
            let hex = |key: &[u8]| String::from_iter(key.iter().map(|byte| format!("{byte:02x}")));
            frozen.extend(
                passed.iter().map(|it| key::show(Some(program), key::Of::State(&state.name), &hex(&it.0)).to_string()),
            );
            let mut lines = String::new();
            for (key, outcome) in &page.keys {
                lines += &printable(&line(program, state, key, outcome).context(unreadable)?);
                if is_unsettled {
                    lines.insert_str(lines.len() - 1, &format!(r#","{UNSETTLED}":true"#));
                }
                lines.push('\n');
            }
            progress = Progress {
                hash: page.end,
                keys: progress.keys + page.keys.len() as u64,
                bytes: progress.bytes + lines.len() as u64,
            };
            match &mut output {
                Some(output) => output.append(&lines, progress)?,
                None => std::io::stdout().write_all(lines.as_bytes()).context("cannot write to standard output")?,
            }
            if shows_progress {
                eprint!("{}%, {} keys\r", progress.hash * 100 / END_OF_EXPORT, progress.keys);
            }
        }
    }
    ensure!(
        frozen.is_empty(),
        "the export is unfinished. It has every key but these, which are frozen: {}. End the workflows that hold them, as \
         `becalm status` says, and run it again",
        printable(&frozen.join(", "))
    );
    output.map_or(Ok(()), Output::finish)?;
    eprintln!("Keys of `{}` that were exported: {}.", state.name, progress.keys);
    Ok(())
}

#[test]
fn an_export_goes_on_as_unsettled_if_the_workflows_cannot_be_counted() {
    let uncounted = doubt(Err(anyhow::anyhow!("no majority")), "notes");
    assert!(uncounted.is_some_and(|it| it.contains("`notes`") && it.contains("no majority")));
    assert!(doubt(Ok(true), "notes").is_some() && doubt(Ok(false), "notes").is_none());
}
