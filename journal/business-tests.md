# Tests of business rules

## The problem
Tried as a new user would, a shop whose coupons raised the price passed `check` and `sim`. The checker believes a mark, and the simulator compares a program only with itself. The user wrote a harness against `becalm run`, which tried one order of each test.

## The choices
| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where tests live | In the program; in `NAME.test.calm`; in `NAME.calmtest` | The last. Any text in the program changes its version, and every command and script that takes "a folder with one `.calm` file" would have found two. |
| The type of an answer | Untyped JSON; a pattern operator; a record of all the replies' fields | The record. A misspelt field is then an error before anything runs, and answers can go in lists. |
| A field that this answer lacks | An `Option`; a failure | `==` is false, and any other use fails. As an `Option`, `total <= 300` would have passed for an error, since `none` is least. |
| Which orders | Every one; random ones; those that differ from the written order in one choice, and then random ones | The last. A choice of 0 lets the same event go on, so one other choice is one interruption at one step, which is what check-then-act needs. Two workflows of 15 turns have 155 million orders. |
| When to stop | After some time; after some steps | Steps, so that a verdict does not depend on the machine. |
| Faults that change an outcome | Always; only in `with faults` | Only there. With `unavailable` everywhere, no test could expect a sale. Repeats and 504s change no outcome of a right program, so they are always on. |
| Background work | Interleaved everywhere; finished between lines | Finished, outside a `together`. Otherwise every test of a rule would need a wait. |
| When a mark counts as tried | Each arm was taken in some test; one request had two outcomes in two orders of one test | The second. Two sequential tests can take both arms with no race at all. |

The tests run in the reference interpreter, which gained only a way to observe outcomes. So they judge the program's meaning, and `sim` judges that a cluster keeps it.

## What it does not do
- A mark also counts as tried if its step only sees the result of another race in the same `together`.
- A limit overshoots by at most two facts, and may do so on a key that was full before the race, which a cluster never allows.
- No test edits the program, changes a setting or a claim between attempts, or sends HTTP.

In a debug build on a busy machine, the examples' tests take from 0.11 s of CPU (`poll`) to 0.86 s (Quillmart) and 1.04 s (`chat`).
