# Live reads

**The problem.** A page could learn of a change only by asking again, or by a long poll on `until`, which needs a threshold and ends in 504 every 1.8 s.

**The rule.** Each event is the answer of a whole new request, with its routing, its token and its read of a majority. A stream has one run at a time, and begins the next only when the last event has left. Any error is its last event.

| Must hold | Why it does |
| --- | --- |
| A cart never shrinks, within a stream or across a reconnection | A read shows all that was shown to anyone before it began. A client that closes one stream before it opens the next is a sequence of reads. |
| Nothing is sent after a token's end or an erasure | The next run gets 401 or 410. A run comes at least every 5 s, so the stream also ends. A comment is sent only after a run that succeeded. |
| An edit, a closed route, a hold and a backup's cut are obeyed | They act on requests and on `Effect::Respond`, and a stream has no other way to the data. |
| A lost wake-up costs only time | A watch is a hint. It carries the digest of what was read, so a change between the read and the watch is not missed, and the timer covers the rest. |
| Memory is bounded | A stream keeps its target, its token and a digest, and one event while its client has no room for that. It is cut off after 10 s of that, or sooner if such events take half of the buffers. |
| Other requests are served | Streams take at most half of the connections. All together run 10,000 times a second, and each rests four times as long as its last run took. |

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How a change is noticed | Polling; replicas push values; the watch of `until` | The watch, so no message is new. Pushed values would be a second read protocol. A `Bounded` or an `Ordered` has no watch, and is read each second, as is a request of over 16 keys. |
| Where a stream lives | In the node, as a task; in its host | The host. The node only records what a run read, and says when that changes. So its tasks, their deadlines and their eviction know nothing of streams. The price is that the simulator does not run one: it judges each run as the request that it is. |
| What the HTTP server knows | New states for a connection and a stream; nothing | Nothing. The request stays *being handled*, so hang-ups, drains and eviction work as before, and `events.rs` writes beside it. Any other request pays for a few tests of a flag. |
| HTTP/1.1's framing | Chunks; the end of the connection | The end. A client drops an event that lacks its blank line, so a cut shows either way. |
| Whether every GET is live | Yes, on request; only with `live` | With `live`. A stream holds a place for as long as its client likes, so the author must offer that. |

**Not done.** Streams of one key share nothing, so 10,000 of them make 10,000 reads. A stranger can take all of a gateway's places for streams, as it can connections; limit each client at the balancer.

## What it costs
One gateway and three replicas, on a shared host, in one run.

| | |
| --- | --- |
| From sending a write to its event, on a small key and on one of 20,000 elements | 2.3 ms and 4.2 ms at the median |
| 8,000 idle streams of different keys | 6% of a core at the gateway, and 15% in all |
| One write to a key with 8,000 streams | All had it within 0.80 s, which is the pace. Another client's reads took 1.9 ms meanwhile, against 0.4 |

## Wrong guesses
- Runs were first served strictly by their due time. Streams that are opened together come due together, so a change waited up to 302 ms behind 8,000 timers. It now has a head start.
- A stream was first taken out of the server's count of requests at its first event. HAProxy goes on counting it, so in a surge the streams alone would have filled the limit that a gateway gives it. This was found by reading.
