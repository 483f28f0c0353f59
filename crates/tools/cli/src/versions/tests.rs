//! Chains of edits in one folder, with no nodes.

use std::fs;

use super::*;

const FUND: &str = r#"role Fund by fund: Text, replicas 3
    state total at Fund: Counter
    request show(fund: Text) = GET "/funds/{fund}"
    show |> read total[fund] as cents |> reply so far cents
"#;
const PLEDGE: &str = r#"request pledge(fund: Text, id: Int) = POST "/funds/{fund}"
    pledge |> merge 1 into total[fund] by id |> reply {}
"#;
const BADGES: &str = r#"role User by user: Text, replicas 3
    enum Badge { bronze, silver }
    state badges at User: Set<Badge>
    request award(user: Text, badge: Badge) = POST "/badges/{user}"
    request visit(user: Text) = POST "/visits/{user}"
    award |> merge badge into badges[user] |> reply {}
    visit |> once user at User[user] |> read badges[user] as all ordered "those of the moment"
      |> reply [match badge { bronze => 1, silver => 2 } for badge in all]
"#;

fn loaded(text: &str) -> Loaded {
    Source { path: "program.calm".into(), text: text.into() }.load_quietly().expect("it compiles")
}

fn texts_of(earlier: Earlier) -> Vec<String> {
    earlier.carried.into_iter().map(|it| it.source.text).collect()
}

/// The guards of a cluster that has served these texts in turn, as its folders spell them.
fn listing(texts: &[&str]) -> Guards {
    let entry = |(text, place): (&&str, usize)| {
        (
            format!("served version {:016x}: {place}", version_of_text(text)),
            serde_json::json!({"promise": "credential"}),
        )
    };
    serde_json::from_value(serde_json::Map::from_iter(texts.iter().zip(1..).map(entry)).into()).unwrap()
}

struct Folder(tempfile::TempDir);

