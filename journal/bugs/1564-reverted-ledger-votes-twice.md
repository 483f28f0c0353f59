# 1564. An agent whose disk is reverted in place can vote twice

It was found by attacking [the agreement](../moving.md) on paper, and reproduced in the agents' simulation.

## How it showed
Two of three agents agree on a map while the third is away. One of the two then dies, and the other's disk is reverted. It and the third agree on another map of the same version.

## Cause
A ledger took a new number only if it was lost or copied. A disk that is reverted in place keeps the identity of its files.

## Fix
Each write of the ledger has a random stamp, which is also kept in `/dev/shm`, as a replica's memory anchor is. A ledger that starts without that proof takes a new number, and so has no vote until a later map names it.
No map can name that number before it exists, so the agent can have cast no vote that it has forgotten in any later version.

`scale --trust-disks` counts such ledgers under their old numbers, for one command. It does not help a ledger that was lost or copied.

## Cost
If most machines boot and one stays dead, no map changes and no spare is called up until an operator has vouched for the disks. That machine's shards wait for the same word in any case.

Machines that came back from a boot with new addresses could no longer have made a majority with one that stayed. They now leave their addresses with it, find each other there, and vote all together.

## The first map
Before it, no ledger has a number that others know, so a lost or reverted ledger counted. Each agent now says whether it may have forgotten a vote. It has not if, under its ledger's present number, it has seen every agent answer with no vote and no map.

Any other vote counts only if all agents answer, or under `--trust-disks`. To need all agents for every first map would have been simpler, but a cluster's first change may be to remove a dead machine.
It costs each agent one request to every other at its start, repeated while any is silent and there is no map.

At first a new ledger also counted beside used data folders in which no agent had left a note, as when agents are added to a running cluster. Independent testing showed that a snapshot from before the agents looks the same, as does a lost disk that `start` has rebuilt.
That case is gone. So if agents are first started while a machine is dead, the first change needs `--trust-disks`.

## What is left
A machine whose memory is reverted with its disk.

## Tests
`a_ledger_keeps_its_number_through_a_restart_unless_it_has_been_reverted_in_place`, `a_new_ledger_may_lack_a_first_vote_…`, which failed before, and the simulation's votes in two halves. On real processes, `a_ledger_that_was_reverted_in_place_makes_no_majority_…` and `an_agent_that_has_lost_its_vote_for_the_first_map_helps_to_choose_no_other`.
