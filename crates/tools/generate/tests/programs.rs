//! The generator against the front end: every program is accepted, and together they use the whole language.

use becalm_generate::{Coverage, generate};
use becalm_syntax::{Style, render};

#[test]
fn programs_pass_the_checker_and_cover_the_language() {
    let mut coverage = Coverage::default();
    for seed in 0..500 {
        let source = generate(seed);
        let checked =
            becalm_resolve::resolve(&source).and_then(|program| Ok((becalm_check::check(&program)?, program)));
        let (checked, program) = checked
            .unwrap_or_else(|errors| panic!("{}", render(&errors, &format!("{seed}.calm"), &source, Style::Plain)));
        coverage.add(&program, !checked.recursive_rules.is_empty());
    }
    // How many things there are of each kind. Every one is in at least 1 program in 20.
    let everything = [
        ("arms", 7),
        ("binary", 15),
        ("builtins", 13),
        ("clauses", 4),
        ("expressions", 19),
        ("mechanisms", 11),
        ("operators", 16),
        ("replicas", 2),
        ("several keys", 4),
        ("states", 9),
    ];
    let common = coverage.0.iter().map(|(kind, things)| (*kind, things.values().filter(|count| **count >= 25).count()));
    assert_eq!(common.collect::<Vec<_>>(), everything, "{coverage}");
}

#[test]
fn a_seed_decides_its_program() {
    assert_eq!(generate(7), generate(7));
    assert_ne!(generate(7), generate(8));
}
