# No single clock decides

Five wrong answers were left around time. In each, one clock, one disk or one replica decided alone what only several can know.
This entry has the rule that closed each. It replaces what [backup.md](backup.md), [expiry.md](expiry.md) and [overtaken-merges.md](overtaken-merges.md) say of the same points.

## A call's start follows a corrected clock
A call began while one clock was ahead. That was put right, but the logged start kept the old host time. If that replica then lost its disk while another clock jumped, only one clock could time the call, and it was never retried.
Now a start is also logged again when its clock's lead has changed. `clocks_in_turn.rs` has 36 schedules. The retries used to stop in the 24 that lose or revert the disk.

## An open key ages only on its own disk ([1383](bugs/1383-fact-ages-on-a-minority.md))
A new disk takes a peer's age only for a sealed key. The rule that an adopted age needs every replica is gone, with its flag on the wire. An open key with a negative stamp, which only an earlier release adopted, begins anew.

| Option | Verdict |
| --- | --- |
| The least of all peers' ages | It copies each key from every peer, and so doubles catching up. |
| **No age** | Chosen. An open key stays for as long as most disks are younger than its lifetime. |

`status` says so. Each replica names the states whose lifetime its shard has outlasted and its disk has not, and the command reports those for which no majority is left. A forced recovery resets the shard's age, and with it the report.

## The group logs an expiry first ([1600](bugs/1600-recovery-reopens-an-expired-key.md))
**A sealed key** is nominated like an open one, by one replica and with no fence. The group commits a copy of its tombstone, and then tells the replicas, which delete the key only if they have it sealed.
The fear had been that paid carts would stay for as long as the load did. But only fences wait for requests, so these do not. A key whose workflow still has its lock is left for the next round.
A key that an operator has marked goes likewise. An edit may remove a state's last `seal` only if the state `expires` at the same role, which then goes on deciding. Both are tested.
Where every visit makes a cart that goes, expiry adds 11.4% to the messages, 16.4% to the bytes sent and 17.2% to those logged. The test's bound stays at 18%.

**An open key** has the marker `Expiring(token)` from the decision until a majority has the tombstone. If a recovery comes in between, clients may have been told 410, or may have added facts since. Nobody knows which.

| The replica | Its key |
| --- | --- |
| Is still frozen under the token | Expires. No fact can have come. The audit hands out a second verdict, whose name includes the token. |
| Has forgotten the fence | Gets a seal with no note, from the audit or from the leader. The marker becomes `Sealed` first. |

| Attack | Answer |
| --- | --- |
| The audit seals the key, and the leader takes that for its tombstone. The next audit would delete facts. | A replica that is sealed, and not gone, refuses the decision. |
| The leader dies between the marker and the seal. | The audit acts on both markers. If it came before either, nobody was told 410, and the key is like any whose seal was forgotten. |
| A marker of 0.5.0 is beside a key that has been in use since an old recovery. | That is another variant, `Condemned`, which no audit acts on. |
| A backup catches keys in the middle of their expiry. | They are frozen, so they expire. The first design had only the seal, and would have left them at 500 after every restore. |

Giving 410 in both cases was rejected. It is sound if the leader drops its fences whenever an audit asks, but a recovery of the *group* can commit a marker that a later leader had overruled, and the key's new facts would be deleted.
The price: such a key gets 500 until its state's sealed keys expire, or it is erased. A state with no such lifetime keeps it.

## A merge is timed by those who answer it ([1240](bugs/1240-stored-merge-told-expired.md))
Every packet has its sender's clock. As a merge into a key that can go is first sent, it notes the replicas' last readings, in 20 bytes. When it meets a tombstone:

- A gateway takes the greatest age by its own clock and by the replicas that answered. With none of theirs it says 504. If it has no recent readings of a majority or a coordinator, it checks the key first, which brings them.
- A workflow takes the greatest by its own shard's clocks, now read at the end too. It believes the key's replicas only if two agree.

The first draft gave workflows the gateway's rule. Seed 122 of the simulator then left a merge in doubt whose outcome could be known, and that costs an operator.

A workflow may have fewer than two such readings, and a leader whose clock has stood still. So it [waits for a commit](bugs/1240-stored-merge-told-expired.md#closed), which brings a peer's clock, before it says `expired`.

## A timeout voids a cut, and closes nothing ([1565](bugs/1565-fast-clock-lets-an-answer-out-of-a-cut.md))
**A withheld answer leaves only once the opener has closed the cut, or a majority of one shard has given up its points.** A backup needs a majority of every shard, and the command asks for the points after the close. So a cut that has let an answer out early cannot count.
A node that has waited for a second asks one shard after another to void the cut. An opener that fails does the same. The command no longer asks gateways anything.

| Attack | Answer |
| --- | --- |
| A replica voids, restarts, and takes a point. | Only the process that answered the roll call counts. |
| A replaced replica wakes, and voids. | The votes count by the rules of a read's quorum. |
| A second opener's cut fails at once, and its close frees the answers of the first. | A failed cut is voided, not closed, and to hear of a later cut voids an open one. |
| Heirs void a cut of which their sources have points. | A retired replica shows no point. |
| A node can reach no majority, and withholds for ever. | After half a second more, its answers become 504, and its calls fail unsent. A call that left hours later could come after its `retry for`. |

503 and 504 never wait. The first draft withheld all else, and the simulator found invalid requests that got 504. An answer that a gateway gives at once has read nothing, so it passes too.
