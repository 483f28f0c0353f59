# Why rules come to rest

The checker had a list of operations that make new values, and refused those in a cycle. A review found two ways round it.
A map comprehension with two loops was not on the list, and made ever longer lists. And `x + n` into a `Min` let `n` be
anything that is not negative, so `0 + (if x - 1 >= 0 then x - 1 else 0)` counted down from 9 × 10^18, one a round.

| Option | |
| --- | --- |
| Add the two to the list | The list had no argument behind it. `values` of a map and a list with one loop also turn the size of a set into the length of a list. |
| Count rounds at run time | The result would depend on the order of arrival, which is what rules promise it does not. |
| Allow any set or map of old items | Finite, but `concat(a, b)` over a set of sets makes every subset. |
| **List what is allowed** | The argument is two paragraphs, at the top of `check/src/rules.rs`. An operation that is added later is refused until someone thinks about it. |

The price is that a computed collection, such as `set(list)`, can no longer go round a cycle. No example did that. In return
anything computed from tests and constants alone now can.

For `Min`, our first thought was that the checker had stripped the wrong side of the `+`. That is not enough: in
`-1 + (if x >= 0 then x else 0)` there is no hidden arithmetic at all. The length has to be *fixed*. Then a number that has gone round
a cycle is no smaller, as in Bellman–Ford, and no legal `Min` takes a number of rounds that depends on the size of its numbers.

`check/tests/soundness/rest.rs` runs 5,000 random sets of accepted rules in the interpreter, from a minimum of a million, and
allows 40 rounds. In 464 of them the rules feed on their own output. It fails on the old checker, with the growing lists.
Its first version did not notice when we took "fixed" out again, because chance seldom wrote a sum with the right operands; it
now writes sums on purpose, and does. Both known shapes are among its building blocks, so it is weaker evidence against
shapes that nobody has thought of than against those.
