# 2241: a backfill could count a changing total twice

**Found** by writing requests that use an exported total in other ways than as an amount. `send --export-of` accepted these, though a second run with 70 for 66 counts again:

| The request | The second run |
| --- | --- |
| `once value at Bin[bin]`, and then a fold that adds it | It is another workflow. |
| `if value > 68`, with another amount on each side; or two merges with an `if` each | It makes the other increment too. |
| `merge value into seen[bin]`, where a rule counts each element | It is another element. |

Shared flows and functions were followed rightly.

**Cause.** Only the operands of the request's own increments were judged.

**Fix.** A `once` is judged as an increment is, and so is a merge into a state from which rules reach a counter. A test of a changing value is refused if the request has more than one such step.

**Test.** `an_exported_total_is_counted_by_no_once_branch_or_rule`.
