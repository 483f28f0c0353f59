# 1526. Strangers at one address displaced a peer's unfinished handshake

## How it showed
By reading: bugs [60](60-strangers-use-up-files.md) and [161](161-strangers-stall-a-node.md) had left it. A unit test shows it.
It did not show on real processes over loopback, where a handshake is too quick: a restarted gateway served again within 0.08 s in three runs, while three replicas' peer ports each got 30,000 connections a second.

## Cause
When callers that had not signed filled their places, the oldest was closed, whoever had crowded it out. A peer a few milliseconds away is the oldest before it can sign.

## Fix
A newcomer whose address has over an eighth of those places displaces the oldest of that address.

## Test
`strangers_at_one_address_do_not_displace_a_caller_at_another` failed before.

## Cost
One more pass over the unfinished links for each newcomer, while their places are full. A flood from eight addresses or more, or from the peer's own, still displaces it. So does one that overflows the kernel's backlog.
