# 920. `stop` waited for ever for a node that an agent had started again

## How it showed
In [a trial of the manual](../first-weeks.md), `becalm upgrade` hung at the first machine of a cluster with agents. Its script had run `becalm stop`. The nodes ended, and their agent started them again at once.

## Cause
`stop` waited until it could lock the node's file in `pids`. If the agent took that lock first, it waited for the new process.
After 16 s it also sent SIGKILL to the old id every 5 ms, and so to any process of that user that was later given that id.

## Fix
`stop` waits only while the file is locked and still has the id that it signalled.

## Test
`stop_returns_although_an_agent_has_started_the_node_again`, in `operate/src/machine.rs`.

## Cost
One more read of a small file every 5 ms, while a node drains.
