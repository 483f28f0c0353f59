# 293. A blank replica that was started once with the wrong secrets then refused the right ones

## How it showed
A tester found it on real processes. A replaced replica was started for a second with another `hash_seed`, and then with the cluster's own. It refused its folder, and the shard stayed a replica short. Nothing was lost.

## Cause
The first start writes the folder's identity, and every later one was held to that, although the folder had never held data.

## Fix
A folder of this release's format is nobody's while it has no batch, no table, no leftovers and nothing set aside. A node that finds such a folder replaces its identity, and deletes nothing (`Folder::is_unused`). It then starts as on any blank folder.

## Test
`a_folder_is_nobodys_until_something_is_written_to_it`, in `disk/src/folder_tests.rs`, failed before.

## Cost
A node that is given another's unused folder now logs a warning and catches up, where it stopped.
It also overwrites whichever anchor it is given, even another node's, as a node on a blank folder always has. A tester of the fix tried nine more wrong starts, and lost nothing.
