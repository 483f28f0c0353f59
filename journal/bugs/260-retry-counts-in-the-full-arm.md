# 260. A retried request was counted twice, the second time in the `full` arm of a counter

## How it showed
A tester of compiled programs wrote a request that merges a pledge into a `Counter` with a limit, and into a second counter in its `full` arm. `becalm check` accepted it.
The first try was stored by one replica in a minority, and got 504. Other pledges filled the key. The retry was told `full`, and counted in the second counter.
When the partition healed, the first try spread. Of 103 that was pledged, the two counters held 203, in 10 of 10 keys. Quillmart and the other examples have no such arm.

## Cause
Before `once`, only one way out of a step may count. The checker noted an increment against the steps before it, but not against its own step. So it did not see that a merge counts on its own main line.
The runtime was right: `full` speaks only for one try.

## Fix
Before `once`, an arm of a merge into a counter may lead to no `once` and to no other increment, unless its outcome shows that no try has counted anything (`counted_anyway`, in `check/src/retry.rs`).
A `take`, `fold`, `seal` or `call` needs a `once`, so the rule covers those too.

- `full` never shows it.
- `sealed` shows it if every try brings the same facts to one key. It does not if there are several keys, of which the others keep their increments, or if the merge goes through a growing collection, of which an earlier try saw less.

After `once` nothing changes, since there is one try and a key's `full` is [final](07-workflows-pass-a-limit.md). A merge into several keys can still land in part there, as the manual says.
Nor does anything change for other lattices. An element can be in a set although a retry took the `full` arm, but no counter then has an increment twice. The manual now says so.

## Test
`increment_in_the_full_arm_of_another` and the four programs after it, in `check/tests/programs/rejected_coordination.rs`. All five were accepted before, and the tester's program is now rejected.
The four programs named `counting_…` in `accepted.rs` are the safe neighbours.

## Cost
Some programs no longer compile. A few of them were safe: as at any other step, an arm may not make an increment even if the main line goes on to make the same one. That increment can be put before the merge.

The generator of random programs had the same blind spot: 122 of its first 20,000 programs are rejected by the new rule. It now keeps the rule, and all 20,000 pass.
That changes the text of 156 of them, since it is a little stricter than the checker. Among the first 500 these are 16, 121 and 178, which were rejected, and 176, 258, 277 and 382.

## Review
Another tester wrote nine unsafe programs, all of which were rejected, and a safe one, which was accepted.
