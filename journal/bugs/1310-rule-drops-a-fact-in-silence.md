# 1310: a rule dropped a fact in silence

**Found** by independent testing of the documents' warnings: `defaults/rule_drops_a_fact_in_silence`.

**Seen.** A rule divided by a line's quantity. Three lines got 200, the derived report had two, and nothing said so.

**Cause.** A round that met a runtime error was skipped, as the reference says, but only going over the budget was reported.

**Fix.** Nodes count such rounds, and log the state. `status` names the nodes. It does not fail, since any client could then make it.

To reject the division was dropped: the reference promises that an error drops just that fact, and programs may rely on it.

**Test.** `a_runtime_error_is_counted_and_stalls_nothing`. It fails if nothing is counted.

**Cost.** The count begins again at each start of a node.
