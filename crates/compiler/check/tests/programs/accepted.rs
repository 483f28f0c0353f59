//! Programs that must pass. Those up to `sealed_key_is_final` are monotone, and have no mark.

use becalm_check::{Monotonicity, Shape};

use crate::{accept, programs};

/// `[members of item]` for a collection, and `{…}` for a record.
pub fn describe(shape: &Shape) -> String {
    let word = |monotonicity: Monotonicity| match monotonicity {
        Monotonicity::Fixed => "fixed",
        Monotonicity::Rises(_) => "rising",
        Monotonicity::Tightens(_) => "tightening",
        Monotonicity::Falls(_) => "falling",
        Monotonicity::Unstable(_) => "unstable",
    };
    match shape {
        Shape::Items { members, item, .. } if !shape.is_fixed() => {
            format!("[{} of {}]", word(*members), describe(item))
        }
        Shape::Parts(parts) if !shape.is_fixed() => {
            format!("{{{}}}", parts.iter().map(describe).collect::<Vec<_>>().join(", "))
        }
        _ => word(shape.worst()).to_owned(),
    }
}

programs! { accept;
    every_kind_of_merge: r#"
        go
          |> merge id into names[key] |> merge n into high[key] |> merge n into low[key]
          |> merge n > 0 into raised[key] |> merge n into total[key] by id |> merge 1 into scores[key][id] by n
          |> merge id into names["everyone"]
          |> reply {}"#
    lower_bounds_as_an_answer: r#"
        go
          |> read scores[key] as table
          |> let answer = { players: count(table), mine: get(table, id) ?? 0, all: sum(values(table)) * 2 / 3 }
          |> let leaders = [name for name, score in table if score >= n]
          |> reply so far { answer, leaders, best: max(values(table)) }"#
    list_whose_items_grow: r#"
        go
          |> read names[key] as all
          |> read banned[key] as out
          |> let rows = [{ name, banned: name in out } for name in all]
          |> reply so far rows"#
    join_across_keys: r#"
        go |> read names[key] as friends |> read names[friend] for friend in friends as theirs
           |> let second = set([name for friend, names in theirs for name in names])
           |> reply so far second"#
    sum_under_a_guard: r#"
        go |> read votes[key] as cast
           |> let weight = sum([vote.weight for vote in cast if vote.weight > 0])
           |> let heads = tally [vote.voter => 1 for vote in cast]
           |> reply so far { weight, heads }"#
    minimum_and_first_field_of_a_maximum: r#"
        go |> read low[key] as least |> read bid[key] as best
           |> let version = [it.version for it in best]
           |> let cheap = match least { some(it) => it < 10, none => false }
           |> reply so far { least, version, cheap }"#
    double_negation: r#"
        fn missing(wanted: Set<Int>, have: Set<Int>) -> Int = count([it for it in wanted if it not in have])
        go |> read numbers[key] as have until missing(ids, have) == 0 |> reply {}"#
    threshold_without_an_else: r#"
        go |> read votes[key] as cast until count(cast) >= 3 |> merge true into raised[key] |> reply so far count(cast)"#
    threshold_in_a_rule: r#"
        watch votes[key] as cast |> merge count(cast) >= 3 into raised[key]
        watch votes[key] as cast |> merge count(cast) into high["most"]
        watch votes[key] as cast |> each vote in cast |> merge vote.weight into scores["all"][vote.voter] by key
        go |> reply {}"#
    reachability: r#"
        watch graph[key] as node
          |> each edge in node.edges |> each origin in node.reached
          |> merge origin into graph[edge.to].reached
        watch graph[key] as node |> merge count(node.reached) + 1 into high[key]
        go |> reply {}"#
    rules_whose_errors_do_not_come_with_growth: r#"
        watch numbers[key] as all |> each period in [1000 / n for n in all] |> merge period into high[key]
        watch numbers[key] as many |> each n in many |> filter count(many) > 2 and 10 / n > 1 |> merge n into low[key]
        watch names[key] as seen |> merge 2 * sum([3 for name in seen if name != ""]) + 1 into high[key]
        watch total[key] as so_far |> merge so_far / 2 + 1 into high[key]
        go |> reply {}"#
    shortest_paths: r#"
        watch graph[key] as node
          |> each edge in node.edges |> filter edge.cost >= 0 |> each far in node.distance
          |> let further = far + edge.cost + 1
          |> merge further into graph[edge.to].distance
        go |> reply {}"#
    recursion_that_only_selects_and_regroups: r#"
        fn far_end(edge: { to: Text, cost: Int }) -> Text = edge.to
        watch graph[key] as node
          |> each name in concat([far_end(edge) for edge in node.edges], sorted(node.reached))
          |> let edge = { to: max([name, key]) ?? key, cost: 2 * (if count(name) > 3 then 1 else 5) }
          |> merge edge into graph[name].edges
        go |> reply {}"#
    refused_facts_stored_elsewhere: r#"
        go |> merge id into basket[key] else sealed => merge id into names[key] |> reply "late" |> reply "in time""#
    sealed_key_is_final: r#"
        go |> read basket[key] as items else sealed => reply { missing: id not in items } |> reply so far items"#

    close_by_manifest: r#"
        go
          |> close upload[key].parts by it => it.part expecting ids as parts ordered "a second version is an error"
               else conflict => error 409 "conflict" "A part was sent in two versions."
          |> if count(parts) == 0 => error 422 "empty" "There is nothing in it."
          |> merge count(parts) into numbers[key]
          |> reply { last_part: get(tail(sorted(parts), 1), 0) }"#
    racy_read_as_an_answer: r#"
        go
          |> read bid[key] as best ordered "the bid of the moment"
          |> let some(current) = best else => error 404 "no_bids" "Nobody has bid."
          |> reply "{current.cents} cents""#
    racy_read_merged_elsewhere_after_once: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> read banned[key] as out ordered "a ban applies to what comes after it"
          |> if id in out => error 403 "banned" "Not you."
          |> merge id into names[key]
          |> reply {}"#
    agreed_order_for_each_key: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> fold log[key] from old to new = tail(concat(old, [id]), 100) ordered "any order, if all see the same"
          |> reply count(new)"#
    holds_settled_on_every_path: r#"
        go
          |> let home = "{key}/{n}"
          |> once id at Desk[home] ordered "the first body counts"
          |> seal basket["{key}/{n}"] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> take 1 from units[item] for item in items as held ordered "first come"
               else short => release items |> reply 0
               else busy => release items |> reply 0
               else unavailable => release items |> reply 0
          |> call pay(count(items)) as payment else declined => release held |> release items |> reply 0
          |> commit held, items with count(items)
          |> merge item into basket[id] for item in items else sealed => error 409 "sealed" "Too late."
          |> reply 1"#
    global_when_it_says_so: r#"
        go
          |> once id at Desk["main"] global "a few events a day" ordered "the first body counts"
          |> seal basket[key] as items ordered "an add lands on one side"
               else sealed => reply 0 else busy => reply 0 else unavailable => reply 0
          |> commit items with 1
          |> reply 1"#
    a_number_from_a_fold_is_no_constant_key: r#"
        go
          |> once id at Desk[key] ordered "the first body counts"
          |> fold log["all"] global "one sequence" from old to new = concat(old, ["next"]) ordered "any order"
          |> fold log["{count(new)}"] from nothing to entry = [id] ordered "only one event has this number"
          |> reply count(new)"#
    one_leader_when_it_says_so: r#"
        go
          |> merge n into units["all"] global "a few increments a day" by id
          |> read log[if n > 0 then "in" else "out"] global "a few readers" as lines ordered "any moment"
          |> once 0 at Desk[if n > 0 then key else "spare"] ordered "one event for each key"
          |> reply lines"#
    identities_from_what_was_stored: r#"
        go
          |> read names["all"] as members
          |> merge 1 into total[key] by name for name in members
          |> once id at Desk[key] ordered "the first body counts"
          |> read high["season"] as season ordered "any recent season"
          |> merge 1 into spent[key] by season
          |> reply {}"#
    settings_that_a_retry_can_outlive: r#"
        setting open: Bool
        setting fee: Int
        watch numbers[key] as all |> each it in all |> merge it + fee into high[key]
        go
          |> if not open => error 403 "closed" "Not now."
          |> merge fee into numbers[key]
          |> merge n into total[key] by id
          |> let price = n + fee
          |> once id at Desk[key] ordered "the first body counts"
          |> if fee == 0 => merge 1 into total[key] by id |> reply 0
          |> merge price into spent[key] by id
          |> reply price"#
    the_same_increment_on_each_side_of_a_race: r#"
        go |> read basket[key] as items else sealed => let same = n |> merge same into total[key] by id |> reply "late"
           |> merge n into total[key] by id |> reply "early""#
    increments_on_one_side_of_a_race_or_after_once: r#"
        go |> merge id into basket[key] else sealed => error 409 "sealed" "Too late."
           |> merge 1 into total[key] by id |> merge 2 into spent[key] by id
           |> once id at Desk[get([key], n) ?? "main"] ordered "first"
           |> read basket[key] as items else sealed => merge 1 into units[key] by id |> reply "late"
           |> merge 2 into units[key] by id |> reply "early""#
    counting_elsewhere_what_was_full_after_once: r#"
        state early at Box: Counter limit 2 ordered "the first count here"
        go |> once id at Desk[key] ordered "first"
           |> merge n into early[key] by id else full => merge n into total[key] by id |> reply "late"
           |> reply "early""#
    counting_elsewhere_what_one_sealed_key_refused: r#"
        state early at Box: Counter limit 2 ordered "the first count here" sealed with Int
        go |> merge n into early[key] by { id, it } for it in ids
                else sealed => merge n into total[key] by id |> reply "late"
                else full => merge id into names[key] |> reply "noted"
           |> reply "early""#
    counting_what_a_full_set_refused: r#"
        state few at Box: Set<Text> limit 2 ordered "the first are kept"
        go |> merge id into few[key] else full => merge 1 into total[key] by id |> reply "late" |> reply "early""#
    counting_on_from_an_increment_that_can_be_refused: r#"
        state early at Box: Counter limit 2 ordered "the first count here"
        go |> merge 1 into spent[key] by id
           |> merge n into early[key] by id else full => error 409 "full" "Full."
           |> merge n into total[key] by id |> once id at Desk[key] ordered "first" |> reply {}"#
    a_once_on_each_side_of_a_plain_test: r#"
        go |> if n > 0 => once id at Desk[key] ordered "first" |> reply 1
           |> once id at Other[key] ordered "first" |> reply 2"#
}
