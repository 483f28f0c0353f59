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
        Ok(earlier(&loaded(text), &[], self.0.path(), terms)?.into_iter().map(|it| it.source.text).collect())
    }

    fn build_keeping(&self, text: &str, kept: &[&str]) -> Result<Vec<String>> {
        let paths = Vec::from_iter((0..kept.len()).map(|index| self.path(&format!("kept-{index}.calm"))));
        paths.iter().zip(kept).try_for_each(|(path, text)| fs::write(path, text))?;
        Ok(earlier(&loaded(text), &paths, self.0.path(), Terms::default())?
            .into_iter()
            .map(|it| it.source.text)
            .collect())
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
    let (folder, changed) = (Folder::new(), FUND.to_owned() + &PLEDGE.replace("by id", "by id + 1"));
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
    assert!(follows(PLEDGE) && !follows(&PLEDGE.replace("by id", "by id + 1")));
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
    let follows = |served: &str, present: &str| {
        let bygone = with_the_forgotten(folder.0.path(), &loaded(served), Vec::new()).unwrap();
        choose(&loaded(present), vec![loaded(served)], bygone, Default::default(), Terms::default())
            .map(|it| it.len())
            .ok()
    };
    assert_eq!(follows(&first, FUND), Some(1));
    assert_eq!(follows(FUND, &first.replace("by id", "by id + 1")), None);
    assert_eq!(follows(FUND, &(first + "\n")), Some(1));
}

/// Builds a version without `pledge` in the first folder, and then in the second one that has it back, changed.
fn is_put_back_by_hand(folders: [&Folder; 2]) -> bool {
    let (first, changed) = (FUND.to_owned() + PLEDGE, FUND.to_owned() + &PLEDGE.replace("by id", "by id + 1"));
    let build = |folder: &Folder, text: &str, kept: &str| {
        fs::write(folder.path("kept.calm"), kept).unwrap();
        earlier(&loaded(text), &[folder.path("kept.calm")], folder.0.path(), Terms::default()).is_ok()
    };
    assert!(build(folders[0], FUND, &first));
    build(folders[1], &changed, FUND)
}

