# 1523. `up` sent a bare key to an edited host, if the path had a setting

## How it showed
Independent testing of the fix for bug 1125 found it (`calls/up_sends_a_key_to_an_edited_host`). The address was `http://HOST/accounts/{account}/messages`. An edit changed the host, and the operator ran the same command, which gave `account` and the old key. The second provider got that key.

## Cause
`up` took the address for the operator's choice if any setting in it was given, though `account` was unchanged and had no say in the host. It then bound the key to the new host.

## Fix
A known key moves only if a changed setting has the whole new host, or if the earlier settings would give this program the old address.
To ask only that a changed setting has a say in the host would not do: `{region}.a` can be edited to `{region}.b` while the region changes.

## Test
`a_given_setting_moves_a_known_key_only_if_the_new_host_is_its_doing`. Under the old condition it fails, since the edited host is accepted.

## Cost
Such a move within one provider needs a bound secret.
