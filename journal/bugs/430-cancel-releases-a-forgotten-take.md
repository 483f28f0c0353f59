# 430. A plain `cancel` put units that may have been sold on sale again

## How it showed
By reading the manual, which warned of it. `becalm workflows` lists a forgotten take as waiting for an `operator`, beside keys in doubt, which the runbook has the operator cancel.
The same command released the take's units, with no question.

## Cause
A forgotten take has no journal, and so no listed effects. It therefore passed for a workflow that had changed nothing.

## Fix
`cancel` refuses it, and cancels none of the other numbers, unless it is given `--unsold`. The message points to `becalm reconcile takes`, which counts the units as sold.
The check is in the command. A signed `POST /cancel` still releases the take, and the list still says `may_be_cancelled`.

## Test
`a_forgotten_take_is_released_only_if_…`, in `operate/src/cancel.rs`. It fails with the check taken out. The audit's operator now gives `--unsold`, and its rules judge the release as before.

## Cost
A script that cancels every row of the list needs the option, or `reconcile takes` first.
