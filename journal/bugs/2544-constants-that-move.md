# 2544: constants could still move between arms, or from a retired request

**Found** by an independent test, as other cases of [2541](2541-parts-of-an-identity-move.md).

**Seen.** The channels 1 and 2 became 0 and 1 in two arms of one request, or changed places, or one took the other's number as that was retired. No option was needed, and 10 of 20 confirmed sales were lost.

**Cause.** Identities were compared request by request, and only if the request that lost one still had a merge.

**Fix.** `inheritance.rs` has one rule for any two owners: requests, `once`s or arms. If one loses an identity and the other gains it, the merge is taken to have moved only if the first gains no other and the second loses none. Arms after one `once` may exchange constants if their identities have all of that `once`.

**Test.** `no_arm_takes_over_the_constants_of_another` and `no_request_takes_over_the_constants_of_a_retired_one`. They were not run without the fix; the tester's script was.

## Arms whose tests change
**Seen.** Arms with no `once` of their own were known by their tests. If such a test changed in the same edit, consent to repeats was enough.

**Fix.** An arm whose tests have no match is the one that only has more or fewer, or else the one in the same place among the request's merges into that state. `if not x` is known for `if x` with its ways exchanged. The arms of an `if` or a `match` within one identity are compared by their places too (`forms.rs`).

**Test.** `arms_keep_their_constants_while_their_test_changes`, which was expected to fail.

**Cost.** An edit that both changes such a test and moves its arm takes two edits, since nothing tells it from one that moves the constants. And any change of a test still sends some requests to another constant, which needs only consent.
