# 382. A replica that could not read `pairings` sent a bare key to any address

## How it showed
By reading. A replica that could not read or parse the file logged a warning, took each bare secret to be for its present address, and wrote that over the file.
If the operator had changed the key or the address alone, the key went to the other provider. One failed read was enough to lose what the file said.

It could not charge twice. A workflow's account and address are pinned in its journal, and do not depend on this file.

## Cause
An error was treated as an empty file.

## Fix
Such a replica takes a bare secret to be for no address, and leaves the file alone. So it withholds new calls, `status` fails, and its log says what to do. A secret that names its address works as before.
To stop the node would also have taken a vote from its shard, for a file that most of its work does not need. A replica with a new disk is [bug 433](433-new-disk-forgets-a-bare-secrets-address.md).

## Test
`a_bare_secret_is_for_no_address_while_the_file_cannot_be_read`.

## Cost
With a bare secret, the calls of the groups that this replica leads wait until an operator deletes the file or binds the secret.
