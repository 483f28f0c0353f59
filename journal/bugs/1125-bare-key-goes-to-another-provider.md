# 1125. A bare key went to another provider

## How it showed
Independent testing found three ways in which an operator who changed an address, and forgot the key, sent the old provider's key to the new one.

| Script | Cause | Fix |
| --- | --- | --- |
| `clients/new_service_sends_a_bare_key_elsewhere` | Pairs were compared only under one service's name, and a new name had none. | A key that a folder or a group has known under any name goes only to an address that it was known with. Services that come with one key at the same start still share it. A replica also judges the services of a version that it carries and does not yet serve, since some gateway may. |
| `clients/up_sends_a_key_to_an_edited_address` | `up` worked out the earlier address from the new program, and then bound the old key to the new address. | It compares the key with the lines of the secrets that it last wrote. |
| `defaults/bare_key_goes_to_another_provider` | A folder of 0.1.0 remembers no pairs, so the first was trusted. | Such a node starts with a bare key only if its log has that key's digest and the address's settings. Otherwise it refuses, before the folder is upgraded, and says what to write. |

[Bug 433](433-new-disk-forgets-a-bare-secrets-address.md) held that the last could not be fixed, since the disks are the same either way. That was a wrong guess: each admission in the log has both.
To refuse every bare key there would have been simpler, but would have stopped the documented upgrade of clusters that are right.

## Test
The tests of `pairings` in `server`; `a_group_keeps_a_bare_key_from_another_address_under_a_new_services_name`; `an_edit_of_an_address_takes_no_known_key_with_it` in `launch`.

## Cost
A new service that takes a known key to another address of the same provider needs a bound secret. So does a cluster of 0.1.0 that has made no call lately, or whose address is written in its program.
A shard that is founded with no data still trusts its first pair. The log of 0.1.0 is searched for the key and the address apart, so one that has had two pairs lately vouches for their mixture too.

**The tests, with the fix taken out.** The one of a group fails without its check of other services: the call is paid.
