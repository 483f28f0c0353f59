# 257. A small body that decodes to a huge value let one client slow a gateway

## How it showed
A tester of the clients and connectors posted 64 KiB lists of `{}`, on 32 connections, for a record of 40 optional fields. Another client's reads took a median of 1.0 to 1.5 s, and once 2.1 s.
With as many bytes in records that were filled in, they took 33 ms.

## Cause
Each body became 870,000 fields. A gateway charged its iteration only for the bytes that it had read, so one iteration took sixteen such requests.

## Fix
The parser reports each field that it fills in as work. The HTTP server charges its iteration for all the work that a request reports as it begins, which includes the budget that its flow spends.
So such a request ends the iteration, and those that are waiting ahead of uploads have their turn before the next. A leader is charged likewise for a service's response.

## Test
`what_a_request_costs_its_handler_is_charged_for_…`, in `net/src/http/tests/fairness.rs`, and `a_field_that_is_left_out_is_reported_as_work`, in `data/tests/requests.rs`.

In five runs of the tester's case on a busy machine, the reads' median was 136 to 288 ms, against 44 to 53 ms with records that were filled in. The slowest read took 240 to 254 ms in three runs, at a load of about 60 on 32 cores.
In two at a load of over 100 it took 0.7 and 2.7 s, where the control's took 0.55 s. So a gateway that is also starved of CPU can still pass its deadline.

## Cost and limits
One such request is still decoded whole, in time and memory that grow with the number of optional fields in its record: about 40 MB here. Other requests wait for one of them at each of their steps.
To refuse it would change the language, in which parameters are free.
