# Stream types that the rules read

**The problem.** A stream's type had six properties, and the checker read one. The other five were worked out only to be printed, and the
rules kept their own copies of what they needed: a `Workflow` for the location, the fate of a hold for boundedness. So nothing tested that
`explain` told the truth. Marks went by the operator alone, and `close … by n => n` needed a mark and a `conflict` arm for a race that cannot happen.

## What became of each property
| Property | Now | The rule that reads it |
| --- | --- | --- |
| location | Kept. Its key can be compared with other expressions | A seal is decided in the group of its own key |
| duplication | Kept, with the place where it changed | What needs `once`; what a retry must not change; whether `once` needs a mark |
| order | Given another meaning | Whether a fold needs a mark |
| boundedness | Kept for each closed key, where it had been only for the last | What a seal gave is a racy read once it is released |
| durability | Removed | None. "Success before the data is durable" asks whether the *last* merge was refused, which this did not say |
| determinism | Removed | None. The rules on retries ask *which* read or setting a value or a branch depends on, and one word for a stream cannot say |

**Order was wrong, as well as unread.** It said "ordered by the key" just after a `once`, `seal`, `take` or `fold`. Those steps do agree on an order, but
arrival chooses it, so that property could excuse no mark. We could find one order that arrival does not choose: that of a stream with at most one event for
each key. A `once` makes such a stream if its key tells its identity, and no hop loses that. The only fold of a state, by that key, then meets no other
fold. This is a value that is written once.

## Marks that are no longer asked for
| Step | When | Why nothing races |
| --- | --- | --- |
| `close` | Its identity has all of the element | Two elements never share an identity, so there is no `conflict`. The arm is optional too |
| `once` | Its key and identity have all of the request's parameters | It chooses only among copies of one request. Copies can differ in a racy read, which has its own mark, or in a lower bound or a setting, which need none without `once` either |
| `fold` | The stream is ordered by its key, and no other step folds the state | Each key is folded at most once, from its initial value. A read of it still needs its mark |

All three rest on one test of whether an expression is injective, in `ir/src/injective.rs`. It follows records, variants, written-out lists and a text with one pair of
braces. `"{a}/{b}"` is refused, since `a` may have a slash in it.

The first 500 generated programs had 3,328 marks on steps of these kinds, seals and takes, and now have 2,748. The examples lost two, whose reasons had already said that
nothing races: "listing again on the same terms changes nothing" and "a booking is cancelled only once". Quillmart lost none.

## Turned down
- **Rejecting a mark or an arm that is not needed.** Each improvement of the proof would then break programs, and among them the sources that are kept for running
  workflows. The price is that `explain` lists a needless mark on a `close` as a race, and that a needless `conflict` arm still counts as a way that a retry can go.
- **A `once` that leaves out only parameters that are not used after it.** What an event has spent before its `once` can decide whether it faults after, so
  even an unused parameter can reach the stored answer.
- **Folds that commute**, such as `old + n`. The final value does not depend on order, but `old` and `new` do, and so does an overflow.
- **A seal, take or read of a state that nothing changes.** It is provable, but no useful program has one.
- **Moving growth into the stream's type.** One event can carry a final value and a growing one, so that is a property of each value, and its errors already point at the read.

## How it was checked
`check/tests/programs/stream_types.rs` has pairs of programs that differ only in one property, of which one is accepted and the other rejected. Every program
that the tests rejected before is still rejected, under the same title.

We also gave the old checker and the new one 6,220 generated programs with one edit each: a mark, a `once` or a `release` deleted, a `commit` made a
`release`, a read marked, or a step repeated. They gave the same errors for 6,124, of which 4,466 were rejected. The other 96 are the first two rows above: 81 marks on a `once`,
and 11 marks and 4 arms on a `close`. The generator now leaves those out by its own reckoning. It does not write an unmarked fold, so only the pairs test that rule.

The checker grew by about 50 lines. The copies and the two properties went, and the three proofs and the errors' new labels came.
