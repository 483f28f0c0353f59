# 237. Workflows wait for an operator where going on might pay twice

## How it showed
A review of the documents against the list of promises found it. The contract says that a checkout which has begun runs to its end, and that a payment is retried for 23 hours. In five cases a workflow waits instead, and is listed by `status`.
The README had filed them under its limits. No answer is wrong.

| The workflow waits | Because otherwise |
| --- | --- |
| At every call, after a forced recovery from backups, or with every anchor lost, or from a survivor that has restarted | A call that an operator had declined could be made: [131](131-forced-recovery-forgets-a-resolve.md), [236](236-replaced-disk-passes-for-intact.md) |
| At a call that no two clocks can time | The service may have forgotten its key, and would charge again: [the clocks](../clocks.md) |
| At a call whose service's address and secret have both changed | The secret could go to the old address: [10](10-new-secret-sent-to-old-address.md) |
| To release a key that it held at a forced recovery | The key may have been paid for: [22](22-forced-recovery-reopens-a-paid-cart.md) |
| To be resolved or cancelled, while a replica of its shard is away | A forced recovery could forget the decision: [131](131-forced-recovery-forgets-a-resolve.md) |

## Cause
Each is the price of the fix beside it. In each, the node sees just what it would see in a history in which going on takes money twice, or gives a secret away.

## What was tried
Going on is what the code did before those fixes, and gave those wrong answers. No rule is known that tells the histories apart.

## Test
`protocols/left_to_an_operator.rs` has a test for each, and two for the first. All are expected to fail.
