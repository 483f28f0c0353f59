# 2772. After a boot under load, a replica counts later the more it stores

An independent test found it, and **it is open.** No fix has been tried.

**Seen.** At 15,000 writes a second, a replica with a small store counted 1.3 to 1.4 s after a boot. With 350 MB to 1 GB it took 26 to 42 s, and a peer sent 260 to 400 MB, where it had sent 4. Meanwhile the shard has no replica to spare.

**Cause.** An unconfirmed replica drops every merge, so buckets differ again as soon as its first lap has passed them. The second lap pulls each such bucket whole, and more come to differ while it does.

**Direction.** Let it apply merges without acknowledging them, as a replica that catches up does.

**Test.** [`boot_under_load_takes…`](../../verify/bugs/storage/boot_under_load_takes_longer_with_more_data.py) is expected to fail.
