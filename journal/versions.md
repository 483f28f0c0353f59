# Edits and versions

**The problem.** The fingerprint listed what an edit might *not* change, and so let through whatever nobody had thought of.
Scripts that followed the manual on real processes showed five such edits. A new `limit` lost acknowledged writes (D2). A changed rule, or a
setting that it read, gave answers of neither version (D17) and counted twice (D18). Two `enum`s that traded places mixed up a counter's
identities (D19). Among the edits that were meant to work, a kept version read its secret by position (D1), and one request could meet both
versions, at its fold or between its gateway and its leader (D4, D5). The simulator saw none of it: it edited only expressions after a `once`.

**The choice.** The fingerprint now covers the whole checked program, except for [a short list](../docs/up.md#editing-a-program-that-has-data).
The test for the list was this: *an edit may change only what one attempt decides alone.* An attempt runs under one version to its end, and
a workflow runs once, so whatever follows a `once` is such a thing, and so is a reply. What a retry must repeat is not, and nor is a rule.

| Considered | | Why |
| --- | --- | --- |
| A fold's update, with old values stored | allowed | Each fold is applied by its own workflow's version, to a value of the same type. The checker assumes nothing else of that value. |
| A `let` before the `once` | refused, on second thoughts | It was allowed at first, since it only builds the event. But it can fault in one version alone, and then the retry of a charged request gets 422. The same `let` may stand after the `once`. |
| Using another variable after the `once` | allowed | It makes the event larger, perhaps too large. So such an event now passes the `once`, without its variables, and faults there unless an answer is stored. |
| A merge into a counter, after a `once` | refused | Two workflows may make the same delivery. With another amount they would count twice. This is also what fixes the numbers of D19. |
| A new `if` that only replies | refused | It looks harmless after a `once`, but steps would need lasting names. |
| A new request, a wider range, another route | refused | An old gateway would answer 404 or 400 to the retry of something that has happened. |
| A service's answers, bearer and `retry for` | refused | Nothing showed a need. So every carried version sends a secret that the newest declares too. |

**By construction.** Hashing the IR's `Debug` or serde form would take in a new field with no work. But it has spans, and indexes that any
edit moves, and neither form tells those from other numbers. The digest takes every struct apart without `..` instead, so a new field does not
compile until someone has decided about it. One walk gives both digests: a workflow's version is the same walk with the editable parts left in.

**Naming the edit.** There is a digest for each declaration, and the data folder keeps the list. Peers exchange only the digest of the list,
because the first frame is limited to 4 KiB and is sent before the other side has proved anything. So `build --keep` and a replica name the
declaration, and a gateway says only that it differs.

**Step numbers.** The emitter had its own numbering, which the simulator did not use. Now `resolve` numbers the `let`s last, and all use that. ([Ids have since come to follow from names](lasting-ids.md).)

**Settings.** Each carried version finds its settings by name. The first plan was to require all of them. But then a setting that has been removed, or
whose range has changed, would stop `up` until three more builds had pushed its version out. Only the served version needs what gateways read.

## What was seen
- The scripts for D1, D4 and D5 give only answers of one version, in two passes and also in one. Those for D2 and D17 to D19 are refused by name,
  by `build --keep` if the code was edited, and by the first replica that starts.
- The shop, in three edits with every allowed kind: 6,000 seeds that each roll one out, with no failure. In 657 a workflow was parked.
- `becalm fuzz --programs 200 --seeds 30`: of 7,448 random edits, 1,559 did not compile, 2,170 were refused, and 3,719 were rolled out with no
  failure. A program's accepted edits go out together, so that it is compiled only twice.
- Can that fail? With every changed expression let through, 18 of 24 programs did. All broke the oracle's new rule that either version does the same
  before a `once`. The oracle would otherwise accept any edit, because it judges each attempt by its own version.
- The first run found a new check of journals that rejected a `seal` which had ended `busy`. Its workflow then ran twice.
- One seed in 7,200 failed through the simulator's own gap: a workflow that was parked at a threshold passed for one that was still watching it, so the
  simulated operator never came. A shard with a parked workflow no longer counts as settled.
- An independent reading found two holes that the fuzzer could not. One needed a request near the budget: the 422 in the table above. In the other, a counter's amount
  came from a `fold`, whose result was digested by its position alone. A step's result now stands for its operands too.

## What it does not show
The simulator finds settings by name with its own code, so the server's way is tested only on real processes. No simulated cluster has more than two versions.
