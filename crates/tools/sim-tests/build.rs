//! Emits each program as a module, and some of them again with a compiler's mistake in them.
//!
//! The mistakes are made here, on either side of the emitter, so the compiler itself has no trace of them.

use std::path::PathBuf;
use std::{env, fs};

use becalm_emit::{Pass, Passes, Source};
use becalm_ir::{Op, Program, Step};

const PROGRAMS: [(&str, &str); 22] = [
    ("quillmart", "../../../examples/quillmart/quillmart.calm"),
    ("poll", "../../../examples/poll/poll.calm"),
    ("seats", "../../../examples/seats/seats.calm"),
    ("chat", "../../../examples/chat/chat.calm"),
    ("reach", "../../../examples/reach/reach.calm"),
    ("auction", "../../../examples/auction/auction.calm"),
    ("ledger", "../../../examples/ledger/ledger.calm"),
    ("lingering", "lingering.calm"),
    ("oddments", "oddments.calm"),
    ("corners", "corners.calm"),
    ("closes", "closes.calm"),
    ("late_faults", "late_faults.calm"),
    ("half_done", "half_done.calm"),
    ("several_keys", "several_keys.calm"),
    ("rules", "rules.calm"),
    ("limits", "limits.calm"),
    ("expiring", "expiring.calm"),
    ("erasing", "erasing.calm"),
    ("going_on", "going_on.calm"),
    ("deadlines", "deadlines.calm"),
    ("shop", "shop.calm"),
    ("stateless", "stateless.calm"),
];

/// Correct programs that the simulator once failed. The tests of all programs leave them out.
const FALSE_ALARMS: [(&str, &str); 4] = [
    ("many_steps", "many_steps.calm"),
    ("many_checks", "many_checks.calm"),
    ("first_erase", "first_erase.calm"),
    ("stamps", "stamps.calm"),
];

/// Programs that have a test of their own, and that the tests of all programs leave out too.
const APART: [(&str, &str); 2] = [("trials", "../../../examples/trials/trials.calm"), ("bundles", "bundles.calm")];

/// What the edit of `first_erase.calm` puts in the place of its state's `= 0`.
const FIRST_ERASE: &str = r#"= 0 expires after 100 years at Desk ordered "never in practice"
    request forget(user: Text) = DELETE "/users/{user}"
    forget |> once user at Desk[user] for 1 day |> erase Desk[user] within 1 day ordered "a visit may race" |> reply {}"#;

/// Copies of programs that may have changed since seeds were pinned on them.
const PINNED: [(&str, &str); 12] = [
    ("pinned_auction", "pinned/auction.calm"),
    ("pinned_busy_keys", "pinned/busy_keys.calm"),
    ("pinned_chat", "pinned/chat.calm"),
    ("pinned_expiring_quillmart", "pinned/expiring_quillmart.calm"),
    ("pinned_ledger", "pinned/ledger.calm"),
    ("pinned_limited_chat", "pinned/limited_chat.calm"),
    ("pinned_open_auction", "pinned/open_auction.calm"),
    ("pinned_open_ledger", "pinned/open_ledger.calm"),
    ("pinned_poll", "pinned/poll.calm"),
    ("pinned_quillmart", "pinned/quillmart.calm"),
    ("pinned_reach", "pinned/reach.calm"),
    ("pinned_seats", "pinned/seats.calm"),
];

/// The shop's second versions, which between them have every kind of edit that the fingerprint accepts.
const SHOP_EDITS: [&[(&str, &str)]; 3] = [
    // Expressions after the `once`: other branches, another amount, another key and another reply.
    &[
        ("qty > most + 1", "qty > most"),
        ("take qty from", "take (if qty == 2 then 1 else qty) from"),
        ("if qty == 3", "if qty == 2"),
        ("then gift else sku", "then sku else gift"),
        ("Thank you.", "Come again."),
        ("amount > review_above", "amount >= review_above"),
    ],
    // A fold's update, a service's body, and a sum that uses one more setting and so changes the event.
    &[
        ("before + qty + fee", "before + qty + fee + 100"),
        ("json { amount, order }", "json { amount, order, edition: 2 }"),
        ("|> if qty > most + 1", "|> let due = qty + fee + 5 + review_above |> if qty > most + 1"),
        ("charge(qty + fee, id)", "charge(due, id)"),
    ],
    // Settings come and go above the secret, and a reply changes at the gateway. `buy` keeps its version.
    &[
        ("setting most", "setting greeting: Text\nsetting closing_hour: Int(0..23)\nsetting most"),
        ("setting review_above: Int(0..9)\n", ""),
        ("amount > review_above", "amount > closing_hour"),
        ("reply { all, left, total }", "let sold = count(all) |> reply { greeting, sold, left, total }"),
    ],
];

/// Each first text becomes the second.
type Edit = &'static [(&'static str, &'static str)];

