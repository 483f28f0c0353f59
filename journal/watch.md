# Serving each save

**The problem.** From an edit to a running cluster took a Ctrl-C, a command and a build, with nothing served meanwhile.

**The trap.** Each save that is served becomes a version whose states, tokens and expiries bind its folder for good. A typo in a state's name would need a
`retired` line for ever. So the default is a scratch folder, which is emptied when an edit does not fit it, and a named folder is never emptied. A consent is for the text
that the user had in front of them, so later builds drop it.

| Option | Verdict |
| --- | --- |
| A loop inside `up` | No. Its agent's threads and its signal handlers live as long as the process. |
| `up` as a child, with the watcher's own command line and a hidden option | Chosen. No option is parsed twice or stripped by its spelling. |
| inotify | Editors replace, truncate or rename. Reading one small file ten times a second covers them all, and a text must read the same twice. |

From a save to serving took 7.5 s for a small program on 26 nodes of a busy host, of which the build had 3.6.

A trial child judges the edit and builds it into a temporary folder. That fills the cache, so the real start compiles nothing, and a failed edit replaces no binary that a node may restart from.
The trial does not check all that a start does. If a new setting has no value, the old cluster has stopped by then, and the watcher says so and waits for a save.
