# Who is cut when a gateway runs short

**The problem.** The connection that took the buffers over their limit was closed. With 4,200 stalled uploads holding all the
rest, that was always a newcomer: ten of ten honest requests that came in two packets were cut. The test of the limit had
passed, because its honest request came in one packet and needed no buffer. Connections had the same fault. The longest idle made
way, so a flood of 12,000 silent ones closed all 20 of an honest pool first.

**Not by address.** Behind a balancer, and on loopback, there is only one.

| For memory, close | Who suffers, by reasoning |
| --- | --- |
| The largest | One honest upload among many small stalled ones |
| The oldest | A slow client that holds a few bytes |
| **The most bytes times seconds** | Only one that really costs more than each of the hogs |

For a slot, the first idea was to count a stalled second as thirty idle ones. But then a flood of idle connections cuts honest
uploads. So the slot comes from the most numerous kind of connection, as a fair queue drops from its longest flow, and no
constant is needed. A flood still displaces honest connections *of its own kind*, oldest first. Only a balancer can do better.

After this, none of the ten was cut, and none of the 20.

**The wrong guess** was that this was all. Beside 20,000 requests a second of the standard traffic, the attack still cut nobody,
but its 270 MB were read in the same queue as the honest requests. That queue stood, and was taken for an overload.

| | Honest requests refused | p99 of the worst second |
| --- | --- | --- |
| One queue, reads of 64 KiB | 1,739 | 1,638 ms |
| A first read of 4 KiB, and a second queue for the rest, eight connections a turn | 0 | 455 ms; 73 ms in another run |

These are single runs on a machine with a load average of 75 to 160 on 32 cores, where calm seconds had a p99 of 10 to 35 ms. In
the last of them the gateway waited for a core about as long as it ran, and 37% of its CPU went to the kernel's zeroing of pages that
it touched for the first time.

On a quiet machine, beside 90,000 requests a second, [the limits held](../bench/README.md#hostile-clients) through a burst of 4,600
stalled uploads every 8 s. Of 64,400, 54,701 were cut for room, and none of 140 honest requests in two packets. The worst p99 was 8.3 ms,
and the gateway peaked at 322 MiB of its 1,024.