/// Carts go out of use, so this must reach keys that nothing writes again.
const NEW_RULE: (&str, &str) =
    ("state posts", "state known at Wall: Flag watch touched[cart] as it |> merge it into known[cart] state posts");

/// The second and third versions of `evolving.calm`.
const EVOLUTION: [Edit; 2] = [
    &[
        ("Int(1..3) }", "Int(1..5), note?: Id }"),
        ("total: Int }", "total: Int, tip?: Int }"),
        ("sad }", "sad, later angry }"),
        ("limit 2", "limit 3"),
        ("Max<Line> }", "Max<Line>, is_here: Flag }"),
        ("into fans[wall]", "into fans[wall] |> merge true into posts[wall][id].is_here"),
        ("request buy(", "request order was buy("),
        ("\nbuy\n", "\norder\n"),
        ("declined: {}", "declined: {} later answer 404 declined: {}"),
        ("|> reply after", "|> merge cart into orders[wall] |> call ship(cart) as sent |> reply after"),
        (
            "state lines",
            r#"role Customer by who: Id, replicas 3
               state orders at Customer: Set<Id>
               state parcels at Customer: Ordered<{ sent: Int, last?: Id }> = { sent: 0 }
               state liked at Customer: Set<Id>
               watch fans[wall] as all |> each fan in all |> merge wall into liked[fan]
               service ship(cart: Id) = POST "http://ship.test" { json { cart } retry for 1 day answer 200 sent: {} }
               request resend(cart: Id, id: Id) = POST "/carts/{cart}/parcels"
               resend |> once id at Customer[cart] |> call ship(cart) as sent
                 |> fold parcels[cart] from old to new = { ..old, sent: old.sent + 1 } ordered "in any order" |> reply new
               state lines"#,
        ),
    ],
    &[
        ("later angry", "angry"),
        NEW_RULE,
        ("sent + 1 }", "sent + 1, last: some(id) }"),
        ("state visits", "state views was visits"),
        ("into visits", "into views"),
        ("state opened at Wall: Flag", "retired state opened"),
        ("|> merge true into opened[wall]", ""),
        ("|> merge true into opened[wall]", ""),
        ("once id at Desk[cart]", "once id at Desk[cart] for 90 days"),
    ],
];

/// Edits of `evolving.calm` that the compiler must refuse, or that it has compiled wrongly.
const BAD_EDITS: [(&str, Edit, Mistake); 5] = [
    ("variant_made_at_once", &[("sad }", "sad, angry }")], Mistake::None),
    (
        "field_folded_at_once",
        &[("total: Int }", "total: Int, tip?: Int }"), ("total + 1 }", "total + 1, tip: some(tip) }")],
        Mistake::None,
    ),
    ("amount_edited", &[("merge 1 into", "merge 2 into")], Mistake::None),
    (
        "new_field_ignored",
        &[("Int(1..3) }", "Int(1..3), note?: Id }")],
        Mistake::Emitted("becalm_data::values_read(gateway::ROUTES, request)", "None"),
    ),
    ("new_rule_not_swept", &[NEW_RULE], Mistake::Emitted("rules: 0x", "rules: 0 & 0x")),
];

enum Mistake {
    None,
    Planned(fn(&mut Program)),
    /// The first of these in the emitted text becomes the second.
    Emitted(&'static str, &'static str),
}

/// The name of each miscompilation, and of the program that it is of.
const MISCOMPILED: [(&str, &str, Mistake); 5] = [
    ("routed_by_the_wrong_key", "chat", Mistake::Planned(route_by_identity)),
    ("rule_left_out", "pinned_reach", Mistake::Planned(|program| drop(program.rules.pop()))),
    ("self_join_on_deltas", "rules", Mistake::Emitted("rule_input(&[0], false)", "rule_input(&[0], true)")),
    ("commit_as_release", "seats", Mistake::Planned(commit_as_release)),
    (
        "merge_not_awaited",
        "poll",
        Mistake::Emitted(
            "BALLOTS.merge(&cx, step::VOTE_MERGE_BALLOTS, writes).await",
            "{ drop(BALLOTS.merge(&cx, step::VOTE_MERGE_BALLOTS, writes)); Merged::Done }",
        ),
    ),
];

