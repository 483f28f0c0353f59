# 1503: workflows of recovered data hang after a split and a merge

**A fault of the test.** It was found by `the_oldest_fixtures_keep_their_answers_and_charges_…`, which passed at 0fb70a82.

**Seen** in the only run that finished, at d26e1ebf on a busy machine. `grow.py` split and merged the shards of `format-18/recovered.tar.xz`. After 180 s, seven workflows were still listed.
A purchase that had made its call waited for a shard, and its key, `basket-322`, was listed as in doubt. A merge waited too. The checks of answers and charges were not reached.
A second run, on a quiet machine, had made its recuts and not ended after three minutes. The same fixture passes without recuts, and the other fixtures pass with them.

**Cause.** The keys waited for an operator, as they should. The test's operator ran `cancel` without `--partition`, which [1473](1473-cancel-ends-what-was-not-meant.md) refuses after a merge, and the test dropped that refusal unread. Run by hand on the hanging cluster, the command said so, and with `--partition` it ended the doubt.

**Wrong guesses.** We suspected the recut's calendars and the audit of keys, listed this as a bug of the nodes, and left the case out of `cargo test`.

**Fix.** The test follows the manual, and prints every refusal if it times out. The case is back.
