# Installing, and what `sim` tells an author

**The problem.** Tried as a new user would, an installed `becalm` had no example to run. A copy of Quillmart's folder did not work either, because its stand-in provider
took its manifest from the workspace. `cargo package` failed. `sim` printed 160 lines of counters, and failed a correct program for the runtime's slowness. `status | head -1` panicked.

## The package
| Option | Verdict |
| --- | --- |
| A `.crate` for each crate | Not built. The compiler embeds the runtime's sources from its neighbours' folders, which a `.crate` lacks. It could not be tried without a registry that holds all of them |
| An archive with the examples beside the binary | It leaves an install from git with no examples |
| **An archive of one binary that carries the examples** | Chosen. Every way of installing gives the same thing |

Only files of an example's known kinds are embedded, since a user may have left a cluster's secrets in its folder.

## Closed pipes
Restoring `SIGPIPE`'s default is the usual cure. But it would kill `scale` or `up` halfway, and a vectored write to a closed socket raises it too.
`anstream`'s macros drop the text and go on, and `clap` depends on that crate already. `export` still fails, since its output is its result.

## Overload
An overload scenario checks promises, among them the time limits and the memory budget, and also the runtime's own targets for rates and latency. An author can do nothing about the second kind,
and some seeds of it are known to miss. So only `--strict` fails on them. The project's own tests call the simulator as a library, and judge both kinds.