impl Folder {
    fn new() -> Folder {
        Folder(tempfile::tempdir().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Gives the texts that the build carries.
    fn build(&self, text: &str, accepts_repeats: bool) -> Result<Vec<String>> {
        let terms = Terms { is_at_once: true, accepts_repeats, ..Terms::default() };
        Ok(texts_of(earlier(&loaded(text), &[], &Unknown::default(), self.0.path(), terms)?))
    }

    /// Gives the version that is built too.
    fn build_keeping(&self, text: &str, kept: &[&str], unknown: &Unknown) -> Result<(Version, Earlier)> {
        let paths = Vec::from_iter((0..kept.len()).map(|index| self.path(&format!("kept-{index}.calm"))));
        paths.iter().zip(kept).try_for_each(|(path, text)| fs::write(path, text))?;
        let present = numbered_in(self.0.path(), loaded(text), paths.first())?;
        Ok((version_of(&present), earlier(&present, &paths, unknown, self.0.path(), Terms::default())?))
    }

    /// Whether nodes that have served these texts, the oldest first, would serve such a build.
    fn goes_out(&self, text: &str, kept: &[&str], unknown: &Unknown, served: &[&str]) -> bool {
        let build = self.build_keeping(text, kept, unknown);
        build.is_ok_and(|(version, earlier)| listing(served).objection(version, &earlier.judgement).is_none())
    }

    /// Judges an edit as `upgrade` does, where the nodes have the `others` and have `listed` these texts.
    fn upgrade(&self, listed: &[&str], served: &str, others: &[&str], text: &str) -> Result<Earlier> {
        let (guards, unknown) = (listing(listed), Unknown::default());
        let (present, served) = (numbered(loaded(text), &[served], &guards.served()), loaded(served));
        let others = others.iter().map(|it| Bygone::uncarried(loaded(it))).collect();
        let bygone = with_the_folder(self.0.path(), [&served, &present], others, &guards, &unknown)?;
        let mut earlier = choose(&present, vec![served], bygone, Default::default(), Terms::default())?;
        earlier.satisfy(&guards, &present, &unknown).map(|()| earlier)
    }

    fn up(&self, text: &str, accepts_repeats: bool) -> Result<Vec<String>> {
        let carried = self.build(text, accepts_repeats)?;
        let identity = serde_json::json!({"charter": {"clauses": clauses(&loaded(text))}});
        fs::create_dir_all(self.path("data/node"))?;
        fs::write(self.path("data/node/identity"), identity.to_string())?;
        fs::write(self.path(SERVED_FILE), text)?;
        Ok(carried)
    }

    fn leave_in_flight(&self, text: &str) {
        let workflow = becalm_emit::workflow_versions(&loaded(text).program)[0].1;
        fs::write(self.path("versions/in-flight"), format!("[{workflow}]")).unwrap();
    }
}

#[test]
fn a_request_that_is_put_back_changed_needs_consent_once_however_long_it_was_away() {
    let (folder, changed) = (Folder::new(), FUND.to_owned() + &PLEDGE.replace("merge 1", "merge 2"));
    folder.up(&(FUND.to_owned() + PLEDGE), false).unwrap();
    (0..6).for_each(|edit| _ = folder.up(&(FUND.to_owned() + &"\n".repeat(edit)), false).unwrap());
    assert!(folder.up(&changed, false).unwrap_err().to_string().contains("counted twice"));
    folder.up(&changed, true).unwrap();
    folder.up(&changed, false).unwrap();
    folder.up(&(changed + "\n"), false).unwrap();
}

#[test]
fn an_edit_is_judged_against_the_version_that_was_rolled_back() {
    let follows = |pledge: &str| {
        let undone = Bygone {
            version: loaded(&(FUND.to_owned() + PLEDGE)),
            fate: Fate::RolledBack,
            is_recent: true,
            has_its_settings: true,
        };
        let present = loaded(&format!("{FUND}\n{pledge}"));
        choose(&present, vec![loaded(FUND)], vec![undone], Default::default(), Terms::default()).is_ok()
    };
    assert!(follows(PLEDGE) && !follows(&PLEDGE.replace("merge 1", "merge 2")));
}

#[test]
fn an_edit_that_has_served_is_not_judged_again_for_a_version_that_is_kept() {
    let pledge = |channel| format!("{FUND}enum Channel {{ web, app }}\n{}", PLEDGE.replace("by id", channel));
    let (first, served) = (pledge("by { from: 1, id }"), pledge("by { from: app, id }"));
    let follows = |text: &str, kept: &[&str], accepts_repeats| {
        let (kept, terms) = (kept.iter().copied().map(loaded).collect(), Terms { accepts_repeats, ..Terms::default() });
        choose(&loaded(text), kept, Vec::new(), Default::default(), terms).is_ok()
    };
    assert!(!follows(&served, &[&first], true));
    assert!(follows(&served, &[&served, &first], false) && follows(&(served.clone() + "\n"), &[&served, &first], true));
}

#[test]
fn a_version_that_cannot_read_the_data_holds_an_edit_back_while_it_has_workflows_and_never_returns() {
    let declared = BADGES.replace("silver }", "silver, later gold }").replace("=> 2", "=> 2, gold => 3");
    let (folder, used) = (Folder::new(), declared.replace("later gold", "gold"));
    folder.up(BADGES, false).unwrap();
    folder.up(&declared, false).unwrap();
    folder.leave_in_flight(BADGES);
    assert!(folder.up(&used, false).unwrap_err().to_string().contains("are in flight"));
    fs::write(folder.path("versions/in-flight"), "[]").unwrap();
    folder.up(&used, false).unwrap();
    assert_eq!(folder.up(&declared, true).unwrap(), [used]);
}

#[test]
fn a_version_is_carried_for_as_long_as_its_workflows_are_in_flight() {
    let (folder, edit) = (Folder::new(), |points: usize| BADGES.replace("=> 2", &format!("=> {points}")));
    folder.up(BADGES, false).unwrap();
    folder.leave_in_flight(BADGES);
    (3..10).for_each(|points| assert!(folder.up(&edit(points), false).unwrap().contains(&BADGES.into())));
    fs::write(folder.path("versions/in-flight"), "[]").unwrap();
    assert_eq!(folder.up(&edit(10), false).unwrap(), [9, 8, 7].map(edit));
}

#[test]
fn no_source_is_written_in_place_and_a_build_that_cannot_write_loses_none() {
    let (folder, [first, second, third]) = (Folder::new(), [0, 1, 2].map(|edit| FUND.to_owned() + &"\n".repeat(edit)));
    fs::create_dir(folder.path("versions")).unwrap();
    fs::write(folder.path("versions/0.calm"), &first).unwrap();
    fs::hard_link(folder.path("versions/0.calm"), folder.path("link")).unwrap();
    assert_eq!(folder.build(&second, false).unwrap(), [first.as_str()]);
    assert_eq!(fs::read_to_string(folder.path("link")).unwrap(), first);

    let obstacle = folder.path(&format!("versions/{:016x}.calm", version_of(&loaded(&third))));
    fs::create_dir(&obstacle).unwrap();
    assert!(folder.build(&third, false).is_err());
    fs::remove_dir(obstacle).unwrap();
    assert_eq!(folder.build(&third, false).unwrap(), [second, first]);
}

/// A fund that counts by a record with each of these fields.
fn counting_by(fields: &[&str]) -> String {
    let request = |field: &&str| {
        PLEDGE
            .replace("pledge", field)
            .replace("/funds", &format!("/{field}"))
            .replace("by id", &format!("by {{ {field}: id }}"))
    };
    FUND.to_owned() + &String::from_iter(fields.iter().map(request))
}

#[test]
fn the_number_of_an_identity_that_was_removed_goes_to_no_other_however_long_ago() {
    let folder = Folder::new();
    folder.up(&counting_by(&["gift", "order", "refund"]), false).unwrap();
    (0..6).for_each(|edit| _ = folder.up(&(counting_by(&["gift", "order"]) + &"\n".repeat(edit)), false).unwrap());
    let refusal = folder.up(&counting_by(&["gift", "order", "tip"]), true).unwrap_err();
    assert!(refusal.to_string().contains("taken for a stored one"));
    folder.up(&counting_by(&["gift", "order", "refund"]), false).unwrap();
}

#[test]
fn a_workflow_of_format_21_keeps_the_version_that_has_its_enum() {
    let first = r#"role Desk by id: Text, replicas 3  enum Deed { hold, ship }
        request act(id: Text, deed: Deed) = POST "/{id}"
        act |> once id at Desk[id] ordered "the first counts" |> reply deed"#;
    let (folder, reordered) = (Folder::new(), first.replace("hold, ship", "ship, hold"));
    folder.up(first, false).unwrap();
    let former = becalm_emit::workflow_versions(&loaded(first).program)[1].1;
    fs::write(folder.path("versions/in-flight"), format!("[{former}]")).unwrap();
    for edit in 0..5 {
        folder.up(&reordered.replace("reply deed", &format!("reply {{ deed, edit: {edit} }}")), true).unwrap();
    }
    assert!(folder.up(&reordered, true).unwrap().contains(&first.into()));
}

#[test]
fn an_upgrade_judges_a_request_that_no_node_carries_any_more() {
    let (folder, first) = (Folder::new(), FUND.to_owned() + PLEDGE);
    let follows = |listed: &[&str], text: &str| {
        folder.upgrade(listed, listed[listed.len() - 1], &[], text).map(|it| it.carried.len()).ok()
    };
    assert_eq!(follows(&[&first], FUND), Some(1));
    assert_eq!(follows(&[&first, FUND], &first.replace("merge 1", "merge 2")), None);
    assert_eq!(follows(&[&first, FUND], &format!("{first}\n")), Some(1));
    let refusal = Folder::new().upgrade(&[&first, FUND], FUND, &[], &format!("{first}\n")).err().unwrap();
    assert!(refusal.to_string().contains("--forget"), "{refusal}");
}

/// Builds a version without `pledge` in the first folder, and then in the second one that has it back, changed.
fn is_put_back_by_hand(folders: [&Folder; 2], unknown: &Unknown, merge: &str) -> bool {
    let (first, changed) = (FUND.to_owned() + PLEDGE, format!("{FUND}\n{}", PLEDGE.replace("merge 1", merge)));
    assert!(folders[0].goes_out(FUND, &[&first], &Unknown::default(), &[&first]));
    folders[1].goes_out(&changed, &[FUND], unknown, &[&first, FUND])
}

#[test]
fn a_build_by_hand_judges_each_version_that_was_kept_in_its_folder() {
    let goes_out = |merge| is_put_back_by_hand([&Folder::new(); 2], &Unknown::default(), merge);
    assert_eq!(["merge 1", "merge 2"].map(goes_out), [true, false]);
}

#[test]
fn a_build_by_hand_in_a_new_folder_goes_out_only_if_it_is_given_the_history_and_passes() {
    let (old, nothing) = (Folder::new(), Unknown::default());
    let given = Unknown { history: vec![old.path("versions")], ..Unknown::default() };
    let cases = [(&nothing, "merge 2"), (&given, "merge 2"), (&given, "merge 1")];
    assert_eq!(cases.map(|it| is_put_back_by_hand([&old, &Folder::new()], it.0, it.1)), [false, false, true]);
}

#[test]
fn a_merge_or_a_path_that_is_put_back_changed_needs_consent() {
    let (without_merge, elsewhere) =
        (PLEDGE.replace("merge 1 into total[fund] by id |> ", ""), PLEDGE.replace("/funds", "/pots"));
    for (between, last) in
        [(without_merge, PLEDGE.replace("merge 1", "merge 2")), (elsewhere, PLEDGE.replace("Int", "Int(0..9)"))]
    {
        let folder = Folder::new();
        [PLEDGE, &between].into_iter().for_each(|it| _ = folder.up(&(FUND.to_owned() + it), false).unwrap());
        assert!(folder.up(&(FUND.to_owned() + &last), false).unwrap_err().to_string().contains("a repeat"));
    }
}

#[test]
fn a_rollback_does_not_pass_for_a_consent() {
    let first = &*(FUND.to_owned() + PLEDGE);
    let (second, third) = (&*with_another_identity(first), &*format!("{first}\n"));
    // Each upgrade is from a new folder.
    let follows = |listed: &[&str], served, text: &str| {
        let others = Vec::from_iter(listed.iter().rev().copied().filter(|&it| it != served));
        Folder::new().upgrade(listed, served, &others, text).is_ok()
    };
    assert!(follows(&[first, second], first, FUND) && !follows(&[first, second], first, third));
    assert!(!follows(&[first, second, FUND], FUND, third), "the edit is accepted");
    assert!(follows(&[first, second, FUND], FUND, &format!("{second}\n")));
    assert!(follows(&[first, second, FUND, third], third, &format!("{third}\n")), "a consent is asked for twice");
}

#[test]
fn a_text_that_comes_back_gets_the_first_number_that_has_not_been_replaced() {
    let next = |served: &str, listed: &[&str], text: &str| {
        numbered(loaded(text), &[served], &listing(listed).served()).source.text
    };
    let other = &*(FUND.to_owned() + PLEDGE);
    let back = &*next(other, &[FUND, other], FUND);
    assert!(back != FUND && is_same_text(back, FUND));
    assert_eq!(next(FUND, &[FUND, other], other), other, "an upgrade that was rolled back keeps its version");
    assert_eq!(next(other, &[FUND, other, back], FUND), back);
    assert_eq!(next(back, &[FUND, other, back], FUND), back, "a restart is an edit");
    let forth = &*next(back, &[FUND, other, back], other);
    for text in [FUND, back] {
        assert!(next(forth, &[FUND, other, back, forth], text).ends_with(": 3\n"));
    }
}

#[test]
fn a_build_by_hand_numbers_a_text_that_comes_back_and_then_knows_it_by_its_own_file() {
    let (folder, other) = (Folder::new(), &*(FUND.to_owned() + PLEDGE));
    let build = |text, kept| folder.build_keeping(text, &[kept], &Unknown::default()).unwrap();
    build(other, FUND);
    let (back, _) = build(FUND, other);
    assert!(back != version_of_text(FUND) && build(FUND, other).0 == back);
    assert_eq!(build(&format!("{FUND}\n"), FUND).1.judgement.follows, [back]);
}

#[test]
fn a_folder_that_was_restored_from_an_earlier_release_knows_what_was_rolled_back() {
    let (folder, [first, second, third]) = (Folder::new(), [0, 1, 2].map(|edit| FUND.to_owned() + &"\n".repeat(edit)));
    fs::create_dir(folder.path("versions")).unwrap();
    for (age, text) in [&third, &first, &second, &first].into_iter().enumerate() {
        fs::write(folder.path(&format!("versions/{age}.calm")), text).unwrap();
    }
    for _ in 0..2 {
        let (_, earlier) = folder.build_keeping(&third, &[], &Unknown::default()).unwrap();
        assert_eq!(earlier.judgement.rolled_back_unlisted, [version_of_text(&second)]);
        assert_eq!(texts_of(earlier), [&*first, &second]);
    }
}

#[test]
fn a_restored_folder_carries_every_version_that_its_data_may_have_workflows_of() {
    let (folder, edit) = (Folder::new(), |points: usize| BADGES.replace("=> 2", &format!("=> {points}")));
    folder.up(&edit(0), false).unwrap();
    fs::remove_dir_all(folder.path("versions")).and_then(|()| fs::create_dir(folder.path("versions"))).unwrap();
    (0..7).for_each(|age| fs::write(folder.path(&format!("versions/{age}.calm")), edit(age)).unwrap());
    (0..2).for_each(|_| assert_eq!(folder.build(&edit(0), false).unwrap(), Vec::from_iter((1..7).map(edit))));
}

#[test]
fn a_build_names_the_workflows_that_it_cannot_run() {
    let (old, new) = (|| loaded(BADGES), loaded(&BADGES.replace("=> 2", "=> 3")));
    let in_flight = BTreeSet::from([workflows_of(&old())[0]]);
    let said =
        |bygone: &[Bygone], carried: &[&Loaded]| String::from_iter(choice::stranded(bygone, carried, &in_flight));
    assert!(said(&[Bygone::uncarried(old())], &[&new]).contains(&format!("{:016x}", version_of(&old()))));
    assert!(said(&[], &[&new]).contains("no text") && said(&[], &[&new, &old()]).is_empty());
}

/// Counts by another identity, if a request has a field that the first version ignores.
fn with_another_identity(first: &str) -> String {
    first.replace("id: Int", "id: Int, other: Option<Int>").replace("by id", "by other ?? id")
}

#[test]
fn a_build_by_hand_goes_out_only_if_it_keeps_the_version_that_was_rolled_back_and_passes() {
    let (folder, first, nothing) = (Folder::new(), &*(FUND.to_owned() + PLEDGE), &Unknown::default());
    let (second, third) = (&*with_another_identity(first), &*format!("{first}\n"));
    assert!(folder.goes_out(second, &[first], nothing, &[first]));
    assert!(folder.goes_out(third, &[first], nothing, &[first]), "a draft that never served holds an edit back");
    assert!(!folder.goes_out(third, &[first], nothing, &[first, second]), "the edit is accepted");
    assert!(!folder.goes_out(third, &[first, second], nothing, &[first, second]));
    assert!(folder.goes_out(FUND, &[first, second], nothing, &[first, second]));
}

#[test]
fn a_build_takes_over_the_rollbacks_that_release_0_5_noted_in_its_history() {
    let (old, second) = (Folder::new(), FUND.to_owned() + PLEDGE);
    fs::write(old.path("rolled-back"), format!("{:016x}.calm\n", version_of_text(&second))).unwrap();
    fs::write(old.path("second.calm"), &second).unwrap();
    let given = Unknown { history: vec![old.path(""), old.path("second.calm")], ..Unknown::default() };
    let (_, earlier) = Folder::new().build_keeping(FUND, &[], &given).unwrap();
    assert_eq!(earlier.judgement.rolled_back_unlisted, [version_of_text(&second)]);
}

#[test]
fn a_version_can_be_kept_by_its_file_although_a_draft_has_given_its_text_a_number() {
    let (folder, other, nothing) = (Folder::new(), &*(FUND.to_owned() + PLEDGE), &Unknown::default());
    folder.build_keeping(other, &[FUND], nothing).unwrap();
    folder.build_keeping(FUND, &[other], nothing).unwrap();
    let kept = [FUND, other].map(|it| folder.path(&format!("versions/{:016x}.calm", version_of_text(it))));
    let present = loaded(&format!("{other}\n"));
    let earlier = earlier(&present, &kept, nothing, folder.0.path(), Terms::default()).unwrap();
    assert_eq!(earlier.judgement.follows, [FUND, other].map(version_of_text));
}

#[test]
fn a_text_that_is_built_again_in_its_folder_keeps_its_number() {
    let (folder, other) = (Folder::new(), &*(FUND.to_owned() + PLEDGE));
    let build = |text, kept: &[&str]| folder.build_keeping(text, kept, &Unknown::default()).unwrap().0;
    build(other, &[FUND]);
    assert_eq!(build(FUND, &[other]), build(FUND, &[]));
}

#[test]
fn an_edit_between_two_kept_versions_is_not_judged_again() {
    let builds = |text: &str, kept: [&str; 2]| Folder::new().build_keeping(text, &kept, &Unknown::default()).is_ok();
    let [first, second] = ["merge 1", "merge 2"].map(|it| FUND.to_owned() + &PLEDGE.replace("merge 1", it));
    let with_function = |text: &str| format!("{text}fn one() -> Int = 1\n");
    assert!(builds(&with_function(&second), [&second, &first]));
    assert!(!builds(&with_function(&first), [&second, &first]));
    // The wider version may have been rolled back, and then its repeats are still to come.
    let narrow = first.replace("id: Int", "id: Int(1..9)");
    assert!(!builds(&with_function(&narrow), [&narrow, &first]));
}
