# 53. An overloaded gateway keeps new clients waiting

## How it showed
1,500 connections kept a gateway busy, and 6,000 shoppers then connected within a second. 1,475 of them waited for over the contract's 2 s. Only 122 were served.

## Cause
A busy gateway accepted one connection in each iteration. When its backlog was half full it had the kernel drop SYNs, so clients waited for their own retransmissions. The documents had been changed to leave connecting out.

## Fix
No attempt to connect is ignored (`http/accepting.rs`).
- Each iteration accepts up to 128 connections, which is half of what it can serve, and their requests join the ordinary queue.
- When the backlog is half full, the gateway accepts all of it. If it is overloaded it then stops listening until its queue is empty, or for 0.9 s, and the kernel refuses attempts at once.
- If it has no room for more connections, it resets its backlog once that has waited for 0.9 s.

The first attempt accepted and reset each excess connection. That took so much of a starved gateway's time that its backlog overflowed all the same, and a third of the attempts were late.

## Test
Three tests in `http/tests/admission.rs` failed before the fix: `a_busy_server_accepts_newcomers_at_once_and_answers_them_in_time`, `a_busy_server_serves_a_half_full_backlog_and_refuses_further_attempts_until_it_has_caught_up`
and `a_connection_for_which_there_is_no_room_is_reset_in_time`. They replace two that asserted the old behaviour.

In the reproduction no shopper was late, and 5,761 were served. A gateway on a third of a core was also offered 30,000 new connections a second for 10 s, each with one request. These are single runs on a machine whose load varied.

| | Answered 200 | Later than 2 s | Slowest |
| --- | --- | --- | --- |
| Before | 122,000 | 83,000 | 19.7 s |
| After | 64,000 | 0 | 1.5 s |
| After, with 8,000 files | 81,000 | 0 | 0.9 s |

In three runs of the `surge` of `bench/resilience.py`, late answers fell from about 150,000 to none. But the worst second fell from 125% of the rate to 64%, and none of the runs recovered in time.
That is [bug 75](75-new-connections-crowd-out-answers.md), whose fix rations new connections. `flood` has no late answers either ([the figures](costs.md#a-surge)).

## Cost
Throughput: while the shoppers came, the busy connections got 31,000 answers a second, where they had got 65,000. A flood of new connections now takes up to half of a gateway's work from the connections that it has.
Availability: an overloaded gateway refuses every new connection for up to 0.9 s at a time, a balancer's included. A gateway that gets no CPU at all still lets its backlog overflow, which nothing in the process can prevent.

## Review
An independent review found two flaws that this fix had brought. Both are fixed, with tests that failed before.
- Handshakes of TLS joined the queue of requests, 128 in an iteration that can serve eight. Requests on an open connection waited 11 iterations behind 100 newcomers. Handshakes now have their own queue, and half of an iteration
  when others want the rest (`a_crowd_of_handshakes_and_the_connections_that_are_open_do_not_keep_each_other_waiting`).
- Taking in the whole backlog applied to the admin port too, where 4,000 connections that had hung up made one iteration last 111 ms. Its backlog is now 512 (`a_server_with_a_small_part_of_each_iteration_has_a_small_backlog_to_take_in`).
  So a smaller burst than before makes that port refuse connections for a moment.

Connections that had hung up never made the public port look overloaded, so it took in one long backlog after another. On a front that is the shard's thread. They now use up the ration of bug 75, and further attempts are then refused
(`one_long_backlog_of_clients_that_hung_up_after_another_gets_further_attempts_refused`). Before that, in one run, each front was offered some 40,000 such connections a second, and all of 10,000 adds a second through another gateway were acknowledged. Their latency was not measured.
