# Output that nobody takes, and signals

## The problem
A node logged from its own thread. With the pipes of nine replicas full, one line froze each, and no process ended, so nothing restarted them.
`up` panicked at a write to a closed terminal, and took its cluster with it. `start` left its nodes in its own session, so they ended with the
terminal of `ssh -t`, after it had reported success. `run` had no handler for SIGTERM, which process 1 needs.

## The rule
1. No write to standard output or error panics.
2. A node, and each command that serves or holds a cluster up (`up`, `run`, `agent`, `balancer`, `routes`, `upgrade`, `rollback`, `scale`, `backup`),
   puts its lines in a queue of 256 KiB, which a thread writes. What does not fit, or fails, is counted, and the count is logged once a write succeeds.
   A panic's message takes the same way. At its end a server waits 1 s for each queue, and the others wait for as long as it takes, since their work is done.
3. Other commands wait for their reader, so `export | less` loses nothing. If a line of theirs is lost for any reason but a closed pipe, they exit with 1.
4. Every node that `start` or an agent starts has a session of its own. Those of `up` still die with it.

## Options
Nothing was timed: no line is logged for a request.

| Option | Verdict |
| --- | --- |
| Make the descriptor non-blocking | The flag is shared with every process that has the pipe or the terminal, and does nothing for a file |
| Put a pipe of our own in place of descriptors 1 and 2 | It catches libraries too, but loses the message of an abort, and a restart by `exec` must undo it |
| `tracing-appender` | It serves only `tracing`, and adds crates to a user's first build |
| Exit when the log stalls | One collector often serves all zones, so all replicas would exit together |
| A session only if the starter has a terminal | No test would have changed, but a signal to the group, as `timeout` sends, would still end the nodes |
| **A queue, and always a session** | Chosen |

The writing thread blocks SIGTTOU and SIGXFSZ, which would stop or end the process at a write. Standard output and error share a queue if they are one file, which keeps their order.

## What is left
A hang-up still ends `up` or an agent in the foreground, as it does any command, and `nohup` prevents that. The shell commands of `--reload` and of `upgrade` write for themselves.
A node that is killed loses the lines that its thread had not yet written.
