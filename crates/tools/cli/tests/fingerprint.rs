//! Which edits give a workflow a new version, and which change the fingerprint by which data of formats 18 and 19 knows its program.

use becalm_emit::{Fingerprint, Pass, Passes, Source};

const PROGRAM: &str = include_str!("fingerprint.calm");

fn with_source<T>(text: &str, passes: Passes, emit: impl FnOnce(Source) -> T) -> T {
    let program = becalm_resolve::resolve(text).unwrap_or_else(|errors| panic!("{errors:?} in\n{text}"));
    let checked = becalm_check::check(&program).unwrap_or_else(|errors| panic!("{errors:?} in\n{text}"));
    emit(Source { name: "p", text, program: &program, checked: &checked, passes })
}

fn fingerprint(text: &str) -> Fingerprint {
    with_source(text, Passes::ALL, |source| becalm_emit::fingerprint(source.program, source.checked))
}

/// The edit replaces every `old` with `new`. Several edits are separated by `;;`.
fn edited(old: &str, new: &str) -> String {
    old.split(";;").zip(new.split(";;")).fold(PROGRAM.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "there is no `{old}`");
        text.replace(old, new)
    })
}

fn objection(text: &str) -> Option<String> {
    let [before, after] = [PROGRAM, text].map(fingerprint);
    (before != after).then(|| becalm_cluster::differences(&before, &after))
}

/// The step and the version that the gateway names for each workflow.
fn workflows(text: &str) -> Vec<(String, String)> {
    let code: String = with_source(text, Passes::ALL, becalm_emit::library).split_whitespace().collect();
    let arguments = code.split("flow::once(").skip(1).map(|call| Vec::from_iter(call.split(',').take(4)));
    let value = |constant: &str| {
        let (module, name) = constant.split_once("::").unwrap();
        let after = |text: &'_ str, start: &str| text.split_once(start).unwrap().1.to_owned();
        let declaration = after(&after(&code, &format!("pubmod{module}{{")), &format!("pubconst{name}:"));
        after(declaration.split_once(';').unwrap().0, "=")
    };
    arguments.map(|arguments| (value(arguments[1]), value(arguments[3]))).collect()
}

/// Checks that the edit is accepted and moves no step, and says which workflows it gives a new version.
fn new_versions(old: &str, new: &str) -> Vec<bool> {
    let text = edited(old, new);
    assert_eq!(objection(&text), None, "`{old}` to `{new}`");
    let pairs = workflows(PROGRAM).into_iter().zip(workflows(&text));
    pairs.inspect(|(old, new)| assert_eq!(old.0, new.0)).map(|(old, new)| old.1 != new.1).collect()
}

#[test]
fn these_edits_change_no_workflow() {
    for (old, new) in [
        ("// One of", "\n\n//   Some of"),
        ("one purchase for an id", "because"),
        ("doubled", "twice"),
        ("Id", "Name"),
        ("reply banner", "let greeting = \"{banner}!\" |> reply { greeting }"),
        ("There is no such user.", "Who?"),
        ("reply \"too many\"", "reply qty"),
        ("setting banner", "setting closing_hour: Int = 18\nsetting banner"),
        ("setting banner: Text = \"hello\"\n;;reply banner", ";;reply \"hello\""),
        ("fee: Int = 1", "fee: Int(0..9) = 2"),
        ("fn tag", "fn unused(n: Int) -> Int = n\nfn tag"),
    ] {
        assert_eq!(new_versions(old, new), [false, false], "`{old}` to `{new}`");
    }
}

#[test]
fn these_edits_give_one_workflow_a_new_version() {
    for (old, new) in [
        ("qty * 100", "qty * 100 + 5"),
        ("2 * n", "3 * n"),
        ("take qty", "take 1"),
        ("qty == 3", "qty == 4"),
        ("price + fee", "price"),
        ("price + fee", "price + quorum"),
        ("reply { after }", "reply { before, after }"),
        ("json { amount }", "json { amount, currency: \"usd\" }"),
        ("/charge", "/v2/charge"),
        ("paid: { id: Text }", "paid: { id: Text } unless { busy: Bool } if it.busy"),
        ("paid: { id: Text }", "paid: { id: Text } when in doubt needs \"Replayed: true\""),
        ("|> commit stock", "|> let unused = 1 |> commit stock"),
        ("price", "cost"),
    ] {
        assert_eq!(new_versions(old, new), [true, false], "`{old}` to `{new}`");
    }
}

#[test]
fn each_part_of_an_answers_provisos_is_in_the_version() {
    let provisos = [
        "unless { n: Int }",
        "unless { m: Int }",
        "unless { n: Int } if it.n > 0",
        "when in doubt needs \"A: b\"",
        "when in doubt needs \"A: c\"",
        "when in doubt needs \"A: b\" or { n: Int }",
        "when in doubt needs \"A: b\" or { n: Int } if it.n > 0",
        "unless { n: Int } when in doubt needs \"A: b\"",
    ];
    let version = |it| workflows(&edited("paid: { id: Text }", &format!("paid: {{ id: Text }} {it}"))).remove(0).1;
    assert_eq!(std::collections::BTreeSet::from(provisos.map(version)).len(), provisos.len());
}

