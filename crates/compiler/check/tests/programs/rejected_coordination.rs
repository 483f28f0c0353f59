//! Programs that get order, duplicates, durability or holds wrong.

use crate::{programs, reject};

programs! { reject;
    sum_of_duplicates: r#"
        go |> merge n into total[key] |> reply {}"#
    sum_of_duplicates_after_a_hop: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> merge n into total[key]
          |> reply {}"#
    constant_identity: r#"
        go |> merge n into total[key] by 0 |> merge n into units[key] by if n > 9 then "big" else "small" |> reply {}"#
    fold_of_duplicates: r#"
        go |> fold log[key] from old to new = concat(old, [id]) ordered "any order" |> reply new"#
    take_without_once: r#"
        go
          |> take n from units[key] as held ordered "first come"
               else short => error 409 "short" "Too few." else busy => error 409 "busy" "Try again."
               else unavailable => error 503 "unavailable" "Try again."
          |> commit held
          |> reply {}"#

    first_on_an_unordered_stream: r#"
        go |> once id at Desk[key] ordered "the first body counts" |> first id into winner[key] as won |> reply won"#
    last_on_an_unordered_stream: r#"
        go |> once id at Desk[key] ordered "the first body counts" |> last id into winner[key] as won |> reply won"#
    fold_on_an_unordered_stream: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> fold log[key] from old to new = concat(old, [id])
          |> reply new"#
    several_missing_marks: r#"
        state few at Box: Set<Text> limit 10
        go
          |> once id at Desk[key]
          |> read units[key] as free
          |> read log[key] as lines
          |> reply { free, lines }"#
    close_as_a_lock: r#"
        go
          |> merge id into names[key]
          |> close names[key] by name => 0 expecting set([0]) as only else conflict => error 409 "taken" "Taken."
          |> reply { yours: true }"#
    marks_that_say_nothing: r#"
        go
          |> merge id into names[key] ordered "just in case"
          |> once id at Desk[key] global "just in case" ordered " "
          |> reply {}"#

    check_then_subtract: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> read total[key] as earned ordered "now"
          |> read spent[key] as used ordered "now"
          |> if earned - used < n => error 409 "short" "Too few."
          |> merge n into spent[key] by id
          |> reply {}"#
    negative_amount: r#"
        go |> let change = -n |> merge change into total[key] by id |> reply {}"#
    check_then_insert: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> read names[key] as taken ordered "now"
          |> merge id into names[key] if id not in taken
          |> reply {}"#
    check_then_insert_through_a_rule: r#"
        watch banned[key] as out |> each name in out |> merge name into names[key]
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> read names[key] as taken ordered "now"
          |> if id in taken => error 409 "taken" "That name is taken."
          |> merge id into banned[key]
          |> reply {}"#
    racy_read_merged_by_every_retry: r#"
        go |> read total[key] as so_far ordered "now" |> merge so_far into numbers[key] |> reply {}"#
    released_seal_is_only_a_racy_read: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> seal basket[key] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> release items
          |> if count(items) >= 5 => error 409 "full" "Five at most."
          |> merge id into basket[key] else sealed => error 409 "sealed" "Too late."
          |> reply 1"#

    success_before_the_data_is_durable: r#"
        go |> merge id into basket[key] else sealed => reply { saved: true } |> reply { saved: true }"#

    call_without_once: r#"
        go |> call pay(n) as payment else declined => error 402 "declined" "No." |> reply payment"#
    call_under_an_identity_that_a_retry_changes: r#"
        go
          |> read total[key] as serial ordered "now"
          |> once serial at Desk[key] ordered "the first body counts"
          |> call pay(n) as payment else declined => error 402 "declined" "No."
          |> reply payment"#
    call_with_a_growing_field: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> read total[key] as owed
          |> call pay(owed) as payment else declined => error 402 "declined" "No."
          |> reply payment"#
    retry_that_comes_to_another_once: r#"
        go
          |> read raised[key] as on_sale ordered "now"
          |> if on_sale => once id at Desk[key] ordered "first" |> call pay(1) as cheap else declined => reply 0 |> reply 1
          |> once id at Desk[key] ordered "first"
          |> call pay(2) as dear else declined => reply 0
          |> reply 2"#
    two_onces_on_a_path: r#"
        go |> once id at Desk[key] ordered "first" |> once n at Other[key] ordered "first" |> reply {}"#

    setting_in_the_identity_of_an_event: r#"
        setting region: Text
        fn local(key: Text) -> Text = "{region}/{key}"
        go |> let home = local(key) |> once id, region at Desk[home] ordered "first" |> reply {}"#
    setting_that_chooses_a_once: r#"
        setting moved: Bool
        go |> if moved => once id at Other[key] ordered "first" |> reply 1
           |> once id at Desk[key] ordered "first" |> reply 2"#
    setting_in_an_increment: r#"
        setting fee: Int
        go
          |> merge n + fee into units[key] by id
          |> merge n into total[key] by { id, fee }
          |> merge n into scores[key]["{fee}"] by id
          |> merge n into spent[name] by id for name in [if fee > 0 then key else id]
          |> reply {}"#
    setting_in_the_increment_of_a_rule: r#"
        setting fee: Int
        watch names[key] as all |> each name in all |> merge fee into total[key] by name
        go |> reply {}"#
    setting_that_chooses_an_increment: r#"
        setting double: Bool
        go |> if double => merge 2 into total[key] by id |> reply {}
           |> merge 1 into total[key] by id |> reply {}"#
    race_that_chooses_an_amount: r#"
        go |> read basket[key] as items else sealed => merge 1 into units[key] by id |> reply "late"
           |> merge 2 into units[key] by id |> reply "early""#
    race_that_chooses_an_identity: r#"
        go |> merge id into basket[key] else sealed => merge 1 into total[key] by { late: id } |> reply "late"
           |> merge 1 into total[key] by { early: id } |> reply "early""#
    race_that_chooses_a_counter: r#"
        go |> close numbers[key] by it => it expecting ids as all ordered "a conflict is counted"
                else conflict => merge 1 into total[key] by id |> merge 1 into spent[key] by id |> reply 0
           |> merge 1 into total[key] by id |> merge 1 into scores[key][id] by id |> reply 1"#
    race_that_chooses_between_an_increment_and_a_once: r#"
        go |> read basket[key] as items else sealed => merge 1 into total[key] by id |> reply "late"
           |> once id at Desk[key] ordered "first" |> merge 2 into total[key] by id |> reply "early""#
    increment_in_the_full_arm_of_another: r#"
        state early at Box: Counter limit 2 ordered "the first count here"
        go |> merge n into early[key] by id else full => merge n into total[key] by id |> reply "late"
           |> reply "early""#
    once_in_the_full_arm_of_an_increment: r#"
        state early at Box: { by_name: Map<Text, Counter> } limit 2 ordered "the first count here"
        go |> merge n into early[key].by_name[id] by id
                else full => once id at Desk[key] ordered "first" |> merge n into total[key] by id |> reply "late"
           |> reply "early""#
    increment_deep_in_the_full_arm_of_the_same_one: r#"
        state early at Box: Counter limit 2 ordered "the first count here"
        go |> merge n into early[key] by id
                else full => merge n into early[key] by id
                  else full => if n > 0 => merge n into units[key] by id |> reply "late" |> error 409 "full" "Full."
                |> reply "early"
           |> reply "early""#
    increment_in_the_sealed_arm_of_increments_to_several_keys: r#"
        state early at Box: Counter sealed with Int
        go |> merge n into early[it] by id for it in [key, id]
                else sealed => merge n into total[key] by id |> reply "late"
           |> reply "early""#
    increment_in_the_sealed_arm_of_increments_that_grow_in_number: r#"
        state early at Box: Counter sealed with Int
        go |> read names[key] as all
           |> merge 1 into early[key] by name for name in all
                else sealed => merge 1 into total[key] by id |> reply "late"
           |> reply "early""#
    setting_that_chooses_between_an_increment_and_a_once: r#"
        setting careful: Bool
        go |> if not careful => merge n into total[key] by id |> reply {}
           |> once id at Desk[key] ordered "first" |> merge n into spent[key] by id |> reply {}"#

    hold_leaked_on_one_branch: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> take 1 from units[key] as held ordered "first come"
               else short => reply 0 else busy => reply 0 else unavailable => reply 0
          |> call pay(n) as payment
               else declined => error 402 "declined" "No."
          |> commit held
          |> reply 1"#
    seal_leaked_on_the_main_line: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> seal basket[key] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> reply count(items)"#
    hold_settled_twice: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> take 1 from units[key] as held ordered "first come"
               else short => reply 0 else busy => reply 0 else unavailable => reply 0
          |> commit held
          |> if n == 0 => release held |> reply 0
          |> reply 1"#
    release_of_what_is_not_a_hold: r#"
        go |> release id |> reply {}"#
    endless_wait_while_holding: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> take 1 from units[key] as held ordered "first come"
               else short => reply 0 else busy => reply 0 else unavailable => reply 0
          |> read raised[key] as approved until approved
          |> commit held
          |> reply 1"#
    units_held_through_the_seal_of_another: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> take 1 from units[key] as held ordered "first come" else short, busy, unavailable => reply 0
          |> merge id into basket[key] else sealed => release held |> error 409 "sealed" "Too late."
          |> read basket[id] as items else sealed => release held |> reply 0
          |> commit held
          |> reply 1"#
    two_seals_at_a_time: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> seal basket[key] as items ordered "one side" else sealed, busy, unavailable => reply 0
          |> seal basket[key] as again ordered "one side" else sealed, busy, unavailable => release items |> reply 0
          |> release items, again
          |> reply 1"#
    waiting_for_its_own_seal: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> seal basket[key] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> merge "gift" into basket[id] else sealed => release items |> error 409 "sealed" "Too late."
          |> commit items with 1
          |> reply 1"#

    sealing_by_one_key_and_deciding_by_another: r#"
        go
          |> once key at Desk[id] ordered "the first body counts"
          |> seal basket[key] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> commit items with 1
          |> reply 1"#
    sealing_by_one_key_and_folding_by_another: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> seal basket[key] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> read names[id] as others
          |> commit items with count(items) + count(others)
          |> reply 1"#
    seals_of_one_state_at_two_roles: r#"
        request also(key: Text, id: Text) = POST "/also/{key}"
        go |> once id at Desk[key] ordered "first" |> seal basket[key] as items ordered "one side"
                else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
           |> commit items with 1 |> reply 1
        also |> once id at Other[key] ordered "first" |> seal basket[key] as items ordered "one side"
                else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
           |> commit items with 2 |> reply 2"#

    coordination_on_a_constant_key: r#"
        go |> once id at Desk["main"] ordered "the first body counts" |> reply {}"#
    one_leader_for_every_merge_and_read: r#"
        go
          |> merge 1 into units["all"] by id
          |> read units["all"] as free ordered "any moment"
          |> read log["all"] as lines ordered "any moment"
          |> reply { free, lines }"#
    global_on_a_lattice: r#"
        go |> merge id into names["all"] global "just in case" |> reply {}"#
    constant_key_behind_a_choice: r#"
        fn desk(key: Text) -> Text = if key == "" then "main" else "main"
        go
          |> once id at Desk[desk(key)] ordered "the first body counts"
          |> last id into winner[match max(ids) { some(it) => "some", none => "none" }] as latest ordered "any order"
          |> reply latest"#
    constant_key_behind_a_lookup_or_a_test: r#"
        go
          |> once id at Desk[get(["a", "b"], n) ?? "c"] ordered "the first body counts"
          |> last id into winner[get(["a" => "b"], key) ?? "b"] as one ordered "any order"
          |> last id into winner["{n > 0}"] as two ordered "any order"
          |> last id into winner[max(tail(["a", "b"], n)) ?? "c"] as three ordered "any order"
          |> reply {}"#
    sealing_under_a_choice_of_global_keys: r#"
        go
          |> once id at Desk[if n > 0 then "a" else "b"] global "two queues will do" ordered "the first body counts"
          |> seal basket[key] as items ordered "one side" else sealed, busy, unavailable => reply 0
          |> commit items with 1
          |> reply 1"#
    constant_key_in_disguise: r#"
        fn shard(key: Text) -> { name: Text, of: Text } = { name: "main", of: key }
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> let home = shard(key)
          |> last id into winner[home.name] as latest ordered "any order"
          |> reply latest"#
}
