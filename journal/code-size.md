# The size of a step

**The problem.** [The budget](budget.md) charges 32 for a turn of a loop, whatever its body. A 17 KB program with four initial values,
each within its own budget, kept `becalm check` busy until it was killed after 60 s. An 81 KB one passed `check`, and was still in
`rustc` after 6 minutes. Both were found by attack: the tests had made loops long, and had made programs large, but never both.

| Option | |
| --- | --- |
| Charge a turn by the size of its body | Exact, but it changes what every existing program may do, and `rustc` is no faster for it. Not tried. |
| Limit the bodies of loops and functions only | It needs a rule for each place where a loop can be written. Not tried. |
| **Limit each step, answer, function, rule, service and initial value to 1,000 nodes** | One rule, and every loop lies inside one of those. |

The largest in the examples has 21 nodes, and the largest in 8,000 random programs has 150. Both reproductions are now refused in under 0.1 s.

**A wrong guess.** That limit, with one budget for all initial values, seemed to bound `check`. It did not, because the interpreter copies
a variable at each use, and a use is free. A 3 KB program that counts a list of 27,000 numbers 256 times in each of 27,000 turns was within
both, and was killed after 40 s of CPU. Sharing values would mend it, at about a hundred places in the interpreter and its users. Instead, in initial values alone, every
subexpression costs the size of its value. That is stricter than what a node charges, so a value that passes cannot fault there.

**What is left.** `becalm run` still makes those copies for a request. A program of many steps, each near the limit, can still take `rustc` long.