#[test]
fn a_build_by_hand_judges_each_version_that_was_kept_in_its_folder() {
    assert!(!is_put_back_by_hand([&Folder::new(); 2]));
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the edit is accepted")]
fn so_does_a_build_by_hand_in_a_new_folder() {
    assert!(!is_put_back_by_hand([&Folder::new(), &Folder::new()]), "the edit is accepted");
}

#[test]
fn a_merge_or_a_path_that_is_put_back_changed_needs_consent() {
    let (without_merge, elsewhere) =
        (PLEDGE.replace("merge 1 into total[fund] by id |> ", ""), PLEDGE.replace("/funds", "/pots"));
    for (between, last) in
        [(without_merge, PLEDGE.replace("by id", "by id + 1")), (elsewhere, PLEDGE.replace("Int", "Int(0..9)"))]
    {
        let folder = Folder::new();
        [PLEDGE, &between].into_iter().for_each(|it| _ = folder.up(&(FUND.to_owned() + it), false).unwrap());
        assert!(folder.up(&(FUND.to_owned() + &last), false).unwrap_err().to_string().contains("a repeat"));
    }
}

#[test]
fn a_rollback_does_not_pass_for_a_consent() {
    let (folder, first) = (Folder::new(), FUND.to_owned() + PLEDGE);
    let follows = |served: &str, carried, present: &str| {
        let bygone = with_the_forgotten(folder.0.path(), &loaded(served), carried).unwrap();
        choose(&loaded(present), vec![loaded(served)], bygone, Default::default(), Terms::default()).is_ok()
    };
    let second = first.replace("id: Int", "id: Int, other: Option<Int>").replace("by id", "by other ?? id");
    let undone = Bygone { version: loaded(&second), fate: Fate::RolledBack, is_recent: true, has_its_settings: true };
    assert!(follows(&first, vec![undone], FUND));
    assert!(!follows(FUND, Vec::new(), &format!("{first}\n")));
    assert!(follows(FUND, Vec::new(), &format!("{second}\n")));
    assert!(follows(&format!("{first}\n"), Vec::new(), &format!("{first}\n\n")), "a consent is asked for twice");
}

#[test]
fn a_build_by_hand_remembers_a_rollback() {
    let (folder, second) = (Folder::new(), FUND.to_owned() + PLEDGE);
    fs::write(folder.path("first.calm"), FUND).unwrap();
    fs::write(folder.path("second.calm"), &second).unwrap();
    let kept = ["first.calm", "second.calm", "first.calm"].map(|name| folder.path(name));
    let carried = earlier(&loaded(&format!("{FUND}\n")), &kept, folder.0.path(), Terms::default()).unwrap();
    assert!(carried.iter().map(|it| &it.source.text).eq([FUND, &second, FUND]), "the rollback is forgotten");
}

#[test]
fn so_it_does_if_it_was_only_told_to_keep_the_same_version_again() {
    let (folder, texts) = (Folder::new(), [0, 1, 2, 3, 4].map(|edit| FUND.to_owned() + &"\n".repeat(edit)));
    let build = |version: usize, kept: &[usize]| {
        let carried = folder.build_keeping(&texts[version], &Vec::from_iter(kept.iter().map(|&it| &*texts[it])));
        Vec::from_iter(carried.unwrap().iter().map(|text| texts.iter().position(|it| it == text).unwrap()))
    };
    assert!(build(0, &[]).is_empty());
    assert_eq!(build(1, &[0]), [0]);
    assert_eq!(build(2, &[1]), [1, 0]);
    assert_eq!(build(2, &[1]), [1, 0]);
    assert_eq!(build(3, &[1, 0]), [1, 2, 1, 0]);
    assert_eq!(build(4, &[3]), [3, 2, 1]);
}

#[test]
fn so_does_a_restored_folder() {
    let (folder, [first, second, third]) = (Folder::new(), [0, 1, 2].map(|edit| FUND.to_owned() + &"\n".repeat(edit)));
    fs::create_dir(folder.path("versions")).unwrap();
    for (age, text) in [&third, &first, &second, &first].into_iter().enumerate() {
        fs::write(folder.path(&format!("versions/{age}.calm")), text).unwrap();
    }
    (0..2).for_each(|_| assert_eq!(folder.build(&third, false).unwrap(), [&*first, &second, &first]));
}

/// Counts by another identity, if a request has a field that the first version ignores.
fn with_another_identity(first: &str) -> String {
    first.replace("id: Int", "id: Int, other: Option<Int>").replace("by id", "by other ?? id")
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the edit is accepted")]
fn a_build_by_hand_judges_a_version_that_may_have_been_rolled_back() {
    let (folder, first) = (Folder::new(), FUND.to_owned() + PLEDGE);
    folder.build_keeping(&with_another_identity(&first), &[&first]).unwrap();
    assert!(folder.build_keeping(&format!("{first}\n"), &[&first]).is_err(), "the edit is accepted");
}

// Expected to fail: see docs/known-issues.md.
#[test]
#[should_panic(expected = "the edit is accepted")]
fn an_upgrade_from_a_new_folder_knows_of_a_rollback_long_ago() {
    let (folder, first) = (Folder::new(), FUND.to_owned() + PLEDGE);
    let history = [&first, &with_another_identity(&first)].map(|text| Bygone::uncarried(loaded(text)));
    let bygone = with_the_forgotten(folder.0.path(), &loaded(FUND), history.into()).unwrap();
    let chosen =
        choose(&loaded(&format!("{first}\n")), vec![loaded(FUND)], bygone, Default::default(), Terms::default());
    assert!(chosen.is_err(), "the edit is accepted");
}
