# 2544: constants could still move between arms, or from a retired request

**Found** by an independent test, as other cases of [2541](2541-parts-of-an-identity-move.md).

**Seen.** The channels 1 and 2 became 0 and 1 in two arms of one request, or changed places, or one took the other's number as that was retired. No option was needed, and 10 of 20 confirmed sales were lost.

**Cause.** Identities were compared request by request, and only if the request that lost one still had a merge.

**Fix.** `inheritance.rs` has one rule for any two owners: requests, `once`s or arms. If one loses an identity and the other gains it, the merge is taken to have moved only if the first gains no other and the second loses none. Arms after one `once` may exchange constants if their identities have all of that `once`.

**Test.** `no_arm_takes_over_the_constants_of_another` and `no_request_takes_over_the_constants_of_a_retired_one`. They were not run without the fix; the tester's script was.

**Left.** Arms with no `once` of their own are known by their tests. If such a test changes in the same edit, consent to repeats is enough. `arms_keep_their_constants_while_their_test_changes` shows that, and is expected to fail.
