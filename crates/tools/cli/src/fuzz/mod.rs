//! `becalm fuzz`: tests the compiler on random programs, each of which must check, compile and pass `becalm sim`.
//! Each is then edited at random, and must pass again while the edits that a cluster would accept are rolled out.
//! As in any simulation, a seed runs the optimised build, the unoptimised one, or a mixture of the two.

mod edits;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::thread;

use anyhow::{Result, ensure};
use becalm_generate::{
    Coverage, generate, with_an_erasure, with_deadlines, with_early_answers, with_flows, with_lifetimes,
    with_live_requests, with_pages, with_time, with_tokens, with_webhooks,
};
use becalm_launch::Simulated;

use crate::load::{Loaded, load_leniently};

#[derive(clap::Args)]
pub struct Args {
    /// How many programs to make
    #[arg(long, default_value_t = 16, value_name = "N")]
    programs: u64,
    /// The number of the first; a number always gives the same program
    #[arg(long, default_value_t = 0, value_name = "P")]
    from: u64,
    /// How many seeds to simulate for each
    #[arg(long, default_value_t = 20, value_name = "K")]
    seeds: u64,
    /// How many programs to simulate at once [default: one for each core]
    #[arg(long, value_name = "N")]
    jobs: Option<std::num::NonZeroUsize>,
    /// Where the programs and the simulator's reports are put
    #[arg(long, default_value = ".becalm/fuzz")]
    dir: PathBuf,
    /// More options for `becalm sim`, after `--`
    #[arg(last = true, value_name = "OPTIONS")]
    rest: Vec<String>,
}

/// What the simulator said of one program.
struct Verdict {
    passed: bool,
    report: String,
}

/// Every other program has lifetimes, and every other one of those an `erase`. One in three answers early, and
/// two in three have deadlines. One in five needs signed tokens.
fn program_with_number(number: u64) -> String {
    let compiles =
        |text: &str| becalm_resolve::resolve(text).is_ok_and(|program| becalm_check::check(&program).is_ok());
    type Addition = fn(&str, &becalm_ir::Program, u64, fn(&str) -> bool) -> String;
    let additions: &[(bool, Addition)] = &[
        (number % 3 == 2, with_early_answers),
        (number % 3 != 1, with_deadlines),
        (number % 2 == 1, with_lifetimes),
        (number % 4 == 3, with_an_erasure),
        (number % 5 == 2, with_tokens),
        (number >= 16 && number % 5 < 3, with_time),
        (number >= 32 && !number.is_multiple_of(3), with_webhooks),
        (number >= 32, with_pages),
        (number >= 32, with_live_requests),
        (number >= 16 && number.is_multiple_of(2), with_flows),
    ];
    additions.iter().fold(generate(number), |text, &(is_wanted, add)| match becalm_resolve::resolve(&text) {
        Ok(program) if is_wanted => add(&text, &program, number, compiles),
        _ => text,
    })
}

pub fn run(args: Args) -> Result<()> {
    becalm_cluster::own_folder(&args.dir)?;
    let write_and_load = |number| {
        let path = args.dir.join(format!("p{number}.calm"));
        fs::write(&path, program_with_number(number))?;
        load_leniently(&path)
    };
    let programs: Vec<Loaded> = (args.from..args.from + args.programs).map(write_and_load).collect::<Result<_>>()?;
    let mut tally = edits::Tally::default();
    let edited = programs.iter().zip(args.from..).map(|(program, number)| edits::apply(program, number, &mut tally));
    let edited: Vec<Vec<Loaded>> = edited.collect::<Result<_>>()?;
    let edits = Vec::from_iter(edited.iter().map(|versions| Vec::from_iter(versions.iter().map(Loaded::to_emit))));
    let sources = programs.iter().zip(&edits).map(|(it, edits)| Simulated { source: it.to_emit(), edits });
    let sources: Vec<_> = sources.collect();
    let simulators = becalm_launch::build_simulators(&sources, &args.dir.join("bin"))?;

    let runs = programs.iter().zip(&edited).zip(&simulators).zip(args.from..);
    let queue = Mutex::new(runs.flat_map(|(((it, edited), simulator), number)| {
        [&[][..], edited].map(|edit| (simulator, &it.source.path, edit, number))
    }));
    let next = || queue.lock().expect("no thread panics").next();
    let work = || -> Result<Vec<Verdict>> {
        std::iter::from_fn(next)
            .map(|(simulator, program, edit, number)| simulate(simulator, program, edit, number, &args))
            .collect()
    };
    let jobs = args.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let verdicts = thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().map(|worker| worker.join().expect("no thread panics")).collect::<Result<Vec<_>>>()
    })?;
    let verdicts: Vec<_> = verdicts.into_iter().flatten().collect();

    let mut coverage = Coverage::default();
    programs.iter().for_each(|it| coverage.add(&it.program, !it.checked.recursive_rules.is_empty()));
    println!("How many programs have each part of the language:\n{coverage}");
    println!("What became of each kind of edit:\n{tally}");
    print_counts(&verdicts);
    let failed = verdicts.iter().filter(|verdict| !verdict.passed).count();
    ensure!(failed == 0, "{failed} of {} simulations failed", verdicts.len());
    println!(
        "\n{} programs, {} seeds each, and as many with their edits: no promise was broken",
        args.programs, args.seeds
    );
    Ok(())
}

/// Saves the report beside the program. Of a failure, it prints the finding and the command that replays it.
fn simulate(simulator: &Path, program: &Path, edits: &[Loaded], number: u64, args: &Args) -> Result<Verdict> {
    // A seed chooses the faults, so each program gets seeds of its own.
    let seeds = ["--from", &(number * args.seeds).to_string(), "--seeds", &args.seeds.to_string()];
    let option = edits.iter().flat_map(|it| ["--edit".as_ref(), it.source.path.as_os_str()]);
    let output = Command::new(simulator)
        .arg(program)
        .args(option)
        .args(["--counts", "--jobs", "1"])
        .args(seeds)
        .args(&args.rest)
        .output()?;
    let report = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    let saved = edits.last().map_or(program, |it| &it.source.path).with_extension("txt");
    fs::write(&saved, &report)?;
    if !output.status.success() {
        let finding = report
            .lines()
            .skip_while(|line| !line.starts_with("seed "))
            .take(2)
            .chain(report.lines().last())
            .collect::<Vec<_>>()
            .join("\n");
        println!("{} ({}):\n{finding}\n", saved.display(), output.status);
    }
    Ok(Verdict { passed: output.status.success(), report })
}

/// Adds up the reports' tables, whose rows are `TIMES SEEDS WHAT`, without what is particular to one program.
fn print_counts(verdicts: &[Verdict]) {
    let mut counts = BTreeMap::<String, u64>::new();
    for row in verdicts.iter().filter(|verdict| verdict.passed).flat_map(|verdict| verdict.report.lines()) {
        let words: Vec<_> = row.split_whitespace().collect();
        let (times, what) = match words[..] {
            [_, _, "step:", ..] => continue,
            [times, _, "answer:", _request, status] => (times, format!("answer: {status}")),
            [times, _, "answer:", _request, "no", "reply"] => (times, "answer: no reply".to_owned()),
            [times, _, kind, ..] if kind.ends_with(':') => (times, words[2..].join(" ")),
            _ => continue,
        };
        *counts.entry(what).or_default() += times.parse::<u64>().unwrap_or(0);
    }
    println!("How often each thing happened when they ran:");
    counts.iter().for_each(|(what, times)| println!("{times:>12}  {what}"));
}
