# 3021. After a forced recovery, an idle cart reads as lost

The simulator found it, and **it is open.** The cause is not proven.

**Seen.** A cart that was never checked out gave 500 `lost` to the simulator's last read, which failed as "no hold is left". At 0afc07b7:

    cargo run -p becalm-sim-tests --example simulate -- quillmart --seed 3473 --builds unoptimised

Lifetimes are a few seconds in that seed. The cart was last written at 28.8 s, and read as open at 36.8 s. At 37.8 s one replica of the carts was cut off from its peers. At 38.4 s that shard and the one of the checkouts lost all their anchors, and the carts' was founded from the replica that had been cut off.

**Likely cause.** The cart was due to expire, and was fenced for that while the founder was cut off. A fence that a recovery has forgotten leaves a key in doubt, which is then sealed without a note, and so reads as `lost`. The history does not show the fence, so this is from reading.

**What is undecided.** If that is so, the key was about to answer 410, and no add is missing from an order. The last read accepts only 200, so this may be a gap in the oracle.
But [the guarantees](../../docs/guarantees.md) say that nothing is forgotten if only anchors were lost, and allow `lost` only for an answer. So the oracle was left as it is, and this counts as the product's until the cause is shown.

**Test.** None. The seed depends on timing.
