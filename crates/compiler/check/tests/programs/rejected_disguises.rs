//! Programs in which a race, or a difference between two keys, is not where one would first look for it.

use crate::{accept, programs, reject};

programs! { reject;
    sealing_by_a_key_of_another_type: r#"
        enum Owner { nobody, user(Text) }
        role Home by owner: Owner, replicas 3
        role Till by user: Option<Text>, replicas 3
        state bag at Home: Set<Text> sealed with Int
        go
          |> once id at Till[some(key)] ordered "first"
          |> seal bag[user(key)] as items ordered "one side" else sealed, busy, unavailable => reply 0
          |> commit items with 1
          |> reply 1"#
    sealing_by_a_key_with_a_part_of_another_type: r#"
        enum Owner { nobody, user(Text) }
        role Home by owner: { name: Text, parent: Owner }, replicas 3
        role Till by user: { name: Text, parent: Option<Text> }, replicas 3
        state bag at Home: Set<Text> sealed with Int
        go
          |> once id at Till[{ name: key, parent: none }] ordered "first"
          |> seal bag[{ name: key, parent: nobody }] as items ordered "one side"
               else sealed, busy, unavailable => reply 0
          |> commit items with 1
          |> reply 1"#

    unmarked_read_that_can_give_up: r#"
        go
          |> once key, id, n, ids at Desk[key]
          |> read names[key] as so_far until count(so_far) >= 2
               else unavailable => merge "refused" into banned[key] |> reply "refused"
          |> reply "granted""#
    unmarked_read_of_several_keys_that_can_give_up: r#"
        go
          |> once key, id, n, ids at Desk[key]
          |> read names[box] for box in [key, id] as so_far else unavailable => reply "away"
          |> reply so far so_far"#

    check_then_act_through_a_manifest: r#"
        go
          |> read graph[key] as wanted ordered "those of the moment"
          |> close names[key] by name => name expecting wanted.reached as all
          |> merge 0 into graph[key].distance
          |> reply {}"#
    racy_key_of_a_close_before_a_merge: r#"
        go
          |> read high[key] as latest ordered "that of the moment"
          |> close numbers["{latest ?? 0}"] by number => number expecting ids as all
          |> merge true into raised[key]
          |> reply {}"#
}

programs! { accept;
    sealing_by_the_same_variant: r#"
        role Home by owner: Option<Text(1..9)>, replicas 3
        role Till by user: Option<Text>, replicas 3
        state bag at Home: Set<Text> sealed with Int
        go
          |> once id at Till[some(key)] ordered "first"
          |> seal bag[some(key)] as items ordered "one side" else sealed, busy, unavailable => reply 0
          |> commit items with 1
          |> reply 1"#
    marked_threshold_that_can_give_up: r#"
        go
          |> once key, id, n, ids at Desk[key]
          |> read names[key] as enough until count(enough) >= 2 ordered "an outage refuses the request"
               else unavailable => merge "refused" into banned[key] |> reply "refused"
          |> reply "granted""#
    racy_manifest_after_once: r#"
        go
          |> once key, id, n, ids at Desk[key]
          |> read banned[key] as wanted ordered "those of the moment"
          |> close names[key] by name => name expecting wanted as all
          |> merge true into raised[key]
          |> reply {}"#
}
