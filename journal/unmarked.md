# What the checker let through

A review wrote programs that were accepted against a stated guarantee. Each test of the checker had been written from one of
its rules, and none from a guarantee, so nothing asked whether the rules were enough.

| Accepted | Tried or weighed | Now |
| --- | --- | --- |
| `close … by u => 0` as a lock: 200, then 409 to the retry | Refusing a constant identity, which `by u => u.slot` gets round. Refusing a merge before the `close`, which two requests get round. | Every `close` is marked. Its result is final, but whether it gets one or `conflict` is a race. It still needs no agreement. |
| Units held through a wait for someone's seal | The old rule only prevented deadlock, and the guarantee says more. | No hold is kept through a merge or read of a state that can be sealed. |
| A `Bounded` merged or read under one constant key | The rule went by the step, and these go through a leader because of their state. | It goes by the state, so they need `global`. |
| The key `if c then "a" else "a"` | Comparing the branches, which leaves `"a"` or `"b"`: two queues are no better than one. | A key needs data of the event in it; choosing is not enough. `n % 1` still passes, and the reference says so. |
| `merge qty … by 0` | Allowing it for a constant amount, but `merge 1 … by 0` is the commonest form of the mistake. | The same test as for keys. One delivery for each key is `by key`. |

A key that needs `global` is thus no longer always a constant. The rule that all seals of a state are decided in one place had
used one test for both, and would have let `if c then "a" else "b"` seal one key from two groups. It has its own test now.

## Settings
A retry can meet another value of a setting, so a setting is treated much as a snapshot is: it may not decide what tells a repeat
from a new event. Following the data alone misses `if double => merge 2 … by id`, with `merge 1 … by id` on the main line. Refusing
every merge after a test of a setting would forbid a plain off switch. So only one branch of such a test may run a `once` or count.
A setting that is merged into a set and counted from there is not caught.

## The cost of checking
Two programs took 115 s and 7 GB. We wrote some forty more to push each limit, and more causes turned up. These are seconds of
CPU on a busy machine, cut off at 20 s and 4 GB.

| Cause | Before | After |
| --- | --- | --- |
| A guard was evaluated twice, at each level of nesting | over 20 s | 0.0 s |
| A shape had a part for each plain variant, which the size of a type does not count | over 4 GB | 108 MB |
| Overlapping ranges of an alphabet were copied with every use of the type | over 4 GB | 118 MB |
| Expressions were still resolved after the program was too large | 14 s | 0.3 s |
| The checker had no limit on its errors | over 20 s | 0.1 s |
| An error in a shared arm was worked out again for each outcome, suggestions and all | 15 s | 2 s |
| A merge copied its state's type without paying for it; a message erased every alias | 6 s | 0.2 s |

The slowest that is left, a service with 120 large answers that is called 400 times, takes 4 to 6 s.