fn main() {
    let mut code = String::new();
    let listed = || PROGRAMS.into_iter().chain(PINNED).chain(FALSE_ALARMS).chain(APART);
    let correct = listed().map(|(name, _)| (name, name, Mistake::None));
    for (module, name, mistake) in correct.chain(MISCOMPILED) {
        let path = listed().find(|program| program.0 == name).expect("it is listed").1;
        println!("cargo::rerun-if-changed={path}");
        let text = &fs::read_to_string(path).expect("the program can be read");
        let mut under_test = emit(&mut code, module, name, text, &mistake);
        if module == "shop" {
            let edits = SHOP_EDITS.iter().enumerate().map(|(number, edits)| {
                let edited = edits.iter().fold(text.clone(), |text, (old, new)| replace(&text, old, new));
                emit(&mut code, &format!("edited_shop_{number}"), name, &edited, &mistake)
            });
            under_test += &format!(".with_edits(&[{}])", Vec::from_iter(edits).join(", "));
        }
        if module == "first_erase" {
            let edited = emit(&mut code, "edited_first_erase", name, &replace(text, "= 0", FIRST_ERASE), &mistake);
            under_test += &format!(".followed_by(&[{edited}])");
        }
        if module == "expiring" {
            let kept = emit(&mut code, "answers_kept", name, &text.replace("] for 1 hour", "]"), &mistake);
            code += &format!("pub fn answers_kept() -> ProgramUnderTest {{ {under_test}.followed_by(&[{kept}]) }}\n");
        }
        code += &format!("pub fn {module}() -> ProgramUnderTest {{ {under_test} }}\n");
    }
    emit_evolution(&mut code);
    let all = PROGRAMS.map(|(name, _)| format!("({name:?}, {name})")).join(", ");
    code += &format!("pub const ALL: [(&str, Make); {}] = [{all}];\n", PROGRAMS.len());
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets this"));
    fs::write(out.join("programs.rs"), code).expect("the output can be written");
}

/// Adds `evolving` in its three versions, and the first of those with each bad edit.
fn emit_evolution(code: &mut String) {
    println!("cargo::rerun-if-changed=evolving.calm");
    let text = fs::read_to_string("evolving.calm").expect("the program can be read");
    let edited = |text: &str, edits: &[(&str, &str)]| {
        edits.iter().fold(text.to_owned(), |text, (old, new)| replace(&text, old, new))
    };
    let [first, second, third] = [0, 1, 2].map(|edits| {
        emit(
            code,
            &format!("evolving_{edits}"),
            "evolving",
            &edited(&text, &EVOLUTION[..edits].concat()),
            &Mistake::None,
        )
    });
    *code += &format!("pub fn evolving() -> ProgramUnderTest {{ {first}.followed_by(&[{second}, {third}]) }}\n");
    for (module, edits, mistake) in BAD_EDITS {
        let bad = emit(code, module, "evolving", &edited(&text, edits), &mistake);
        *code += &format!("pub fn {module}() -> ProgramUnderTest {{ {first}.followed_by(&[{bad}]) }}\n");
    }
}

/// Adds a module for each build to `code`, and gives an expression for their `ProgramUnderTest`.
fn emit(code: &mut String, module: &str, name: &str, text: &str, mistake: &Mistake) -> String {
    let mut program = becalm_resolve::resolve(text).expect("the program resolves");
    let checked = becalm_check::check(&program).expect("the program passes");
    if let Mistake::Planned(make) = mistake {
        make(&mut program);
    }
    // Compiled ends would answer in the place of the flow that has this mistake.
    let all = if module == "merge_not_awaited" { Passes::ALL.without(Pass::CompiledEnds) } else { Passes::ALL };
    let [optimised, unoptimised] = [all, Passes::NONE].map(|passes| {
        let emitted = becalm_emit::library(Source { name, text, program: &program, checked: &checked, passes });
        match mistake {
            // The mistake may be in code that only a pass brings about.
            Mistake::Emitted(right, wrong) if passes == all || emitted.contains(right) => {
                replace(&emitted, right, wrong)
            }
            _ => emitted,
        }
    });
    *code += &format!("mod {module} {{ {optimised} }}\n");
    // A program that no pass changes is compiled only once.
    *code += &match optimised == unoptimised {
        true => format!("mod unoptimised_{module} {{ pub use super::{module}::*; }}\n"),
        false => format!("mod unoptimised_{module} {{ {unoptimised} }}\n"),
    };
    let build = |prefix| format!("Emitted {{ gateway: {prefix}{module}::GATEWAY, roles: {prefix}{module}::ROLES }}");
    format!("ProgramUnderTest::new({text:?}, {}, {})", build(""), build("unoptimised_"))
}

fn replace(text: &str, old: &str, new: &str) -> String {
    assert!(text.contains(old), "there is no longer any `{old}` to replace");
    text.replacen(old, new, 1)
}

fn main_lines(program: &mut Program) -> impl Iterator<Item = &mut Step> {
    program.requests.iter_mut().flat_map(|request| &mut request.flow.steps)
}

fn route_by_identity(program: &mut Program) {
    for step in main_lines(program) {
        if let Op::Once { identity, key, .. } = &mut step.op {
            key.value = identity[0].clone();
        }
    }
}

fn commit_as_release(program: &mut Program) {
    for step in main_lines(program) {
        if let Op::Commit { holds } = &step.op {
            step.op = Op::Release { holds: holds.iter().map(|(hold, _)| *hold).collect() };
        }
    }
}
