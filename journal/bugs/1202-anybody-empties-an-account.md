# 1202: anybody could empty any account in `ledger`

**Found** by independent testing of what the documents only warn of: `defaults/anybody_empties_an_account_in_ledger`.

**Seen.** A client with no token sent a transfer from another's account, and read its statement.

**Cause.** The example is older than signed tokens, and its README admitted the hole.

**Fix.** `transfer` and `statement` need a signed token whose `sub` is the account in the path, and give 403 otherwise. The paths and the `once` are as they were, so the edit goes out on a ledger's data.
It needs `--accept-repeats`, for the new test before the `once`. That is safe: a holder's repeat passes the test. With the test after the `once`, a holder who named another's account would be given the answer to a transfer of their own.

**Test.** `only_its_holder_sends_from_an_account_of_the_ledger_or_reads_it`. The simulator's clients often name another's account, so fewer of their transfers now race. Each simulation of `ledger` therefore also runs the earlier text, with the same seeds.

**Cost.** The example needs the secret `holder_keys`. A balancer no longer routes a transfer by its key, which now comes from the token.

**The same in `auction`.** Anybody could bid in another's name. The bidder now comes from a token, whose keys are `bidder_keys`. The interpreter's test `auction` bids with no token, and with another's name in the body. Two pinned seeds of overloads run the earlier text.

**The tests, with the fix taken out.** The test of `ledger` fails without the comparison of the path with `sub`.
