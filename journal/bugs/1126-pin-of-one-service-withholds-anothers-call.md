# 1126. The pin of one service withheld another's call

## How it showed
Independent testing of clients and connectors found it (`clients/pin_of_one_service_withholds_anothers_call`). Two services shared a secret. Once `replaces=PIN` had freed the first call, the second stayed withheld, and `status` asked for an address that the line had.

## Cause
A journal has its digests without names, and a service found its own by which account they fitted. A pin fits the account of every service of its secret, so the second took the first's digests, and compared the wrong address.

## Fix
A service looks first for the digest of one of its addresses, which covers its name.

## Test
`the_pin_of_one_service_does_not_withhold_the_call_of_another_that_shares_its_secret`.

## Cost
None is known. Each service still needs its own pin.

**The tests, with the fix taken out.** It gets 504 without the fix.
