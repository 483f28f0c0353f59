# 236. A replaced disk that was put back passed for intact, and a cancelled request was charged

## How it showed
A tester of the fix of [131](131-forced-recovery-forgets-a-resolve.md) found it, on real processes, four times of four. A replica's machine died, and was replaced so that a `cancel` could take effect. Later every running machine was lost.
The first machine, repaired, was put back with its disk and its anchor, as the manual advised, and the shard was forced to recover from it. The cancelled request was then charged, and told 200.

## Cause
A founder counted as intact if it was caught up, which a disk that matches its anchor is, unless some node remembers its successor. But a halt waits only for each replica's present disk.

## Fix
A replica is intact only if, since its process started, it has been one of a majority that was caught up (`incarnation/founding.rs`). After a recovery from any other, inherited workflows make no call, as after one from a backup.

A machine that is replaced while its process goes on running, cut off, has been in such a majority. Nothing on it can tell that from a survivor that was only cut off. But the manual forbids two running copies of one node,
and now also says to treat a replaced disk that is put back as restored. To trust no founder at all would need no such care, but would leave every call in flight to an operator after every forced recovery. That was not built.

## Test
`nor_is_it_if_a_replaced_disk_is_put_back_with_its_anchor`, in `protocols/two_ways_to_pay.rs`, failed before.

## Cost
If the survivor has restarted since its peers were lost, as in a power cut that ruins two disks, [every call in flight waits for an operator](237-workflows-left-to-an-operator.md). A heartbeat has one more byte.

## Review
Another tester reran the first script, with `cancel` and with `resolve`, and put back two replaced disks. No call was made.

## A replica that ran on, with no witness
Take a replica that is cut off from every node. In one run its peers lose their disks at once. In the other it is replaced, a request is cancelled, and then all that knew of that is lost or restarted. It has the same inputs in both, and so has every node that is left. So no witness can help.

The only fix is to trust no founder, and that was tried. The cancelled request of `a_replica_that_ran_on_…` was then not charged. But 11 other tests failed, of 65 on recoveries, since every call in flight waited for an operator after any forced recovery.
The manual promises that a survivor which was left running retries them, and forbids leaving a replaced machine running. So it was taken out again, and that test is still expected to fail.

## Outcome
Closed: [no survivor is trusted](../assuming-the-worst.md). The expected failure is now `a_cancelled_workflow_does_not_pay_after_a_recovery_from_a_replica_that_ran_on_…`.