/// A workflow is replayed only by its own version, so a replay is charged exactly what the first run was.
#[test]
fn an_edit_that_changes_only_what_a_workflow_spends_gives_it_a_new_version() {
    for (old, new) in [
        ("doubled(price)", "2 * price"),
        ("= 2 * n", "= let spare = [n, n]; 2 * n"),
        ("= 2 * n", "= twice(n)\nfn twice(n: Int) -> Int = 2 * n"),
        ("|> commit stock", "|> commit stock |> let kept_through_the_call = id"),
        ("before + price", "let spare = [qty]; before + price"),
    ] {
        assert_eq!(new_versions(old, new), [true, false], "`{old}` to `{new}`");
    }
}

#[test]
fn every_other_edit_changes_the_fingerprint_by_name() {
    let (shipment, returned) = ("enum Shipment { shipment(Text) }\n", "enum Return { order(Text) }\n");
    let enums = [format!("{shipment}{returned}"), format!("{returned}{shipment}")];
    let like = "request like(item: Id, user: Int) = POST \"/items/{item}/fans\"\n";
    let requests = [format!("{like};;request receive"), format!(";;{like}request receive")];
    let limit =
        "Set<Int> limit 3 ordered \"first come\"\n;;fans[item] else full => error 413 \"full\" \"Full.\" |> reply";
    for (old, new, named) in [
        (&enums[0][..], &enums[1][..], "enum `Return` was moved ahead of enum `Shipment`"),
        (&requests[0], &requests[1], "request `like` was moved ahead of request `receive`"),
        ("order(Text)", "order(Text), gift", "enum `Return` was changed"),
        ("1..64", "1..80", "role `Desk` was changed"),
        ("item: Id, replicas 3", "item: Id, replicas 5", "role `Stock` was changed"),
        ("Set<Int>\n;;fans[item] |> reply", limit, "state `fans` was changed"),
        ("Ordered<Int> = 0", "Ordered<Int> = 1", "state `takings` was changed"),
        ("state points", "state more at Stock: Flag\nstate points", "state `more` was added"),
        ("popular", "liked", "state `popular` was removed"),
        ("23 hours", "24 hours", "service `charge` was changed"),
        ("answer 200", "answer 201", "service `charge` was changed"),
        ("bearer pay_key", "bearer admin_token", "service `charge` was changed"),
        (" bearer admin_token", "", "request `receive` was changed"),
        ("merge 1 into", "merge 2 into", "request `receive` was changed"),
        ("user < 0", "user < 1", "request `like` was changed"),
        ("merge user into", "merge user + 1 into", "request `like` was changed"),
        ("error 400", "error 404", "request `like` was changed"),
        ("/buy/", "/purchase/", "request `buy` was changed"),
        ("qty > 8", "qty > 7", "request `buy` was changed"),
        ("qty > 8", "most > 8", "request `buy` was changed"),
        ("qty + 7", "qty * 7", "request `buy` was changed"),
        ("|> once tagged", "|> let unused = 1 |> once tagged", "request `buy` was changed"),
        ("a{id}", "b{id}", "request `buy` was changed"),
        ("= tag(id)", "= tag(item)", "request `buy` was changed"),
        ("once tagged", "once id", "request `buy` was changed"),
        ("tagged at Desk[id]", "tagged at Desk[item]", "request `buy` was changed"),
        ("|> commit stock", "|> release stock", "request `buy` was changed"),
        ("|> commit stock", "|> commit stock |> if qty == 1 => reply 1", "request `buy` was changed"),
        ("qty + 0", "qty + 1", "request `give_back` was changed"),
        ("by order(id)", "by order(item)", "request `give_back` was changed"),
        ("count(votes)", "count(votes) + 1", "rule 1 (on `fans`) was changed"),
        ("quorum: Int = 10", "quorum: Int = 3", "setting `quorum` was changed"),
        ("merge 10 into", "merge 20 into", "rule 2 (on `fans`) was changed"),
        (
            "by user",
            "by user\nwatch popular[item] as it |> merge it into popular[\"any\"]",
            "rule 3 (on `popular`) was added",
        ),
    ] {
        let objection = objection(&edited(old, new)).unwrap_or_else(|| panic!("`{old}` to `{new}` was accepted"));
        assert!(objection.contains(named), "`{old}` to `{new}`: {objection}");
    }
}

/// Two workflows may make the same increment, and it would count twice if their amounts differed.
#[test]
fn the_amount_of_an_increment_cannot_be_edited_through_the_step_that_gives_it() {
    let program = r#"
        role Desk by id: Text, replicas 3
        state asked at Desk: Ordered<Int> = 0
        state total at Desk: Counter
        request credit(id: Text, attempt: Int, amount: Int) = POST "/credits/{id}"
        credit
          |> once attempt at Desk[id] ordered "one run for an attempt"
          |> fold asked[id] from before to cents = amount * 100 ordered "the last attempt is shown"
          |> merge cents into total[id] by id
          |> reply {}"#;
    assert_ne!(fingerprint(program), fingerprint(&program.replace("amount * 100", "amount * 100 + 1")));
}

