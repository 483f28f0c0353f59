# 60. Strangers on the peer port use up a node's files

## How it showed
Nodes had a limit of 256 open files, and a stranger opened silent connections to their peer ports for 12 s. The next file of the log could not be opened, and every replica stayed failed.

## Cause
Connections that had not finished their handshake could number 256, and 12 for each node, whatever the limit. They were not in the budget from which clients and calls get their files.

## Fix
They may have an eighth of the files at most, and that is set aside at the start. A relative: the oldest unfinished link was closed for a stranger even if this node had dialed it. Now only accepted connections are.

## Test
`silent_strangers_keep_to_their_share_of_a_low_limit_of_files_and_displace_no_dial` fails with the old bound. In the reproduction no replica fails.

## Cost
Reasoned: clients and calls have up to an eighth fewer files. With a low limit, a flood of strangers displaces a real peer's unfinished handshake sooner. Open links are not touched.

## Review
An independent review read the change and found no flaw. It tried no new attack.

A later reading found a relative. Half of the spare files were set aside for the store, but it was never told, and kept up to 2,048 tables open whatever the limit. It now keeps to its share, and opens other tables as it needs them.
`a_store_keeps_no_more_files_open_than_it_was_given` had 200 open where it was given 32.

`a_store_that_may_keep_no_file_open_is_read_while_it_is_compacted` was written to break that, with shares of 0 and 1. It looks keys up, scans, and checks blocks as the scrubber does, and passed.
