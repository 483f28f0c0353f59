# 353. The manual said to look a payment up by a key that the provider had forgotten

## How it showed
By reading. Retries stop at 23 hours, and the provider forgets a key at 24. An operator who asked by key after that would find nothing, and refuse a payment that had been taken.
Nor did anything say why a call was stuck, if its service did respond.

## Cause
A stuck call was listed only by its key and its age.

## Fix
`becalm workflows --json` and `resolve --halt` give the call's body, and the manual says to search by that. They, `status` and the log also say what the last attempt got. That is only a status and a reason, since a provider's error may quote the secret.

## Test
`the_list_and_the_log_say_why_…` in `protocols/calls_in_doubt.rs`, and `a_stuck_call_is_shown_and_resolved_and_no_secret_is`.

## Cost
A listed call is up to 2,000 bytes longer, and a longer body is cut. A leader remembers the last failure of 16,384 calls, and a new leader knows none.
