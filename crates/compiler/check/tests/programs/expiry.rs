//! What may expire, who decides it, and where a step needs an `expired` arm.

use crate::{accept, programs, reject};

programs! { accept;
    erasure_of_the_key_of_its_own_once: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> once id at Desk[key] for 1 day ordered "the first counts"
           |> read recent[key] as last ordered "as it stands"
           |> erase Desk[key] within 30 days ordered "a late word"
           |> reply last"#
    expiry_of_idle_keys_sealed_keys_and_answers: r#"
        setting days: Int(1..365) = 30
        state draft at Box: Set<Text> sealed with Int for 7 years expires after days days at Desk ordered "a late word"
        state seen at Box: Ordered<Int> = 0 expires after 1 hour at Box ordered "a late visit"
        go |> once id at Desk[key] for 90 days ordered "the first counts"
           |> seal draft[key] as words ordered "one side" else sealed, busy, unavailable => reply 0
           |> fold seen[key] from before to after = before + 1 ordered "any order"
           |> commit words with n
           |> merge id into draft[id] else sealed => error 409 "sealed" ""
           |> reply 1"#
    expiry_with_an_arm_after_a_call: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> merge id into names[key]
           |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> read recent[key] as known ordered "as it stands"
           |> call pay(n) as paid else declined => release unit |> reply 0
           |> merge id into recent[key] else expired => commit unit |> reply 1
           |> commit unit
           |> reply 2"#
}

programs! { reject;
    erasure_without_a_once_or_a_mark: r#"
        go |> erase Desk[key] within 30 days |> reply {}"#
    erasure_of_another_key_or_role: r#"
        go |> once id at Desk[key] for 1 day ordered "the first counts"
           |> erase Desk[id] within 30 days ordered "a race"
           |> erase Box[key] within 30 days ordered "a race"
           |> reply {}"#
    erasure_with_a_hold_and_an_answer_that_stays: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> erase Desk[key] within 30 days ordered "a race"
           |> commit unit
           |> reply 1"#
    expiry_without_a_mark_or_a_reason: r#"
        state one at Box: Flag expires after 1 day at Box
        state two at Box: Flag expires after 1 day at Box ordered " "
        go |> reply {}"#
    expiry_decided_by_another_role_than_the_seals: r#"
        state draft at Box: Set<Text> sealed with Int expires after 1 day at Other ordered "a late word"
        go |> once id at Desk[key] ordered "the first counts"
           |> seal draft[key] as words ordered "one side" else sealed, busy, unavailable => reply 0
           |> commit words with n
           |> reply 1"#
    expiry_of_keys_that_are_sealed_under_a_constant: r#"
        state draft at Box: Set<Text> sealed with Int for 1 year
        go |> once key, id at Desk["all"] global "few" ordered "the first counts"
           |> seal draft[key] as words ordered "one side" else sealed, busy, unavailable => reply 0
           |> commit words with n
           |> reply 1"#
    expiry_met_after_a_call_without_an_arm: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> once id at Desk[key] ordered "the first counts"
           |> call pay(n) as paid else declined => read recent[key] as known |> reply so far known
           |> merge id into recent[key]
           |> reply 1"#
    expiry_met_with_a_hold_after_a_change_without_an_arm: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> if n == 0 => merge id into recent["{each}"] for each in ids |> commit unit |> reply 0
           |> merge id into recent[key]
           |> merge key into recent[id]
           |> commit unit
           |> reply 1"#
    expiry_arm_that_does_more_than_settle_or_leaks_a_hold: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> merge id into recent[key] else expired => release unit |> merge id into names[key] |> reply 0
           |> merge key into recent[id] else expired => error 410 "gone" ""
           |> commit unit
           |> reply 1"#
    expiry_arm_that_replies_as_if_the_merge_were_stored: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> once id at Desk[key] ordered "the first counts"
           |> merge id into recent[key] else expired => reply {}
           |> reply {}"#
}

#[test]
fn no_step_on_a_key_that_expires_may_come_before_a_once() {
    let errors = |flow: String| {
        let (program, checked) = crate::check(&crate::with_prelude(&format!(
            r#"state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
            go {flow} |> reply 1"#
        )));
        checked.expect("a version that has served still builds");
        becalm_check::errors_unless_deployed(&program).len()
    };
    let once = r#"|> once id at Desk[key] ordered "the first counts""#;
    for step in ["|> merge id into recent[key]", "|> read recent[key] as all until count(all) >= 1"] {
        assert_eq!(errors(format!("{step} {once}")), 1, "{step}");
        assert_eq!(errors(format!("{step} |> if n == 0 => {} |> reply 0", &once[3..])), 1, "{step}");
        assert_eq!([errors(format!("{once} {step}")), errors(step.into())], [0, 0], "{step}");
    }
}
