# The reference interpreter

**The problem.** "The split means what the single program meant" needs the single program to mean something that can
be run. Two users need it: a person who wants to try a program (`becalm run`), and the simulator, which must judge a
run in which many different answers are right. The second shaped it.

## An event is a machine without I/O
A cluster decides races one way, and an interpreter left to itself would decide them another, so comparing the two
outputs says nothing. What can be compared is this: *given the same outcomes at the marked points*, does the event ask
for the same things and give the same answer?

So the interpreter is two parts. An `Event` evaluates until it needs the world, shows an `Action` with evaluated
values, and is resumed with an `Outcome`. The `World` is one possible source of outcomes; a recorded history is
another. An outcome that the step cannot have is reported (`Impossible`), not a panic, because under the simulator it
is a finding. An event is `Clone`, so a judge can try one outcome and go back.

Turned down, by reasoning and not by trial:
- *A tree walker that calls the world.* It is shorter, but cannot be stopped half way, fed or copied.
- *An `async fn`.* That is how the emitted code does it, and a future cannot be cloned. A flow is a tree in which an
  event follows one path, so its whole continuation is "the steps that are left": a slice.

`until` and `close` are not actions of their own. Both ask for a `Read`, and the event itself says `NotYet`. The world
knows nothing of thresholds or manifests.

## Every lattice is a set of facts
One type, `Facts`, stands for all lattices: a set of (path, leaf), less those that another implies. Merging, covering
and counting for `limit` are each a few lines, and are the same for any nesting. The runtime compiles lattices to
ordered bytes, so a mistake in that encoding cannot be made twice. Rules are evaluated naively, from a key's whole
value.

## What writing it forced us to decide
| Question | Answer |
| --- | --- |
| A merge of facts that a held, sealed or full key already has | Succeeds, at once. A retry must not be told `sealed` about a fact that is in the seal. |
| Raising a maximum on a full key | Succeeds, since it needs no room. We first said `full`, which [the cluster never did](several-keys.md). |
| Two `once` steps with the same role, key and identity | Different events. `seats` books and cancels under one id. |
| A rule on a key with no facts | Derives nothing, or one rule would write infinitely many keys. |
| A fault in the note of `commit a, b` | Releases both: notes are evaluated before anything is committed. |
| A `POST` that takes nothing from its body | Does not look at it, so `curl -X PUT` needs no `-d '{}'`. |

## Results
- `conformance.py` passed against `becalm run examples/quillmart` on the first run, in 17 s, most of it the script's
  own waiting. The four other examples passed `check` and their scenarios as first written, so the language was not
  changed for them. The one awkward spot is in `seats`: a cancellation needs `once` *and* an `Ordered` status, since
  `once` alone cannot tell it whether the booking came first.
- The property tests (500 schedules each for eager execution and streaming progress, 2,000 cases for each lattice law)
  found nothing in the interpreter. The checker did reject the first test program: its recursive rule computed
  `(n + key) % 5`, which does come to rest, but not for a reason that the checker can see.
- Reading the gateway's router beside this one, written apart, showed three differences that no test had: a field given
  twice in a query, the case of `Bearer`, and an empty token. The gateway's choices were the better ones each time.
- The simulator found one bug in it: the `World` lost a bounded counter's deliveries beyond the largest `Int`.

## Limits
`becalm run` keeps everything in memory, never says 503, does not serve `/openapi.json`, and wakes every waiting event
on every change. A workflow whose threshold never comes waits for ever, and is never freed. It is a definition, not a
server.
