# 130. One client could keep others from their long answers

## How it showed
In the review of [bug 70](70-long-answer-is-never-delivered.md). One client asked for a long answer, read none of it, and asked again when its connection was closed 10 s later. Every other answer that was
longer than the gateway's buffers may be got 504 meanwhile.

## Cause
One long answer at a time could pass the limit on buffers, and its place went to whichever came first. The client that held the place chose when to let go, so it could always be first again.

## Fix
A long answer is never refused, and two may be under way (`http/long_answer.rs`). When a third begins, one of the other two is cut off: one whose client is reading too slowly to finish in its 10 s, or else the one that drew the lower of two random lots.
What waits in the system's buffers does not count as read. No request is run again, and no client is identified.

- A client with one request at a time, however it reads, leaves the other place to everyone else.
- An answer that is read before the next long one is made always arrives, however many others are waiting to be read.
- A slower reader has the same chance as every other attempt that overlaps it and keeps pace, and nobody can improve on that by timing. The highest lot always finishes.

So long answers are now shared by attempts, as all other work is. **A client that makes many attempts gets as large a share as many clients would**, as the third row below shows. The manual leaves that to the balancer's limit on each client's rate.

Three other designs were turned down on paper. A queue in which requests are run again would wait 10 s for each holder, where an answer is due in 2 s, and could repeat effects. Seniority for a request that was refused can be taken over by
sending the same request, or multiplied with a query string. Writing answers to a file needs a disk, which gateways lack, and on a front would let a client compete with the log.

## Test
In `http/tests/long_answers.rs`, `a_client_that_reads_none_of_its_long_answers_does_not_keep_others_from_theirs` and the five tests after it failed before. The test that a second long answer gets 504 was replaced by
one that only two are kept, counted, and given up after 10 s.

On real processes, a gateway with a `memory` of 16 MiB was asked for answers of 9.6 MB over HTTP/1.1. These are single runs on a busy machine, of the attempts that were served, before the system's buffers were left out of the pace:

| The other client | Quick reader, of 20: before | after | Reader that takes 3 s, of 5: before | after |
| --- | --- | --- | --- | --- |
| Reads nothing, and asks every 5 s | 0 | 20 | 0 | 5 |
| Reads just fast enough, and asks again at once | 0 | 20 | 0 | 5 |
| Reads nothing, and asks ten times a second | 1 | 14 | 1 | 0 |
| Reads just fast enough, on three connections | 0 | 20 | 0 | 4 |

Six honest clients that took 2 s each, and retried, were all served within 8.8 s, where it was 8.6 s.

## Cost
A gateway can pass its budget by two answers, where it was one, and by a third while that is made. To pay for that, a long body is no longer copied, but sent in pieces. The gateway in those runs peaked at 76 MB, where it was 72.
A client that loses now has a transfer cut off, which its `Content-Length` or its stream's reset shows, where it got 504. The contract makes those the same.

## Review
A review of the rule on paper found that the system's buffers made a client that reads nothing seem to keep pace for seconds. `what_waits_in_the_systems_buffers_does_not_count_as_read` failed before that was mended.
It also asked whether honest clients would waste each other's transfers, and how a paced client with three connections fares. Both were then measured, above.
