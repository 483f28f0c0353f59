# 1002. After an accepted edit, the same bytes could pay twice, or be refused though paid

## How it showed
Independent testing of edits, of clients and of the documents' warnings found it. Each script makes one edit that needed no option, and repeats a request byte for byte.

| Script | Edit | Result |
| --- | --- | --- |
| `edits/repeat_after_a_renamed_option_pays_twice` | An `Option` parameter in the identity of a `once` is renamed | Two charges |
| `edits/repeat_on_a_wider_route_pays_twice` | `/payments/{kind}/{id}` replaces `/payments/card/{id}` | Two charges |
| `edits/repeat_with_a_retyped_identity_counts_twice` | A counter's identity gains an `Option` field | 200 for 100 |
| `clients/new_optional_claim_counts_a_repeat_twice` | A counter's key uses a new optional claim | Counted under two keys |
| `edits/repeat_that_copies_a_new_field_counts_twice` | A record that is read and counted gains a `?` field | 200 for 100 |
| `edits/repeat_down_a_new_branch_counts_twice`, `edits/repeat_down_a_new_branch_leaves_two_elements` | A test chooses another merge | Both merges |
| `edits/repeat_without_a_new_parameter_is_refused`, `defaults/narrower_range_refuses_a_paid_request` | A new parameter, or a narrower range | 400 after the effect |
| `edits/repeat_after_a_rollback_is_refused_though_paid` | A test is removed, and the edit rolled back | 402 after the charge |

## Cause
`hazards` compared what two versions compute from parameters with the same first names. It did not ask how bytes become parameters, or how values become bytes.
It paired only routes that were spelt alike, and compared tests in one direction, and only before a `once` or between increments.

## Fix
`edits/src/requests.rs` pairs routes that overlap. A parameter's digest now follows from its place in the bytes and from its type, field by field, and a segment that the other route fixes is that constant.
The new types must accept all that the old ones did. Of each `once` and each lattice, one version must do all that the other does, behind the same tests.

The same pairing stops a wider route from dropping a signed token. Two calls to one service may no longer change places, which would swap their idempotency keys.

## Test
`cli/tests/edits/repeats.rs`. The 24 edits that it first listed as needing consent were all accepted before. Its safe edits must still need none.

`cli/tests/edits/same_bytes.rs` makes random edits, and sends the same bytes to both versions of each that is accepted. It found that a new route could take an old one's
requests only to refuse their segment with 400. That needs consent too. It then passed 200,000 seeds.

## Cost
More edits need `--accept-repeats`: a renamed body parameter, a narrower range, and a test that is removed, or added before a merge. Nothing changes at run time.

## Review
Independent testing found that the fix accepted a merge that moves from behind a `once` and a test to before them (`values/merge_moved_before_a_once_credits_a_refusal`). That needs consent again.

Later testing found bugs [1210](1210-token-edit-pays-a-repeat-twice.md), [1221](1221-new-let-refuses-a-paid-repeat.md) and [1222](1222-new-full-arm-refuses-a-counted-repeat.md).

## Wrong guess
That a parameter's whole type could go into its digest. That refuses a new field which no merge uses, so the digests of records had to be seen through.
