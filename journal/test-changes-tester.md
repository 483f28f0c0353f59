# Changes to tests, with the testing on real processes

| Change | Why | Why it is as strict |
| --- | --- | --- |
| The simulated operator also vouches for a replica whose older anchor has been mounted | [Bug 2246](bugs/2246-simulated-operator-misses-a-mount.md): random program 20 failed at seed 402, where the manual has an operator act | Another author proposed it. The conditions for vouching and all checks are unchanged, and it applies only where the data is intact |
| The drivers' rig takes a `memory` | `_rows.py` needs small nodes | The default is as before |

## The oracle and fast clocks
The rule "no call is abandoned" lets a call be reported early by as much as a reachable clock has jumped, if fewer than two healthy clocks are reachable. It allows nothing for a clock that runs fast.
**That is a fault of the oracle, and not of the product.** With one replica away and one of the other two clocks fast, a leader sees two ages that differ. It would see the same if the other clock were slow, and a retry could then charge twice.
So it must report the call, as [the guarantees](../docs/guarantees.md#when-a-call-is-reported-and-not-retried) say. The oracle errs towards a false alarm, and can hide no bug.
No seed is known to raise one, so it is unchanged. If one does, add what that clock has gained since the call began, and no more.
