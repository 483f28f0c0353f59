# 1430. Calls that hung kept others from their retries for as long as their clients kept asking

## How it showed
By looking for the mistake of [bug 1423](1423-hanging-calls-starve-other-retries.md) elsewhere, and then in a scripted cluster.

## Cause
Retries that clients wait for may take all of the half of a window that retries have.

## Fix
A call whose last attempt failed promptly may have up to 16 places beyond that half, whether or not its client waits.

## Test
`clients_that_keep_asking_for_calls_that_hang_keep_no_other_call_from_its_retry`, in `protocols/shares.rs`. Before, the good call had no retry.

## Cost
First attempts can have 16 places fewer.
