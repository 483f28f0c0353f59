# Tests changed with cold keys and the cache

| Test | What changed, and why | Why it is as strict |
| --- | --- | --- |
| `time_limits::a_cached_key_is_served_while_…` | It is no longer expected to fail | The same workload and assertion |
| The stores of the scripted tests and of the simulator | `is_slow` is gone, so they answer probes. A slow scripted store has every key cold. The simulator's is slow at the same times, and then three keys in four are cold. Both return the value that was stored when the fetch began | They hold back the same kinds of message, and more. The value may now be outdated, which the node must notice |
| `fetch::a_store_is_slow_only_while_…`, `a_few_slow_reads_in_a_row_…` | Deleted with the detector that they tested | Two tests of the queue and of the count of misses take their place |
| `crashes::trouble::a_packet_comes_back_…` | Threads now return values and not packets. It is `a_fetch_gives_each_value_that_is_not_long` | It checks three keys' values, and a range |
| `storage::tests`, the random ones | They also evict, so their seeds draw other steps | The same checks against the same plain map |
| `table_reader::interpolation_finds_what_…` | It builds its blocks by their constructor | The same counts |
| `examples::quillmart` in the simulator | Two more paths must be taken | Nothing was removed |
| The simulator's machines that resume from an image | They are also given the fetches that were under way, as they are their calls and checkpoints. Without that, seed 10812 of `quillmart` never converged | A real image has the reading threads too. No seed, limit or check has changed |
