//! No text makes the compiler panic, overflow its stack or run for ever, and none that it accepts is ill typed.

mod typing;

use becalm_plan::explain::explain;
use becalm_plan::{Passes, plan};
use becalm_syntax::{Style, format, render};
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use std::sync::LazyLock;

/// Runs every stage that will take the text. Gives the title of the first error, if there is one.
fn compile(source: &str) -> Option<String> {
    if let Ok(formatted) = format(source) {
        let ink = |text: &str| text.split_whitespace().collect::<String>();
        assert_eq!(ink(&formatted), ink(source), "formatting changes only white space");
        assert_eq!(format(&formatted).as_ref(), Ok(&formatted), "formatting twice changes nothing more");
    }
    let planned = becalm_resolve::resolve(source)
        .inspect(typing::assert_well_typed)
        .and_then(|program| Ok(explain(&plan(&program, &becalm_check::check(&program)?, Passes::ALL), source)));
    let errors = planned.err()?;
    render(&errors, "hostile.calm", source, Style::Plain);
    Some(errors[0].title.clone())
}

/// Each example, as its words and the single characters between them.
static EXAMPLES: LazyLock<Vec<Vec<String>>> = LazyLock::new(|| {
    let paths = glob::glob(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/*/*.calm")).unwrap();
    let split = |text: String| {
        let code: Vec<_> =
            text.lines().filter(|line| !line.starts_with("//")).flat_map(|line| line.chars().chain(['\n'])).collect();
        code.chunk_by(|left, right| is_word(*left) && is_word(*right)).map(String::from_iter).collect()
    };
    paths.map(|path| split(std::fs::read_to_string(path.unwrap()).unwrap())).collect()
});

fn is_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

fn mutate(pieces: &mut Vec<String>, (kind, here, there, character): (u8, Index, Index, char)) {
    let starts =
        |first: fn(char) -> bool| (0..pieces.len()).filter(|at| pieces[*at].starts_with(first)).collect::<Vec<_>>();
    let (words, lines) = (starts(is_word), starts(|first| first == '\n'));
    let line = |index: Index| {
        let line = index.index(lines.len() - 1);
        lines[line]..lines[line + 1]
    };
    let at = here.index(pieces.len());
    // Changes to whole words and lines often still parse, and so reach the later stages.
    match kind {
        0 => drop(pieces.remove(at)),
        1 => pieces.insert(at, character.to_string()),
        2 => drop(pieces.drain(line(here))),
        3 => {
            let (copy, at) = (pieces[line(there)].to_vec(), line(here).start);
            pieces.splice(at..at, copy);
        }
        _ => pieces[*here.get(&words)] = pieces[*there.get(&words)].clone(),
    }
}

/// These have what no example does, and the fuzzer starts from them too.
#[test]
fn the_simulators_programs_are_well_typed() {
    let paths = Vec::from_iter(glob::glob(concat!(env!("CARGO_MANIFEST_DIR"), "/../sim-tests/*.calm")).unwrap());
    assert!(!paths.is_empty());
    for path in paths {
        let source = std::fs::read_to_string(path.unwrap()).unwrap();
        typing::assert_well_typed(&becalm_resolve::resolve(&source).unwrap());
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 5_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn a_damaged_example_gives_a_plan_or_errors(
        example: Index,
        changes in prop::collection::vec((0..6u8, any::<Index>(), any::<Index>(), any::<char>()), 1..3),
    ) {
        let mut pieces = example.get(&EXAMPLES).clone();
        changes.into_iter().for_each(|change| mutate(&mut pieces, change));
        compile(&pieces.concat());
    }
}

fn request(steps: &str) -> String {
    format!("request go(x0: Int) = POST \"/\"\ngo {steps} |> reply 1\n")
}

fn value(expr: &str) -> String {
    request(&format!("|> let y = {expr}"))
}

fn rule(steps: &str) -> String {
    format!(
        "role R by k: Int, replicas 3  state s at R: Set<Int>  state t at R: Set<Int>
        watch s[k] as all {steps} |> merge y into t[k]"
    )
}

/// `count` lines, in which `#` is the line's number and `@` the number before.
fn chain(line: &str, count: usize) -> String {
    (1..=count).map(|n| line.replace('#', &n.to_string()).replace('@', &(n - 1).to_string()) + "\n").collect()
}

fn nest(open: &str, inner: &str, close: &str, depth: usize) -> String {
    format!("{}{inner}{}", open.repeat(depth), close.repeat(depth))
}

#[test]
fn whatever_can_grow_has_a_limit() {
    let zero = "fn f0(x: Int) -> Int = x\n";
    for (source, expected) in [
        (" ".repeat(300_000), "this program is too long"),
        (value(&"x".repeat(9_000)), "this name is too long"),
        (value(&nest("(", "1", ")", 9_000)), "this is nested too deeply"),
        (value(&nest("\"{", "1", "}\"", 9_000)), "this is nested too deeply"),
        (value(&nest("not ", "true", "", 9_000)), "this is nested too deeply"),
        (value(&nest("", "1", " + 1", 9_000)), "this is nested too deeply"),
        (value(&nest("", "x0", ".a", 9_000)), "this is nested too deeply"),
        (value(&nest("(", "1", &(" + 1".repeat(30) + ")"), 30)), "this is nested too deeply"),
        (value(&format!("[1{}]", " for x in [1]".repeat(9_000))), "this is nested too deeply"),
        (value(&format!("[{}]", "1, ".repeat(9_000))), "too many in a row"),
        (request(&format!("|> {}", nest("if true => ", "reply 1", " |> reply 1", 9_000))), "this is nested too deeply"),
        (request(&"|> let y = 1 ".repeat(9_000)), "this request has too many steps"),
        (rule(&"|> each y in all ".repeat(99)), "this rule has too many steps"),
        (
            rule(&format!("|> each y in [x for x in all{}]", " if true".repeat(58)).repeat(16)),
            "this rule has too many steps",
        ),
        (request(&chain("|> let x# = { a: x@, b: x@ }", 99)), "this type is too large"),
        (request(&chain("|> let x# = [x@]", 99)), "this type is too large"),
        (format!("type T = {}", nest("Set<", "Int", ">", 9_000)), "this is nested too deeply"),
        (chain("type T# = { a: T@, b: T@ }", 99) + "type T0 = Int", "this type is too large"),
        (chain("enum T# { a(T@), b(T@) }", 99) + "type T0 = Int", "this type is too large"),
        (chain("type T@ = T#", 9_000) + "type T9000 = T0", "`T0` is defined in terms of itself"),
        (chain("fn f#(x: Int) -> Int = f@(x) + f@(x)", 99) + zero, "this program is too large"),
        (chain("fn f#(x: Int) -> Int = f@(x)", 5_000) + zero, "this function is nested too deeply"),
        (chain("type T# = Missing#", 9_000), "there is no type called `Missing1`"),
    ] {
        assert_eq!(compile(&source).as_deref(), Some(expected), "{}", &source[..source.len().min(99)]);
    }
}

#[test]
fn what_one_iteration_of_a_loop_or_one_call_can_do_has_a_limit() {
    let sum = |doublings| (0..doublings).fold("x0".to_owned(), |sum, _| format!("({sum} + {sum})"));
    let states = "role R by k: Int, replicas 3  state s at R: Set<Int>  state t at R: Set<Int>\n";
    // At `@` each has 511 nodes or 1,023; and at `#` half as many, so that only both together are too many.
    for (place, what) in [
        (value("[1 for a in [1] if @ > 0]"), "step"),
        (request("|> merge 1 into s[1] for a in [1] if # > 0 if # > 1"), "step"),
        (request("|> if true => reply [@ for a in [1]]"), "answer"),
        ("fn f(x0: Int) -> Int = @".into(), "function"),
        ("watch s[k] as all |> each x0 in all |> filter # > 0 |> merge # into t[k]".into(), "rule"),
        ("state o at R: Ordered<List<Int>> = [@ for x0 in [1]]".into(), "initial value"),
        (
            r#"service ask(x0: Int) = POST "http://a.test/" { json { a: @ } retry for 1 day answer 200 yes: {} }"#
                .into(),
            "service",
        ),
    ] {
        let with =
            |doublings| states.to_owned() + &place.replace('@', &sum(doublings)).replace('#', &sum(doublings - 1));
        assert_eq!(compile(&with(8)), None, "{place}");
        assert_eq!(compile(&with(9)), Some(format!("this {what} is too large")), "{place}");
    }
}

/// `count` copies of `part`, numbered at `#`, with commas between them.
fn several(part: &str, count: usize) -> String {
    chain(&format!("{part},"), count).replace('\n', "").trim_end_matches(',').to_owned()
}

/// A request that has a variable `b` of a type with 1,846 parts, and whose `arm` is resolved 120 times.
fn in_a_shared_arm(arm: &str) -> String {
    format!(
        r#"type A = {{ {} }}  type B = {{ {} }}  role R by k: Int, replicas 3
        service ask() = POST "http://a.test/" {{ json {{}} retry for 1 day answer 200 yes: {{}} {} }}
        request go(b: B, lost: Missing, n: Int) = POST "/"
        go |> once n at R[n] ordered "x" |> call ask() as yes else {} => {arm} |> reply 1"#,
        several("a#: Int", 40),
        several("b#: A", 45),
        chain("answer 200 no#: {}", 120),
        several("no#", 120),
    )
}

/// Nothing is timed: a stage that did any of these the long way would take many minutes, or hours.
#[test]
fn work_that_can_multiply_is_done_once_or_given_up() {
    let guards = nest("(if ", "x0", " > 0 then 1 else 0)", 30);
    assert_eq!(compile(&request(&format!("|> let y = {guards} ").repeat(250))), None);

    let tallies = nest("tally [a => 1 for a, b in ", "[1 => 1]", "]", 30);
    assert_eq!(compile(&rule(&format!("|> let y = count({tallies})"))), None);

    let large = format!("reply {{ {} }}", several(&format!("c#: {{ {} }}", several("d#: b == b", 100)), 150));
    let sound = |source: String| source.replace("lost: Missing, ", "");
    assert_eq!(compile(&sound(in_a_shared_arm(&large))).as_deref(), Some("this program is too large"));

    let failing = several(&format!("[{}]", several("lost", 200)), 200);
    let source = in_a_shared_arm(&format!("let y: List<List<B>> = [{failing}] |> reply 1"));
    assert_eq!(compile(&source).as_deref(), Some("there is no type called `Missing`"));
}

#[test]
fn what_is_copied_for_every_use_is_no_larger_than_its_type() {
    let variants = several("v#", 250);
    let source = format!("enum E {{ {variants}, some_int(Int) }} type T = Text(1..9, \"a-zb-yc-xd0-45-9\")\n");
    let program = becalm_resolve::resolve(&(source + &value("some_int(x0)"))).unwrap();
    let shapes = becalm_check::check(&program).unwrap().shapes;
    assert!(matches!(shapes.last(), Some(becalm_check::Shape::Parts(parts)) if parts.len() == 1));
    let becalm_ir::Type::Text(Some(rule)) = &program.aliases[0].1 else { unreachable!() };
    assert_eq!(rule.alphabet, Some(vec![(b'0', b'4'), (b'5', b'9'), (b'a', b'z')]));
}

#[test]
fn the_checker_gives_no_more_errors_than_anyone_would_read() {
    let program = becalm_resolve::resolve(&request(&"|> release x0 ".repeat(200))).unwrap();
    assert_eq!(becalm_check::check(&program).unwrap_err().len(), becalm_syntax::MAX_DIAGNOSTICS);
}

#[test]
fn a_program_at_the_limits_fits_in_the_stack_of_a_thread() {
    let deepest = format!("|> let y = {}", nest("(1 + ", "f120(x0)", ")", 30));
    let functions = chain("fn f#(x: Int) -> Int = f@(x)", 120) + "fn f0(x: Int) -> Int = x\n";
    let arms = format!("|> if true => {}", nest("if true => ", "reply 1", " |> reply 1", 60));
    assert_eq!(compile(&(request(&format!("{}{deepest}", "|> let y = 1 ".repeat(250))) + &functions)), None);
    assert_eq!(compile(&request(&arms)), None);
}
