# 1095. `start` ran binaries that other users could swap

**Found by** independent testing of what the documents only warned of: `defaults/start_runs_binaries_that_others_can_swap`.

**How it showed.** `start` ran a node from a `--bin` of mode 777, although it refuses a `--dir` of that mode.

**Cause.** Only folders that a command writes in were checked.

**Fix.** `start` and `agent` run no node if others can write to its binary or its cluster file, or to the folder of either. A link is checked where it is and where it leads. A sticky folder is allowed if the file is the user's own or root's.
So is the user's primary group, which under a umask of 002 can write to every new file.

**Test.** `no_node_is_started_from_files_that_other_users_can_swap`.

**Cost.** A folder that a group of administrators can write to needs `chmod go-w`.

**Still open.** The folders further up are trusted, as for `--dir`, and so is a `--bin` that another user owns. Refusing that would refuse `sudo becalm start`, and a separate user who installs releases.
