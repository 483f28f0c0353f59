//! Which waits may have a deadline, and what may be held through one.

use crate::{accept, programs, reject};

programs! { accept;
    deadline_with_a_take_held: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> read names[key] as known until id in known within 10 minutes ordered "a late name may count"
                else late => release unit |> reply 0
           |> close names[key] by name => name expecting set([key]) as named within 1 hour ordered "as above"
                else late => release unit |> reply 1
           |> commit unit
           |> reply 2"#
}

programs! { reject;
    deadline_without_a_once_or_a_mark: r#"
        go |> read names[key] as known until id in known within 1 second else late => reply 0 |> reply 1"#
    deadline_that_leaks_a_take_when_it_is_late: r#"
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> read names[key] as known until id in known within 10 minutes ordered "a late name may count"
                else late => reply 0
           |> commit unit
           |> reply 1"#
    deadline_with_a_seal_held: r#"
        state draft at Box: Set<Text> sealed with Int
        go |> once id at Desk[key] ordered "the first counts"
           |> seal draft[key] as words ordered "one side" else sealed, busy, unavailable => reply 0
           |> read names[key] as known until id in known within 10 minutes ordered "a late name may count"
                else late => release words |> reply 0
           |> commit words with n
           |> reply 1"#
    deadline_on_a_key_that_a_seal_may_hold_for_longer: r#"
        state draft at Box: Set<Text> sealed with Int
        go |> once id at Desk[key] ordered "the first counts"
           |> take 1 from units[key] as unit ordered "one each" else short, busy, unavailable => reply 0
           |> read draft[key] as words until id in words within 10 minutes ordered "a late word may count"
                else sealed, late => release unit |> reply 0
           |> commit unit
           |> reply 1"#
}
