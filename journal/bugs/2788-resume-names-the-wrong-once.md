# 2788. `reconcile list` names the wrong `once`

An independent test of the fixes found it. It came with the fix of [2622](2622-resume-overlooks-waits.md).

**Seen.** An edit had put a `once` before two others. The printed commands barred each file at another `once`, and `resume` still refused, which invites a waiver.

**Cause.** A need is numbered by its own version, and `bar` counts in the newest.

**Fix and test.** They are with the first fix, in [2622](2622-resume-overlooks-waits.md).
