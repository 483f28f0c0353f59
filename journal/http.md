# The gateway's HTTP: a loop of our own on `httparse`

**The problem.** 250,000 requests a second on 8 cores leaves 32 µs for each. The design had measured hyper at 6 to 7.
And a node is one state machine that wants its inputs in batches, whereas hyper wants a task for each connection.

**Both were built** (`experiments/http` in `a5007f7`). Each runs on one thread, hands a request to a stand-in for the
node, and gets the answer after the batch; hyper does so through a oneshot channel. 500 connections, 60,000 requests a
second, a third with a body. CPU for a request, three runs each, in µs:

| | woken for each event | one turn a millisecond |
| --- | --- | --- |
| hyper | 11.0, 11.5, 10.4 | 9.7, 8.1, 9.1 |
| `httparse` and `mio` | 9.2, 9.6, 7.2 | **5.5, 5.1, 4.6** |

Unpaced, wake-ups hide most of the difference. Paced, the loop saves about 4 µs, an eighth of the whole budget. It
makes one read and one write for a request: a loaded gateway made 28,707 reads, 29,780 writes
and 655 polls in a second.

**The price** is that the framing of bodies is ours to get right: about 250 lines. It refuses anything that a proxy
could read differently, and is tested by splitting and damaging requests at every byte. hyper still makes the outside
calls, where the other side's HTTP is not ours to choose.

**A wrong guess.** We took 5 µs for what the sockets would cost a real gateway. On a busy machine, with thousands of
connections, a gateway spent 12 to 19 µs a request, 70% of it in the kernel and none of that in one place. On loopback
the sender also pays for the receiver's TCP and for waking it, which was a fifth of one profile.

## A body that is too long
The rest of such a body used to be read before the answer, to keep the connection. At 1 MB a second, one of 20 MB met the limit of 10 s and got no answer, so its client sent it again.
Now the request is handled as soon as a length or a chunk's size shows it to be too long, and no `100 Continue` is sent. Over HTTP/1.1 the connection then closes, after the usual lingering: a client that
was told no `100 Continue` may never send the body, so nothing after it could be framed. Over HTTP/2 the rest of the stream is dropped and its window refilled, since some clients listen only once they have sent it all.
