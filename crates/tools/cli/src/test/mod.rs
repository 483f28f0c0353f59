//! `becalm test`: runs the tests that lie beside a program in the reference interpreter, each in many orders.

mod clients;
mod order;
mod races;
mod run;
mod search;
mod show;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use becalm_ir::{Program, Span, Suite, Test};
use becalm_syntax::TESTS_EXTENSION;

use crate::load::{Source, load};
use crate::terminal::printable;
use search::{Effort, Verdict};

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, a folder with exactly one, or its .calmtest file
    #[arg(default_value = ".")]
    path: PathBuf,
    /// Run only the tests that have this in their names
    #[arg(long, value_name = "TEXT")]
    only: Option<String>,
    /// Try each test in this many orders [default: 500, or fewer for a long test]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    orders: Option<u32>,
    /// Draw other random orders
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// A program with its tests.
struct Tested {
    program: Program,
    suite: Suite,
    /// What all spans point into: the tests, and from `program_start` on the program.
    text: String,
    program_start: usize,
    /// The name of the program's file.
    program_name: String,
}

pub fn run(args: Args) -> Result<()> {
    let is_tests = args.path.extension().is_some_and(|extension| extension == TESTS_EXTENSION);
    let program = load(&if is_tests { args.path.with_extension("calm") } else { args.path })?.source;
    let path = program.path_of_tests();
    ensure!(path.exists(), "{} has no tests: write them in {}", program.path.display(), path.display());
    let source = Source::read(&path)?;
    let tested = Tested::new(&program, &source)?;
    let is_wanted = |test: &&Test| args.only.as_ref().is_none_or(|part| test.name.contains(part));
    let tests = Vec::from_iter(tested.suite.tests.iter().filter(is_wanted));
    ensure!(!tests.is_empty(), "{} has no {}test", path.display(), if args.only.is_some() { "such " } else { "" });

    let effort = Effort { orders: args.orders.map(|orders| orders as usize), seed: args.seed };
    let (mut failures, mut tried) = (Vec::new(), BTreeSet::new());
    for (test, verdict) in tests.iter().zip(judge_all(&tested, &tests, effort)) {
        let name = printable(&test.name);
        match verdict {
            Verdict::Passed { orders, marks } => {
                println!("ok      {name} ({orders} order{})", if orders == 1 { "" } else { "s" });
                tried.extend(marks);
            }
            Verdict::Failed(error) => {
                println!("FAILED  {name}");
                failures.push(*error);
            }
        }
    }
    if !failures.is_empty() {
        source.print(&failures, becalm_syntax::render);
    }
    ensure!(failures.is_empty(), "{} of {} tests failed", failures.len(), tests.len());
    println!("{} test{} passed.", tests.len(), if tests.len() == 1 { "" } else { "s" });
    if args.only.is_none() {
        report_marks(&tested, &tried);
    }
    Ok(())
}

/// Gives the verdicts in the order of the tests. Each depends only on its test and the effort.
fn judge_all(tested: &Tested, tests: &[&Test], effort: Effort) -> Vec<Verdict> {
    let next = AtomicUsize::new(0);
    let work = || {
        let indexes = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(indexes.map_while(|index| Some((index, search::judge(tested, tests.get(index)?, effort)))))
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(tests.len());
    let mut verdicts = std::thread::scope(|scope| {
        // The interpreter recurses as deeply here as on the main thread of `run`.
        let start = |_| std::thread::Builder::new().stack_size(8 << 20).spawn_scoped(scope, work).expect("a thread");
        let workers = Vec::from_iter((0..threads).map(start));
        Vec::from_iter(workers.into_iter().flat_map(|worker| worker.join().expect("the interpreter does not panic")))
    });
    verdicts.sort_by_key(|(index, _)| *index);
    verdicts.into_iter().map(|(_, verdict)| verdict).collect()
}

fn report_marks(tested: &Tested, tried: &BTreeSet<Span>) {
    let (marks, out_of_reach) = (races::marks(&tested.program), races::marks_out_of_reach(&tested.program));
    let list =
        |(span, reason): (&Span, &&str)| println!("  {}  {}", printable(&tested.place_of(*span)), printable(reason));
    let untried = Vec::from_iter(marks.iter().filter(|(span, _)| !tried.contains(span)));
    if !untried.is_empty() {
        println!("\nNo test has made {} of the {} marked races go both ways:", untried.len(), marks.len());
        untried.into_iter().for_each(list);
    } else if !marks.is_empty() {
        let which = if out_of_reach.is_empty() { "" } else { " that a test can try" };
        println!("Every marked race{which} has gone both ways.");
    }
    if !out_of_reach.is_empty() {
        println!("\nNo test can try these marks, since a test has one clock, and changes no setting or claim:");
        out_of_reach.iter().for_each(list);
    }
}

impl Tested {
    fn new(program: &Source, tests: &Source) -> Result<Tested> {
        let text = format!("{}\n{}", tests.text, program.text);
        let (analysis, suite) = becalm_resolve::analyse_tests(&text, tests.text.len());
        if !analysis.diagnostics.is_empty() {
            return Err(tests.reject(&analysis.diagnostics));
        }
        let program_name = program.path.file_name().unwrap_or_default().display().to_string();
        Ok(Tested { program: analysis.program, suite, text, program_start: tests.text.len() + 1, program_name })
    }

    /// The line of a span, in whichever file it is.
    fn line_of(&self, span: Span) -> usize {
        let start = if span.start >= self.program_start { self.program_start } else { 0 };
        1 + self.text[start..span.start].matches('\n').count()
    }

    /// `file:line`, for a span of the program.
    fn place_of(&self, span: Span) -> String {
        format!("{}:{}", self.program_name, self.line_of(span))
    }
}
