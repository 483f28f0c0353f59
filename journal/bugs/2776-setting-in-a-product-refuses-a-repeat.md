# 2776. An unmarked setting in a product refused a repeat

**Found** by an independent test.

**Seen.** A request multiplied 10^16 by a setting before its `once`, and got 200. The setting was raised from 1 to 1,000, and the repeat got 422, which is final. `check` also accepted a token's claim there, and as the keys of a read.

**Cause.** The search for a retry's runtime errors was the one for races, which takes every parameter and setting to be small. So only a large literal could overflow.

**Fix.** For a setting or a claim, a number now has just the range that is declared. An operation that can overflow is an error if one of those is an operand, or decides whether it is evaluated. So is one that decides which of several keys are read.
A text that is served is only warned, and fails `status`. Its mend is a mark on the setting, which needs no option, or ranges, which need `--accept-repeats`.

**Test.** `a_setting_or_a_claim_does_not_keep_a_repeat_from_its_answer_by_an_overflow_or_by_more_keys`. An older test demanded that `cents * size / 100` be accepted, and no longer does.

**Cost.** `units * price` before a `once` needs ranges for both, or a mark. A test such as `if units < 100` does not stand in for a range.

**Left.** A divisor that is known not to be zero may still become -1, by which the least `Int` cannot be divided. And a setting can take a loop or a text over the budget.
