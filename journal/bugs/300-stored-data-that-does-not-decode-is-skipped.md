# Stored data that did not decode was skipped

**Found** by reading the code while planning for upgrades. No release had yet written such data.

**What went wrong.** `Proposer::read_once` took a value that did not decode for no value, and `decode_each` ended a journal at the first entry that it could not read.
A lattice's value was read as empty. So a later release that misread a suspended workflow's lock would have let a second workflow seal the key and pay for it.

**The fix.** All of these stop the node, and leave its folder as it is. Followers check every kind of value before they log it, so no packet can put one there.
[The entry on formats](../formats.md#data-that-does-not-decode) lists each place.

**Tests.** `crates/runtime/node/tests/protocols/undecodable.rs`.

**What it cost.** A follower decodes nine more kinds of value. An ordinary checkout writes one of them, which is a single byte. It was not measured.
