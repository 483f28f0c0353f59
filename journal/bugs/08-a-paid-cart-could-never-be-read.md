# 08. A paid cart could never be read

## How it showed
Three machines were cut apart just as each gateway was sent 1,024 adds for one cart, with the longest ids. The cart came to hold 3,072 lines. It was bought and
charged, and from then on every read of it got 422, which Quillmart's contract does not have.

## Cause
Each replica admits facts up to the `limit` by itself, so a key can hold replicas × `limit`. The budget took no account of that. The view of a sealed cart sends the
lines twice, which was over 8 MiB from 2,979 lines. With five replicas a cart can have 5,120 lines, and its checkout was over the budget from 3,912.
Quillmart could not avoid it: 500 lines and their removals need a limit of 1,000, and the answers are fixed by the contract.

## Fix
The overshoot is the runtime's doing, and `becalm run` never shows it, so the author does not pay for it. **A program that has a state with a `limit` has 8 MiB for each replica of that
state** (`Program::budget_factor`). A request that takes no more than 8 MiB on a key at its limit, and whose cost is in proportion to the key, then fits whatever the key
comes to hold. The reference states the bound and this rule. The factor follows from what the fingerprint covers, so every node and every replay has the same one.

The first version gave the larger budget only to requests that read such a key. Review found that one of them could store the contents where a request with the smaller
budget, or a fold's update, would meet them. So it is now the whole program's.

The rule does not cover a loop over the key within another, nor the cap of 2 MiB on a read of several keys, which the runtime enforces too. Quillmart's largest such read is of
5,120 prices, and has a size of 1.1 MiB. The compiler does not work out whether a route fits.

## Test
`emit-tests/tests/emitted/largest_carts.rs` fills carts of five shapes to the bound, with three replicas and with five, with the longest ids and the provider's largest response. It
reads each before and after its checkout, in the emitted code and in the interpreter. Two of the five failed before the fix, with 422 for the sealed view.
`a_program_with_a_limit_has_a_budget_for_each_replica_in_both_forms` finds the edge of the budget at a gateway, in a workflow and in an update.
The sizes in `a_cart_of_any_size_is_either_bought_or_refused_before_its_card_is_charged` moved with the budget, to 11,736 and 17,590 lines.

The reproduction reached 3,072 lines again, and its reads now get 200. On real processes, with five replicas, four groups and the limit raised to fill the cart, 5,120 lines of different items were read, bought in
under 0.4 s and read again, with a `memory` of 1 GiB, 128 MiB and 32 MiB (one run each).

## Cost
In a program with a `limit`, one event can take three or five times as much work and memory before it is stopped, and one stored or sent value can have a size of 6 or 10 MiB, and not 2.
That is reasoned and not measured. No format changes, but a request that was over the budget may now pass.

## Review
An independent review sent values of nearly a quarter of the budget (4.8 MB with three replicas, and 8 MB with five) as an answer, a merge, an event, a fold, a call and a seal's note, on real processes, and read the stored ones after a restart.
No limit of a packet or of the log is passed, and nothing crashed. But the larger values bring three costs nearer, which were measured with a few runs each on a busy machine:

- **Slow links.** With 1 Gbit/s shared by six nodes, one workflow with an event and an answer of 8 MB deposed leaders 31 times, and had no answer after 48 s. At 1.5 MB it took 0.3 s. The gateway sent the event again every 100 to 400 ms.
  With a wait that grows with the message, it took 0.9 to 2.6 s. **At 400 Mbit/s it still fails**, and to leave out Raft's own repeats did not help. The likely cause is that heartbeats wait behind a long entry, which would have to be sent in pieces.
- **Memory.** One such workflow took its leader to about 150 MiB, with a `memory` of 128. One whose texts were all NULs, which are escaped, took a node to 1.3 GiB; that was before followers stopped resending what they forward.
- **An answer whose JSON is over a quarter of the gateway's `memory` is never delivered**, since its connection is closed. Escapes made one of 48 MB, which failed at 128 MiB. The default of 1 GiB has room for the largest that there can be.

Quillmart's largest cart is well under these sizes. Its routes were not tried again, beyond the test above.
