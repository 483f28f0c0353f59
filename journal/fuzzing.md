# Fuzzing

How to run the targets is in [fuzz/README.md](../verify/fuzz/README.md). All runs were on a busy 32-core machine.

## The compiler's front end

Two things must hold for any text: no stage panics or hangs, and whatever resolves is well typed, because the emitter
turns an ill-typed program into a rustc error that its user should never see.

| Run | Judge of what is accepted | Time | Inputs | Found |
| --- | --- | --- | --- | --- |
| 1 | run it in the interpreter | 10 minutes on 2 cores | 991,153 | nothing |
| 2 | type it a second time | 10 minutes on 2 cores | 855,664 | nothing |

Both went through the formatter, parser, resolver, checker and planner, from the examples and the programs in the error
snapshots. No input took a second, or the process over 59 MB.

### The first judge was blind
Run 1 relied on the interpreter panicking at a value of the wrong type. Finding nothing, we planted two bugs in the
resolver to see whether it could find anything. It found neither. The likely reason is that a wrong value is mostly
stored or passed on, and the interpreter objects only when one is taken apart. So the judge is now a second, plain
type checker over the IR (`crates/cli/tests/hostile/typing.rs`), which the mutation test in `cargo test` shares.

| Planted bug | libFuzzer, interpreter | libFuzzer, second typing | Mutation test, second typing |
| --- | --- | --- | --- |
| A merged value is not checked against its lattice | missed in 90 s | found at input 17,128 | found after 4,027 cases |
| A call's arguments are not checked | missed in 90 s | missed in 90 s | found after 2,741 cases |

The surprise is the last column: 2 seconds of one or two changes to a correct program beat 90 seconds of libFuzzer. A
type error shows only in a program with no other error, and we think that libFuzzer, which is rewarded for new
coverage, soon spends its time on programs with many. So trust it for crashes, and less for soundness. Neither says
anything about programs that are wrongly *rejected*; there was one such bug (`set(concat(a, b))` on two sets, where the
result's type was known), and these runs did not find it.

### Which changes get past the parser
Of 1,000 single changes to Quillmart:

| Change | Syntax error | Later error | Accepted |
| --- | --- | --- | --- |
| one byte, to a printable one | 530 | 286 | 184 |
| one word, to another from the program | 306 | 429 | 265 |

We had guessed that nearly every change of a byte would be a syntax error. Words are better, but not by that much, so
the fuzzer does half of each.

### Large inputs
The fuzzer's inputs stayed under 7 KB, which is too small to overflow a stack. Size is tested by construction: 21
programs in `crates/cli/tests/hostile` each grow one thing until a limit stops it. We also timed 16 programs of up to
250 KB that aim at quadratic loops. The slowest took 1.3 s (50 errors that each describe a type, beside 400 large
aliases); 4,300 routes took 0.06 s, and a cycle of 2,800 rules 0.5 s.

## The emitted gateway
The `route` target sends each request to a gateway emitted from `fuzz/echo.calm`, and to the interpreter, and compares
the answers. 19,155,970 inputs in 10 minutes on one core found no panic and no difference beyond the two that the target
allows. Of two planted bugs it found one (a control character left unescaped, at input 101,830) and missed the other in
60 s (the wrong one of a map's repeated keys kept), which a unit test covers.

## What a node reads: HTTP, frames, packets and its log

| Target | Time | Inputs | Found |
| --- | --- | --- | --- |
| `http` | 10 minutes on 1 core | 11,496,789 | nothing |
| `frames` | 10 minutes on 1 core | 12,331,038 | nothing |
| `log` | 10 minutes on 1 core | 955,040 | nothing |
| `packets`, before the fixes | 26 s on 6 cores, random inputs | 1,500 | 113 stops, at 11 places |
| `packets`, after them | 10 minutes on 1 core | 62,048 | nothing but four excused stops |
| `packets`, with no excuses | 10 minutes on 2 cores | 96,870 | nothing |

None ran under a sanitizer. To see that the quiet ones can find something, we planted two bugs. `http` found a header
that was lost when the body came late, at input 102,574; `log` found a missing check for a gap between segments, at 34,936.

### Packets
Raw bytes into an idle node would not get past the checks of lives and tags. So each input is up to a thousand edits to the
real packets of ten nodes, while they merge, seal, take, elect, repair, replace disks and restart.

The outer layer of a packet was sound, and so were the lattice protocols. All the trouble was in consensus, where a
follower logged what was inside a message unread. That is worse than a crash, since the entry is applied again at each start.

| Damage | Effect | Now |
| --- | --- | --- |
| Entries whose indexes do not follow on | raft slices out of range | dropped by `group/vet.rs` |
| A key too short to have a hash, or a shard that does not exist | index out of bounds when applied, or later | dropped |
| A snapshot's base that does not decode, or repeats a voter | a panic in our code, or in raft | dropped |
| The greatest term | it wraps to 0, and raft panics | dropped |
| An invitation at the commit index, with another term | an empty snapshot is installed | treated as any other invitation |
| Some, not traced | nodes exchange packets without end, in no simulated time | not fixed: the target drops packets after 12,000 |

**Four excuses, since removed.** The target used to excuse four panics at a peer's lies: two checks of raft's own, and
a journal or a value that a follower logged unread and found wrong only when it led. Now a follower decodes each note,
marker and stored value before it logs them (`group/vet.rs`), claims that no true member could make are dropped, and a
journal that makes no sense parks its one workflow. Without the excuses, the fuzzer found one more way to raft's "out of
range" in 2 minutes: to raft, the term 0 matches an entry that it does not have. A plain loop of random damage
(`crates/node/tests/protocols/damage.rs`) then found three that 62,048 fuzzed inputs had not, probably because it kills
the leaders while a call is open: a seal's cut without its intent, more released than was held, and a base at index 0.
Two of them were overflows, which panic only in a debug build, and the fuzzer runs an optimized one.

**What is still a stop.** The decoder in emitted code panics on bytes that are not of the program's type, and this target
does not run it. Only an authenticated peer with the same fingerprint can send such bytes, in a frame with a true checksum.
Making the decoder give defaults would turn a stop into a wrong answer, so it is left.

**Again at `b0aa309`**, for 8 minutes each: `frames` (18 million inputs), `http` (13 million) and `packets` (69,825) found
nothing. No target reaches the parcels that hubs carry.
