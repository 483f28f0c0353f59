//! Where a workflow may answer early, and how its paths must then end.

use crate::{accept, programs, reject};

programs! { accept;
    early_answer_before_a_call_and_with_a_take_held: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each"
                else short, busy, unavailable => early error 409 "none" "" |> merge id into names[key] |> done
           |> early reply 202 { id }
           |> call pay(n) as paid else declined => release unit |> done
           |> commit unit
           |> done"#
}

programs! { reject;
    early_answer_without_a_once: r#"
        go |> early reply {} |> merge id into names[key] |> done"#
    early_answer_followed_by_another: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> early reply 1
           |> call pay(n) as paid else declined => error 402 "declined" ""
           |> early reply 2
           |> done"#
    done_without_an_early_answer: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> if n == 0 => early reply {} |> done
           |> done"#
    early_answer_with_a_seal_held_and_a_take_leaked: r#"
        state draft at Box: Set<Text> sealed with Int
        go |> once id at Desk[key] ordered "the first counts"
           |> seal draft[key] as words ordered "one side" else sealed, busy, unavailable => reply 0
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => release words |> reply 0
           |> early reply 1
           |> commit words with n
           |> done"#
    early_answer_that_is_marked_or_still_growing: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> read names[key] as known
           |> early reply known ordered "no race"
           |> done"#
    early_answer_before_a_step_with_no_arm_for_expiry: r#"
        state recent at Box: Set<Text> expires after 1 day at Desk ordered "a late word"
        go |> once id at Desk[key] ordered "the first counts"
           |> early reply {}
           |> merge id into recent[key]
           |> done"#
}
