# 2541: an identity's parts or constants could move, so that a new increment was a stored one

**Found** by an independent test, as a lead that it had not tried on a cluster.

**Seen.** After a `once`, `by [x, y]` could become `by [y, x]`, and the channels 1 and 2 of two requests could become 0 and 1. And `"{a}{b}"` passed for an identity that only one workflow can make.

**Cause.** An increment was its workflow's own if it had each part of the `once` anywhere. That says nothing of two workflows under two versions.

**Fix.** `parts.rs` records where each part is. They must stay there, unless the two identities have no bytes in common. A text has its parts only if characters that they cannot have set them off. Parts that change places, and a request that takes over another's constants, are refused whatever is accepted. The constants were our own find, from asking how else two identities of one type could meet.

**Test.** `the_parts_of_an_identity_keep_their_order`, `no_request_takes_over_the_constants_of_another` and `a_merge_after_a_once_changes_freely_only_if_no_other_workflow_can_make_it`, which failed before.
