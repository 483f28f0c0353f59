# 2789. The manual's way back does not work under `up`

An independent test of the fixes found it. It came with the fix of [2632](2632-new-service-with-a-stub.md).

**Seen.** After one start by 0.7.0, the `up` of 0.6.0 said that `up.toml` is damaged, although data and anchors had been put back. Putting back the whole folder, and `up --moved`, worked.

**Cause.** `up.toml` has gained a field.

**Fix and test.** They are with the first fix, in [2638](2638-going-back-serves-nothing.md). The manual has the steps. 0.6.0 still cannot read the new `up.toml`.
