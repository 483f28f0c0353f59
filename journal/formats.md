# Formats that outlast a release

## The problem
At commit 6791b508 one number, `FORMAT`, covered all that nodes store and send, and a node refused a folder of any other. It had reached 18, and a
build refused the data of the build from the day before. Nothing could be changed for a user who had data.

Reading the code showed three traps besides.

- **The owner.** The digest of the folder's identity seeds the anchor's checksum, the store's mark and the first link of the log. It covered the format. So a
  release that merely accepted format 18 would have found every store "not this node's", and every replica would have set its data aside at once.
- **The idempotency key** hashed the *stored key* of the request's answer. Any new layout of keys would have charged every call in flight again.
- **Journals held the types of messages,** so an edit to a message edited the disk.

## The options
| Option | Why not, or why |
| --- | --- |
| Export after a clean stop, and import | Format 18 has neither, and a drain saves nothing. It would also fail for a node that was killed. |
| A tool that converts a stopped folder | One more step to forget, and a replica that was away, or an old backup, would need it later. |
| Two wire formats in each release, for a rolling upgrade | Stored bytes travel in Raft's entries, so each release would convert in both directions. The cluster already survives a full stop. |
| A crate of conversion steps | Nothing needs one yet. It would have been tested only on made-up steps. |
| **The node upgrades its own folder at start, and formats only append** | Chosen. The upgrade from 18 is one rename. |

None of the others was built, so they have no numbers.

## The rules
- `DISK` and `WIRE` are separate. Stored types are in `node/src/stored`, which names nothing above it, and `tidy.rs` keeps it so.
- The identity stores the owner. The upgrade writes the new identity beside the old, syncs it, and renames it, before anything is logged. From then on 6791b508 refuses the folder.
- **A new folder takes the owner that format 18 would have computed.** The obvious choice is a digest of the new identity. But a node whose disk is replaced keeps its anchor, and one whose
  identity is damaged keeps its set-aside store, and both were written under the old owner. With another, the anchor would look blank and a backup would look damaged.
  When edits may change the fingerprint, a node that loses its folder after an edit will not know its anchor. That is safe, since it then waits as a blank one does.
- Each batch begins with its format, and each checkpoint has it under a key of its own. That is one byte a batch. A list of positions in the identity would have cost nothing, but
  positions are used again after a restore. The tags also stop a release that is given a newer log under an older identity.
  The node wrote them at first. Its extra byte then moved checkpoints in every simulated run, and two seeds that show known issues no longer did. The host writes them now, which is also where a conversion would be.
- What can never change is in `stored/frozen.rs`, and spells out its own input. The recorded values came from running 6791b508's code, and not this.

## Data that does not decode
| Place | What it did | Now |
| --- | --- | --- |
| `read_once` | Gave `None`, so a lock, a hold or a reminder was gone | Stops the node |
| `decode_each` | Ended a journal or an entry early | Stops the node. Only packets are read in that way |
| `StoredValue::decode`, and facts | Gave an empty key, or fewer facts | Stops the node |
| `decode` | Ignored bytes after the value | Stops the node |
| Keys of the directory and of stored holds | Were left out of lists | Stops the node |
| `SealPayload::decode` | Gives the token 0 if it is short | The same. It is only ever given what came in a packet, and no hold has that token |

It is not treated as damage. The checksum has passed, so the cause is a bug that every replica shares, and setting data aside would empty them all.

Once these were fatal, a faulty peer could have stopped a follower for good: it checked only five kinds of stored value, and no journal in a snapshot. It now checks all that are ever decoded.

**What was being skipped.** The first run of the tests failed in `writes_since`, which read the data of *every* Raft entry as changes. A change of members holds raft's own
protobuf there. That begins with the byte 16 or 24, which is no variant of `Change`, so it had been passed over by luck, and would have been applied once `Change` had 17 variants.

## The header's length
It was one byte, written without a check, and a header could reach about 250. Two bytes always would have cost one in every packet, so 255 now says that two more come before it.

## `status`
A node's status begins with its release, and the command reads that first. It uses nothing else from a node of another wire format, since a field that is missing might be one that makes a command unsafe.
