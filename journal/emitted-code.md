# Emitted code, and building it

**The problem.** Each role must be a compiled program that a person can read, a program that passed `check` must never
meet a rustc error, and a rebuild after an edit must take under 15 s on 8 cores.

## A flow is an `async fn`
rustc then makes the state machine, and the code reads like the source: the main line is straight, and an arm is a block
that returns. `crates/cli/tests/snapshots` has a whole small program beside its Rust.

The emitter does as little as it can. Whatever does not depend on the program is in `becalm-data`, and routes and the
checks on input are constants. Choices that keep rustc quiet, made by reasoning before any code:

- **No analysis of moves.** Every value is cheap to clone (short texts are inline, collections are shared). An
  expression is a fresh value, a place or a reference, and is cloned only when a place must become owned.
- **No name hides another.** Variables, temporaries and items all get the nearest free name, and the list of reserved
  names is the list from which the imports are written.
- **Parentheses go around everything**, and are then all removed from the syntax tree; `prettyplease` puts back those
  that are needed. So the emitter knows nothing of Rust's precedence.
- **Lints about unused things and style are switched off** in emitted modules, as the author cannot act on them there.

A hand-written hostile program and 400 random ones, compiled with warnings denied, found no error and one warning
(`a <= i64::MAX` is "useless"). The test keeps 25 of them.

## What keeps the data
The fingerprint covers what stored bytes mean, and not pure expressions. The first plan was to give the runtime the
program's own step numbers. But a log names a workflow and its holds by step, and the most natural edit, a new
`|> let discount = …`, moves every step after it. So a service numbers only the steps that ask something of the runtime,
those of workflows first. The simulator keeps the program's numbers, to compare traces; the code differs only in those
constants. A test adds such a `let` to Quillmart, and finds the old order and the new price in one folder.

What this does not cover: a workflow that is *under way* across an edit goes on with the new expressions. It could then
take another branch than its log, or retry a call with another amount under the old key. Let workflows finish first.
(All of this has since [been replaced](versions.md).)

## Build times
Quillmart's four binaries after an edit, pinned to 8 cores of a very busy machine, three runs each:

| | wall | user CPU | an add at the gateway |
| --- | --- | --- | --- |
| no LTO | 1.3 to 1.6 s | 2.2 s | 530 ns |
| thin LTO | 23 to 29 s | 89 s | 487 ns |

Thin LTO optimises the whole runtime again for each binary, so it is off. `CARGO_PROFILE_RELEASE_LTO=thin` turns it on.
The first build, of the runtime and its dependencies, took 3.6 minutes of CPU and 21 s on 32 cores.

## One cache
The compiler carries the runtime's sources and our `Cargo.lock`, and builds in one cache under one lock.

- Packages are built in the cache and only copied to the cluster's folder. Cargo names a workspace member by its
  relative path and judges it by file times, so two copies of one program that share a target folder could be given each
  other's binaries. This was foreseen, not met.
- The cache is keyed by the compiler's version and where it was built, not by a hash of the sources, which would leave
  a whole runtime behind for every edit to it. Files are rewritten only if they differ.
- Met: going from `becalm` to `cargo run` compiled `ring` and all above it again. Its build script watches `CARGO_PKG_*`
  and `CARGO_MANIFEST_*`, which `cargo run` sets for us and we passed on. We no longer do.

## `becalm up`
- **Nodes die with it, even on `kill -9`.** `PR_SET_PDEATHSIG` is Linux's alone, and does not reach a companion's own
  children. Instead all share a process group, led by a shell that kills the group when a pipe from us closes.
- **`cluster.json` needs the process ids, and must be there before any `/healthz` is 200.** Starting gateways last
  would only make the race short. Each node starts as a shell that waits for a line and then becomes the node.
- **Only the cluster's name and sizes are remembered.** Addresses follow from the name, and ports are found free at each
  start, so a copy of the folder can run beside the original. Settings are not remembered.
- The default sizes (a shard of each role for every 16 cores, and a gateway for every 2) are a guess, not measured.
