# 190. A service's address with a space in it was accepted, and its calls were never sent

## How it showed
A program that called `"{url}/a b/{n}"` passed `becalm check`. Under `becalm run` and on a cluster alike, its request got 504. The call was tried again and again, and each time failed with "invalid uri character".
Such a workflow counts as having made a call, so it keeps its holds and cannot be cancelled until an operator resolves the call. No answer was wrong.

## Cause
Texts that come from parameters are percent-encoded, but what the author writes out is sent as it is, and nothing looked at that.

## Fix
`resolve` rejects an address whose written parts have a character that the HTTP client refuses in a path or in a query, and says how to encode it.
A setting is still left as it is, so one that makes a bad address shows in `becalm status` as a stuck call. So does an address with no scheme, or with a bad part that is computed from no parameter.

## Test
`an_address_with_a_character_that_cannot_be_sent`, in `resolve/tests/rejected.rs`, fails without the fix.

## Cost
An address with `"` in its path, or a backtick in its query, could be sent before, and is now rejected. No example has one.

## Review
Someone who had not written the fix gave the HTTP client every printable character of ASCII, and three others, in a path, a query and a host. For paths and queries, the fix rejects all that the client refuses.
A host is stricter, and `https://é.test/` was still accepted. A written host is now rejected too if it is not ASCII, or has one of `\^{|}`. `a_host_with_a_character_that_cannot_be_sent` failed before.

A tester then found more written hosts that passed and could never be sent, such as `[::1` and `a%20b.test`. A host that is written out whole must now be well formed, and `a_written_host_must_be_well_formed` failed before.
