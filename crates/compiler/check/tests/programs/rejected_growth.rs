//! Programs that treat a growing value as final, or merge what a later fact would take back.

use crate::{programs, reject};

programs! { reject;
    negation_as_an_answer: r#"
        go |> read names[key] as seen |> reply { free: id not in seen }"#
    difference_as_an_answer: r#"
        go |> read names[key] as all |> read banned[key] as out |> reply [name for name in all if name not in out]"#
    exact_total_as_an_answer: r#"
        go |> read votes[key] as cast |> reply { unanimous: count(cast) == n }"#
    remainder_as_an_answer: r#"
        go |> read total[key] as used |> reply { left: 100 - used }"#
    sum_of_items_that_may_be_negative: r#"
        go |> read votes[key] as cast |> reply sum([vote.weight for vote in cast])"#
    product_with_an_unknown_sign: r#"
        go |> read total[key] as so_far |> reply so_far * n"#
    later_field_of_a_maximum: r#"
        go |> read bid[key] as best |> reply [it.cents for it in best]"#
    default_that_may_exceed_the_maximum: r#"
        go |> read high[key] as best |> reply best ?? 0"#
    first_item_of_a_growing_set: r#"
        go |> read names[key] as seen |> reply get(sorted(seen), 0)"#
    tail_of_a_growing_set: r#"
        go |> read names[key] as seen |> reply tail(sorted(seen), 10)"#
    growing_number_in_a_text: r#"
        go |> read total[key] as so_far |> error 409 "busy" "There are {so_far} already.""#
    negation_inside_a_function: r#"
        fn lacks(names: Set<Text>, name: Text) -> Bool = not (name in names)
        fn is_new(names: Set<Text>, name: Text) -> Bool = name != "" and lacks(names, name)
        go |> read names[key] as seen |> reply is_new(seen, id)"#
    only_the_guilty_read_is_blamed: r#"
        go
          |> read names[key] as innocent
          |> read banned[key] as guilty
          |> reply { members: count(innocent), none_banned: count(guilty) == 0 }"#

    lower_bound_as_a_final_answer: r#"
        go |> read upload[key] as file until file.done |> reply { final_total: count(file.parts) }"#
    final_answer_as_a_lower_bound: r#"
        go |> read basket[key] as items else sealed => reply so far items |> reply so far items"#
    negation_as_a_lower_bound: r#"
        go |> read names[key] as seen |> reply so far { free: id not in seen }"#

    threshold_with_an_else_branch: r#"
        go
          |> read votes[key] as cast
          |> if count(cast) >= 3 => reply "carried"
          |> reply "lost""#
    threshold_with_an_else_value: r#"
        go |> read votes[key] as cast |> reply if count(cast) >= 3 then "carried" else "lost""#
    absence_of_a_maximum: r#"
        go
          |> read bid[key] as best
          |> let some(current) = best else => error 404 "no_bids" "Nobody has bid."
          |> reply current"#
    until_an_exact_count: r#"
        go |> read votes[key] as cast until count(cast) == n |> reply {}"#
    until_on_an_earlier_read: r#"
        go |> read total[key] as a |> read spent[key] as b until a + b >= 10 |> reply {}"#
    until_on_a_bounded_counter: r#"
        go |> read units[key] as free until free > 0 ordered "any moment" |> reply {}"#
    until_that_no_data_can_end: r#"
        go |> read total[key] as so_far until n > 0 |> reply {}"#

    end_marker_overtakes_its_data: r#"
        go
          |> read upload[key] as file until file.done
          |> merge count(file.parts) into numbers[key]
          |> reply {}"#
    close_without_a_manifest: r#"
        go
          |> close upload[key].parts by it => it.part as parts ordered "a second version is an error"
               else conflict => error 409 "conflict" "A part was sent in two versions."
          |> reply parts"#
    manifest_that_is_still_growing: r#"
        go
          |> read numbers[key] as announced
          |> close upload[key].parts by it => it.part expecting announced as parts ordered "a second version is an error"
               else conflict => error 409 "conflict" "A part was sent in two versions."
          |> reply parts"#

    key_from_a_growing_value: r#"
        go |> read total[key] as so_far |> merge id into names["page {so_far / 10}"] |> reply {}"#
    replaced_maximum_merged_into_a_set: r#"
        go |> read high[key] as best |> merge it into numbers[key] for it in best |> reply {}"#
    growing_map_values_merged_into_a_set: r#"
        watch scores[key] as table |> each name, score in table |> merge score into numbers[key]
        go |> reply {}"#
    minimum_merged_into_a_maximum: r#"
        watch low[key] as least |> each it in least |> merge it into high[key]
        go |> reply {}"#
    count_merged_into_a_minimum: r#"
        watch names[key] as seen |> merge count(seen) into low[key]
        go |> reply {}"#
    emptiness_merged_into_a_flag: r#"
        go |> read names[key] as seen |> merge count(seen) == 0 into raised[key] |> reply {}"#
    merge_under_a_negated_guard: r#"
        go |> read banned[key] as out |> merge id into names[key] if id not in out |> reply {}"#
    growing_amount_for_a_counter: r#"
        watch names[key] as seen |> merge count(seen) into total["all"] by key
        go |> reply {}"#
    growing_identity_for_a_counter: r#"
        go |> read names[key] as seen |> merge 1 into total[key] by count(seen) |> reply {}"#

    rule_that_fails_on_one_item_of_a_growing_set: r#"
        watch numbers[key] as all |> merge count([n for n in all if 1000 / n > 1]) into high[key]
        go |> reply {}"#
    rule_that_fails_inside_a_function: r#"
        fn periods(readings: Set<Int>) -> List<Int> = [1000 / reading for reading in readings]
        watch numbers[key] as all |> each period in periods(all) |> merge period into high[key]
        go |> reply {}"#
    rule_that_fails_past_a_threshold: r#"
        watch numbers[key] as all |> each n in all |> merge n > 0 or (count(all) > 2 and 10 / n > 1) into raised[key]
        go |> reply {}"#
    rule_that_overflows_as_a_maximum_rises: r#"
        watch bid[key] as best |> each it in best |> merge it.version + 1 into high[key]
        go |> reply {}"#
    rule_that_overflows_as_a_sum_grows: r#"
        watch numbers[key] as all |> filter sum([n for n in all if n >= 0]) >= 100 |> merge true into raised[key]
        go |> reply {}"#
    recursion_that_counts_upwards: r#"
        watch numbers[key] as known |> each it in known |> merge it + 1 into numbers[key]
        go |> reply {}"#
    recursion_that_invents_keys_through_a_function: r#"
        fn child(key: Text) -> Text = "{key}/x"
        watch names[key] as known |> each name in known |> merge name into banned[child(key)]
        watch banned[key] as known |> each name in known |> merge name into names[key]
        go |> reply {}"#
    recursion_that_makes_ever_longer_lists: r#"
        state nests at Box: Set<Set<List<Int>>>
        watch nests[key] as all
          |> each nest in all
          |> merge keys([x => 0 for part in [nest, set([[0 for y in nest]])] for x in part]) into nests[key]
        go |> reply {}"#
    recursion_that_makes_every_subset: r#"
        state groups at Box: Set<Set<Int>>
        watch groups[key] as all |> each a in all |> each b in all |> merge concat(a, b) into groups[key]
        go |> reply {}"#
    countdown_behind_a_sum: r#"
        watch low[key] as least
          |> each it in least
          |> let less = it - 1
          |> merge 0 + (if less >= 0 then less else 0) into low[key]
        go |> reply {}"#
    countdown_by_a_length_that_moves: r#"
        watch low[key] as least |> each it in least |> merge -1 + (if it >= 0 then it else 0) into low[key]
        go |> reply {}"#
    shortest_paths_with_costs_that_may_be_negative: r#"
        watch graph[key] as node
          |> each edge in node.edges
          |> each far in node.distance
          |> merge far + edge.cost into graph[edge.to].distance
        go |> reply {}"#
}