/// The first version would have the group of a frozen key thaw it, while the second holds it in the group of "all".
#[test]
fn an_edit_cannot_move_a_seal_away_from_the_group_of_its_key() {
    let program = r#"
        role Desk by id: Text, replicas 3
        state votes at Desk: Set<Text> sealed with {}
        request finish(id: Text) = POST "/polls/{id}"
        finish
          |> once id at Desk["all"] global "polls are few" ordered "the first counts"
          |> seal votes["all"] global "one poll" as cast ordered "a late vote is lost"
               else sealed, busy, unavailable => reply 0
          |> commit cast with {}
          |> reply 1"#;
    let [before, after] = [program, &program.replace(r#"votes["all"]"#, r#"votes["other"]"#)].map(fingerprint);
    let objection = becalm_cluster::differences(&before, &after);
    assert!(objection.contains("sealing of `votes` by its own key was removed"), "{objection}");
}

/// So the fingerprint and every version are the same in both builds, and either finishes what the other began.
#[test]
fn the_passes_only_add_schedules_and_ends() {
    let builds = [Passes::NONE, Passes::ALL.without(Pass::CompiledEnds), Passes::ALL];
    let [plain, optimised, with_ends] = builds.map(|passes| with_source(QUILLMART, passes, becalm_emit::library));
    let mut lines = with_ends.lines();
    for line in optimised.lines().filter(|line| line.trim() != "ends: None,") {
        assert!(lines.any(|it| it == line), "compiled ends have changed `{line}`");
    }
    assert!(optimised.contains("cx.schedule(") && !plain.contains("cx.schedule("));
    let statements = |code: &str| {
        let code = code.lines().filter(|line| !line.trim_start().starts_with("//")).flat_map(str::split_whitespace);
        let code = String::from_iter(code);
        let after = code.split("cx.schedule(").skip(1).map(|rest| rest.split_once(';').unwrap().1);
        String::from_iter(code.split("cx.schedule(").take(1).chain(after))
    };
    assert!(statements(&plain) == statements(&optimised));
}

const QUILLMART: &str = include_str!("../../../../examples/quillmart/quillmart.calm");

/// The id of each step, and the version of each workflow. An idempotency key follows from the ids of a `once` and a call.
fn ids_and_versions(text: &str) -> (Vec<u32>, Vec<u64>) {
    with_source(text, Passes::ALL, |Source { program, .. }| {
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        let versions = becalm_emit::workflow_versions(program).into_iter().map(|(_, version)| version);
        (steps.map(|step| step.id).collect(), versions.collect())
    })
}

fn quillmart_without_expiry() -> String {
    let lines = QUILLMART.split_inclusive('\n').filter(|line| !line.starts_with("  expires after"));
    lines.collect::<String>().replace(" for 7 years", "").replace(" for 90 days", "")
}

#[test]
fn adding_expiry_changes_no_fingerprint_id_or_version() {
    let text = quillmart_without_expiry();
    let lifetimes = |text: &str| with_source(text, Passes::ALL, |source| source.program.lifetimes().count());
    assert_eq!((lifetimes(&text), lifetimes(QUILLMART)), (0, 3));
    assert_eq!(fingerprint(&text), fingerprint(QUILLMART));
    assert_eq!(ids_and_versions(&text), ids_and_versions(QUILLMART));
}

#[test]
fn adding_an_expired_arm_changes_only_its_workflows_version() {
    let arm = "else expired => if id == \"\" => reply 0 |> let n = 1 |> reply n";
    let text = QUILLMART.replace(
        "else sealed => error 409 \"cart_sealed\" \"Another",
        &format!("{arm} else sealed => error 409 \"cart_sealed\" \"Another"),
    );
    assert_eq!(fingerprint(&text), fingerprint(QUILLMART));
    let ((mut ids, versions), (old_ids, old_versions)) = (ids_and_versions(&text), ids_and_versions(QUILLMART));
    assert_eq!(ids.len(), old_ids.len() + 2);
    ids.retain(|id| old_ids.contains(id));
    assert_eq!(ids, old_ids);
    let the_arm = |text: &str| {
        with_source(text, Passes::ALL, |Source { program, .. }| {
            let arms = program.requests.iter().flat_map(|it| it.flow.all_steps()).flat_map(|step| &step.arms);
            let expired = arms.filter(|arm| arm.outcome == becalm_ir::Outcome::Expired);
            Vec::from_iter(expired.flat_map(|arm| arm.flow.all_steps()).map(|step| step.id))
        })
    };
    assert!(the_arm(&text).iter().all(|id| !old_ids.contains(id)), "the arm has taken the id of another step");
    assert_ne!(versions, old_versions);
}
