# 130. One client could keep others from their long answers

**Part of this is [still open](#what-is-left).**

## How it showed
In the review of [bug 70](70-long-answer-is-never-delivered.md). One client asked for a long answer, read none of it, and asked again when its connection was closed 10 s later. Every other answer that was
longer than the gateway's buffers may be got 504 meanwhile.

## Cause
One long answer at a time could pass the limit on buffers, and its place went to whichever came first. The client that held the place chose when to let go, so it could always be first again.

## Fix
A long answer is never refused, and two may be under way (`http/long_answer.rs`). When a third begins, one of the other two loses its place. No request is run again, and no client is identified.

1. One that would fit in the buffers goes on as an ordinary transfer.
2. Otherwise one is cut off whose client is behind the pace that would finish in its 10 s, and first one that is behind by over a second. What waits in the system's buffers does not count as read.
3. Between equals there is a draw, in which each byte that has been read is a ticket. An answer keeps its luck, so clients cannot cut each other off for ever, and nobody can gain by timing.

So a client with one request at a time, however it reads, leaves the other place to everyone else. And an answer that is read before the next long one is made always arrives.

Three other designs were turned down on paper. A queue in which requests are run again would wait 10 s for each holder, where an answer is due in 2 s, and could repeat effects. Seniority for a request that was refused can be taken over by
sending the same request, or multiplied with a query string. Writing answers to a file needs a disk, which gateways lack, and on a front would let a client compete with the log.

## Test
In `http/tests/long_answers.rs`, `a_client_that_reads_none_of_its_long_answers_does_not_keep_others_from_theirs` is now an ordinary test, and others cover each rule. The test that a second long answer gets 504 was replaced by
one that only two are kept, counted, and given up after 10 s.

On real processes, a gateway with a `memory` of 16 MiB was asked for answers of 9.6 MB over HTTP/1.1. These are the attempts that were served, in single runs on a busy machine:

| The other client | Quick reader, of 20: before | after | Reader that takes 3 s: before, of 5 | after, of 10 |
| --- | --- | --- | --- | --- |
| Reads nothing, and asks every 5 s | 0 | 20 | 0 | 10 |
| Reads nothing, and asks twice a second | not run | 20 | not run | 9 |
| Reads nothing, and asks ten times a second | 1 | 14 | 1 | 1 |
| Reads just fast enough, and asks again at once | 0 | 20 | 0 | 10 |
| Reads just fast enough, on three connections | 0 | 20 | 0 | 6 |

Six honest clients that took 2 s each, and retried, were all served within 8.1 s, where it was 8.6 s.

## What is left
A client that begins many long answers a second, and takes the start of each, leaves a slow reader only a small chance at each attempt, as the third row shows. Its system takes the start for it, even if it reads nothing.
With earlier forms of the draw, that row had 0 of 20 slow readers served, and once only 4 of 20 quick ones.
`a_client_that_begins_many_long_answers_does_not_keep_a_slow_reader_from_its_own` is expected to fail.

Until it stops reading, each such request looks just like an honest client's. To serve them all, a gateway would need the memory for all of them. A rule that always kept the older answer would let the client that came first keep its place for ever.
Limit each client's rate at the balancer, or give gateways enough `memory` that their buffers hold the program's longest answer.

## Cost
A gateway can pass its budget by two answers, where it was one, and by those that one iteration has just made. To pay for that, a long body is no longer copied, but sent in pieces. The gateway peaked at 76 MB in three runs
and 114 MB in one, where it was 72 in one. A client that loses now has a transfer cut off, which its `Content-Length` or its stream's reset shows, where it got 504. The contract makes those the same.

## Review
A review of the rule on paper found that the system's buffers made a client that reads nothing seem to keep pace for seconds (`what_waits_in_the_systems_buffers_does_not_count_as_read`).

An independent attempt to break the code found two flaws. An answer that would have fitted in the buffers could be cut off, which was new (`an_answer_that_fits_in_the_buffers_is_not_cut_off_for_one_that_does_not`).
And a client that read nothing, but asked twice a second, was never a second behind, so a reader that took 8 s was served once in 40 (`a_slow_reader_outlasts_a_client_that_reads_nothing_and_asks_twice_a_second`).
Each of these tests failed before its fix. The weights in the draw came after that attempt, and have had none.
