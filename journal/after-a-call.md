# A fault after a call

## The problem
A fault (an overflow, or going over the budget) was answered with 422, and the event's holds were released. That is true to
the client only if nothing has happened. Bug D3 showed that unchanged Quillmart could charge a card and then answer 422.
A cart of over 6,000 lines was within its budget up to the call and over it at the commit, which pays four times for the
order. The cart was opened again, so each new checkout charged again, and `status` said that all was well.

We had renewed the budget at each outcome, and believed that this made the steps after a call safe. It only made them
independent of the steps before. Building the order's lines cost about twice their size, and sending them four times.

## The options
| | |
| --- | --- |
| No budget after a call | A loop over a response could stop a leader, and then each replica that replayed it. Overflow remains. |
| Reject programs that can fault after a call | Every addition can overflow, and every reply can be too large. It needs an analysis of ranges and sizes. |
| Answer 500 at once, and release the holds | The answer is honest, but the cart opens, the next checkout charges again, and no operator is told. |
| **Stop, keep the holds, and tell an operator** | Chosen. It is what a stuck call already does, and the client's 504 is true. |

No replay can end such a workflow, since it is deterministic. So `becalm cancel` does, after the operator has dealt with the
call. Its answer is then 500 `abandoned`, and not 409 `cancelled`, which says that no call was made. The rule applies after
any call, even one that was declined: the runtime does not know which of a service's answers mean that nothing happened.

## Making it rare
A `call` now pays beforehand four times the size of each variable that is used after it, as a `once` does. It is paid from
the budget of the steps *before* the call, so an event that is too large to finish is refused while that is still true.

That proves nothing for programs in general, which may compute anything after a call. It does for Quillmart. Its order's lines
cost at least five times their size before the call (once to build, four times beforehand), and four times after it. So they take
at most 80% of the budget afterwards. The only new value is the charge's id, from a response of at most 256 KiB, which
takes at most 12.5%. The rest of the order is under 2 KiB, and there is no arithmetic after the call.

| Cart, with the longest item names | The most lines that reach the call | Spent after it, with the largest response |
| --- | --- | --- |
| The longest line ids | 3,911 | 6,556,204 of 8,388,608 (78%) |
| Short line ids, and all lines but one removed | 5,874 | 7,141,132 (85%) |

One more line gets 422 with no call. Racing writers can leave 3,072 lines, which are still bought. `crates/emit-tests` holds all
of these. The price is room: the dearest part of a full cart's checkout, of 1,024 lines, took under a fifth of the budget and now takes 26%.

## How it is tested
The reference stops such an event, and the oracle requires that an operator ended it, that every answer is `abandoned`, and that its
holds lasted until the cancellation was in the log. `sim-tests/late_faults.calm` faults before its first call, in a fold, in a second call,
in its commit, after that, and after a release. Two planted bugs, which answer the fault or release the holds, are each caught within ten seeds.

The simulator had been faulting after calls all along: `oddments.calm` divides by a weight that a service gives, and did so
by zero in nearly a quarter of its seeds. The oracle agreed with the 422, because the reference gave it too. **Comparing with a reference
cannot find a mistake in the language's meaning.**
