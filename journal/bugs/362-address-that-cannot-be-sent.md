# 362. An address that could not be sent was accepted at the start

## How it showed
`payments_url` was given with no scheme. Each checkout took its holds and kept that address, so correcting the setting freed none.

## Cause
The compiler checked what the program writes of an address. Nothing checked what the settings add.

## Fix
Each service's address is worked out at the start, with `x` for each parameter, and checked in one place (`cluster/src/usable.rs`). Nodes run emitted code for that, and the commands the interpreter. The refusal names the settings that the address reads.

## Test
`an_address_that_cannot_be_sent_is_refused_with_its_setting_and_the_cause`, and `run_up_and_cluster_refuse_a_setting_that_cannot_work_and_name_it`.

## Cost
A service that is never called needs a well-formed address too. A setting that ends in `/` before the program's own `/` is refused, although some servers accept `//`.
A well-formed address of the wrong host still cannot be told.
