# 1903. A machine that died while its shard was held could not be removed

## Who found it
Independent testing of recoveries.

## How it showed
A machine died between a restore and `resume`. `resume` waited for its replica, and `scale` did not replace that, saying only that a running replica was "not healthy either".

## Cause
A held replica counted as unhealthy, so that no spare is called up in the middle of a recovery. That also applied when an operator had asked for the machine's removal.

## Fix
For such a removal a majority must be ready, held or not. The new replica catches up, and is held like its peers. Spares still wait for `resume`, and so do moves. `scale` itself ends only then, and says so.

## Test
`a_dead_machine_of_a_held_shard_is_replaced_if_an_operator_removes_it` failed before. In the tester's script the machine was then replaced, and `resume` succeeded.

## Cost
None.

**What is left.** Independent testing of this fix replaced a machine before it repeated a later edit. `scale` then waits for `resume`, that for `upgrade`, and that for `scale`. `scale --cancel` gets out, and no message names it. A removal whose steps are done should end. That was not tried.
