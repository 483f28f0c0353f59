# The edge: leave the excess in the kernel

**The problem.** An impatient client hangs up after 300 ms and comes back on a new connection. The gateway accepted every one, and kept a connection for up to 9.5 s after its client had gone.
Its thread is three quarters kernel, so in a surge its time went on opening and closing sockets. And its deadlines left out the time before it saw a request.

## The rules (`http/admission.rs`)
1. **One queue, of three classes**: requests on open connections, the listener, and long uploads. It is the [node's own](flow-control.md). An iteration does 256 units of work.
2. So **connections are accepted with spare time**, and an overloaded gateway keeps about as many as it can serve. One is accepted in every iteration regardless, or busy clients could keep all others out.
3. **From a half-full backlog until an empty one, a socket filter drops SYNs.**
4. **A hang-up closes the connection unread**, and cancels its request. A half-close counts, since only a write could tell the two apart. A connection that died in the backlog costs `accept`, `getsockopt` and `close`.
5. **`TCP_INFO` says when a request arrived.** It is asked of each new connection, and of the others only after 50 ms without an iteration.

These replace the window of 1,024, the rations of early refusals, the spread of `Retry-After`, the queue for uploads and the buffers' own budget. Twelve constants became one.

## What was tried
The machine had a load average of 40 to 200 on 32 cores, and one gateway's capacity moved between 35,000 and 60,000 a second. So these are runs of a **scale model**: a gateway made to sleep seven times as long as it
had run, with an eighth of the backlog and a quarter of the work in an iteration. The generator had 4,000 connections. It offered 2,500/s, and 10,750/s for 10 s, from impatient clients. They are single runs, and
**differences of a quarter in the rates are noise**. A request is *late* here if it had no answer 2 s (10 s for a checkout) after its first byte was written.

| Design | Answered a second: mean | worst second | Late | The same, counting the time to connect |
| --- | --- | --- | --- | --- |
| Before | 3,590 | 1,849 | 59 | 5,309 |
| Rules 1 and 2, and the backlog overflows | 3,684 | 2,250 | 700 | 5,066 |
| **Kept:** with rule 3 | 4,854 | 4,361 | 0 | 6,460 |
| The same, but 32 accepts go first in each iteration | 4,763 | 4,037 | 0 | 6,020 |
| In place of rule 3, stop listening for 200 ms | 4,011 | 3,745 | 0 | 0 |
| With 1,000 files: before | 4,664 | 3,718 | 550 | 5,558 |
| With 1,000 files: kept | 3,942 | 3,478 | 0 | 6,250 |
| Patient clients: before | 2,897 | 2,271 | 68 | 1,457 |
| Patient clients: kept | 3,792 | 3,094 | 26 | 13,749 |

Unscaled, and before rule 3, one run answered 49,000 to 63,000 a second through a surge of 120,000/s. Others, with less of a core, answered far fewer.

**The wrong guess** was that a full backlog drops only SYNs. It also drops the ACK that ends a handshake to which it has agreed. That client believes that it is connected, sends its request, and
resends it for seconds to a server that knows nothing of it. Hence rule 3. A short backlog only makes that more common.

**Refusing connections** is the only design in which no client waits. But clients come back at once, where a dropped SYN keeps them waiting. The generator could not keep up with its own retries, and fell 10 s behind,
so that run says nothing about recovery. Between machines each of those attempts would cost the gateway's kernel two packets.

`TCP_DEFER_ACCEPT` and closing with a reset were not measured. These clients send at once, and in a profile of a surge, accepting and closing took a tenth of the thread in all.

## Still open
- **Connecting can take seconds** in an overload, and patient clients see more of that than before.
- **Latency returned 3 to 5 s after the surge**, and 5 to 7 s in a model that ran nearer its capacity; before, it took 5 s or more. The gateway is busy answering throughout. The surge's last requests are retried for over 4 s,
  counting their waits for one of the generator's connections, and a gateway cannot tell them from new ones. With patient clients, neither design had recovered after 8 s.
- The model's short backlog still overflowed at times, which may be why 26 were late.
