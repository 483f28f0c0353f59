# 410. An `up` that failed replaced the provider that its folder remembered

## How it showed
Quillmart had taken an order under `up`, with its real provider. An edit was then tried against a sandbox, and the nodes refused the data as that of an incompatible program.
The edit was undone, as the message says, and `up` was run with no options. It confirmed a real cart with a charge in the sandbox. The real key was no longer in the folder.

## Cause
The fix of [363](363-up-forgets-its-provider.md) remembers what the cluster file and `secrets/` hold. `up` writes those before the nodes start, and only the nodes know whether they will take the data.

## Fix
`up` keeps a copy of the cluster file, `up.toml` and the secrets in memory. If the start fails, it stops the nodes, puts those back, and says so. That covers every cause, and `--memory`, `--listen` and a setting that a rule reads as well.
A workflow that was admitted during the failed start is pinned, so its call is withheld from the earlier account.

Comparing fingerprints first was rejected: it covers one cause, and needs a second reader of the data folders.

## Test
`up_remembers_nothing_of_a_start_that_the_nodes_refuse`.

## Cost
After a failed start, new settings must be given again. An `up` that is stopped or killed before its nodes have refused keeps the new ones.
