# 2785. A forgotten request takes another arm, and `resume` asks for no bar

An independent test of the fixes found it. It is what [2624](2624-repeat-stores-twice.md) has left.

**Seen.** A claim was stored as in time. After a seal and a forced recovery, its repeat took a read's `sealed` arm, and the log had it both in time and late.

**Cause.** `may_branch_otherwise` looks only at `if`, `let … else` and deadlines.

**Fix and test.** They are with the first fix, in [2624](2624-repeat-stores-twice.md).
