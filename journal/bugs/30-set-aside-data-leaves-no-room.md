# 30. Data that was set aside left no room to catch up

## How it showed
One bit was flipped in a replica whose disk was 49% full. It set its data aside, and filled the disk while it caught up. It stayed stuck until `damaged/` was deleted by hand.

## Cause
Only an operator ever freed that space. The node could not simply do so, because the data may be the only copy.

## Fix
Data that is set aside is labelled with its anchor's incarnation. A replica logs which incarnation its peers knew it by when they admitted the next, and forgets that if it founds the shard.
A founding gives every other place a later incarnation, so if the two are equal, the shard has not been founded since the data was written. The host deletes that data only if there is no room
above the margin for as much again, and while peers that are a majority say that they are caught up. The empty folder stays, and so does `becalm_disk_damaged`.

Review found two holes in the first rule. The wrong volume may be mounted beside the right anchor, so there is a label only if the log has the anchor's segment.
And a peer with a table that it cannot read does not count.

Data with no label, or from before a founding, is still left to the operator, on purpose.

## Test
`it_is_deleted_only_if_the_node_allows_that_and_another_copy_would_not_fit`, in `disk/src/crashes/aside.rs`, fails without the deletion, and cuts the power at every step of it.
`it_is_kept_if_the_anchor_is_of_another_log` and `node/tests/protocols/set_aside.rs` check when it must not happen.

## Cost
On a disk that is more than about a third full, there is no copy left for a post-mortem. The format changes by a field in the logged identity, and a flag in heartbeats.

## Review
An independent review of the code found that a label outlived its data, if an operator moved that away or a crash interrupted its deletion. The next data to be set aside went into the same folder, and
if no anchor spoke for it, it had the old label and could be deleted. The label is now removed first. `data_that_no_anchor_speaks_for_does_not_inherit_the_label_of_data_that_was_moved_away` failed before that.

## A relative
Run again on a busy machine, the reproduction failed five times of five. The replica had deleted the damaged data and caught up in 4 s, but a compaction had briefly filled its disk.
A node resumed only at a quarter above its margin, so one that had been healthy with the same data now refused new writes for ever. It now also resumes after 10 s above the margin itself.
`a_disk_that_has_dipped_below_its_margin_resumes_once_it_stays_above` fails without that. A disk that hovers at its margin can now change its mind every 10 s.
