# 13. One runtime error stopped a key's rule for ever

## How it showed
A rule had the step `each period in [1000 / reading for reading in all]`. Two keys were given the readings 10, 0 and 20 in two orders. The one that had the 0 last
derived 50 and 100, and the one that had it first derived nothing. Nothing was logged, and `status` passed.

## Cause
The checker proved that a rule derives more from more facts *if neither run has a runtime error*. An error was forgiven only for one turn of the rule's own loops,
so one inside a comprehension failed the whole step, for as long as the key kept the fact. The same held for a `sum` or `tally` of a growing
collection, for arithmetic on a `Max`, a `Min` or a counter that came to overflow, for a branch that a threshold opened, and for the budget.

## Fix
- `resolve` makes the clauses of `each y in [item for …]` steps of the rule, so an error there drops one fact. The interpreter and the emitter both get that form.
- The checker rejects every other operation that can succeed on some facts and fail on more (`check/src/growth/failures.rs`), and says what to change. It follows calls.
  It allows what cannot fail, by a bound on the size of each number, and what can only stop failing, such as the sum in a shortest path.
- The budget cannot be judged by the checker. Going over it is reported, and the key is remembered: see [05](05-rule-over-its-budget-loses-facts.md).
- The generator of random programs writes `best - 1` in a rule, where it wrote `best + 1`. It draws the same numbers as before.

Two other ways were considered. Dropping the failed item from any comprehension, or saturating the arithmetic, would give a function one meaning in a request and another in a rule,
and would store wrong numbers silently.

## Test
- `check/tests/soundness/failures.rs` runs the accepted ones of 20,000 random rules on extreme numbers, and requires that more facts never derive less. It fails without the new check.
- Five programs in `rejected_growth.rs` (`rule_that_…`), which were accepted before, and one in `accepted.rs`.
- `a_runtime_error_in_a_list_that_a_rule_goes_through_drops_one_fact_in_any_order` in `interpret/tests/meaning.rs`.
- The reproduction passes on real processes.

## Cost
Some rules are newly rejected, such as one with `best + 1` or with the `sum` of a growing set. None of the examples had one. A rule that is flattened has another fingerprint, and may now run on deltas.
The check is conservative: it also rejects an operation in a branch that growth can only close.

## Review
An independent review read the analysis and tried fifty rules by hand: errors in unused values, in arguments, in sets and maps, in the later fields of a `Max`, and behind guards. None that it accepts was found to fail on more facts.
Each that it rejects gets advice. Some of those are sound, such as the `sum` of numbers that a test keeps between 0 and 10.

A later reading found that the fix had broken the compiler's own limits in two ways. Neither gave a wrong answer. `cli/tests/hostile` has a case for each, which fails without its fix.
- The new analysis went through the clauses of a `tally` twice, so its time doubled with each `tally` inside another. With 28 in a rule, `becalm check` was stopped after 20 s. It now goes through them once.
- The `if`s of a flattened list did not count towards a rule's 64 steps, so a rule could nest 900 tests. It was accepted, and `rustc` overflowed its stack on it. They now count.

Someone who had not written those two repairs gave the checker thirteen shapes of nested comprehension, at depths of 14 and 28. Each took a few hundredths of a second.
