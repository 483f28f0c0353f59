# 1903. A machine that died while its shard was held could not be removed

## Who found it
Independent testing of recoveries.

## How it showed
A machine died between a restore and `resume`. `resume` waited for its replica, and `scale` did not replace that, saying only that a running replica was "not healthy either".

## Cause
A held replica counted as unhealthy, so that no spare is called up in the middle of a recovery. That also applied when an operator had asked for the machine's removal.

## Fix
For such a removal a majority must be ready, held or not. The new replica catches up, and is held like its peers. Spares still wait for `resume`, and so do moves.

## Test
`a_dead_machine_of_a_held_shard_is_replaced_if_an_operator_removes_it` failed before. In the tester's script the machine was then replaced, and `resume` succeeded.

## Cost
None.

## A change that could not end
Independent testing of this fix replaced a machine before it repeated a later edit. `scale` then waited for `resume`, that for `upgrade`, and that for `scale`.
A change whose steps are all done now ends while its shards are held, provided that they are ready. Ending moves no data, and every step that does still waits for `resume`.
`a_change_whose_steps_are_done_ends_although_shards_are_held` is its test.
