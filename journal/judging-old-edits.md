# Judging edits and texts that have served

## The problem
Each release finds more unsafe edits, and more errors in programs. Release 0.5.0 applied two of its new rules to the past, and independent testing found both.

- A build refused to carry a version whose successor had given a state a lifetime under 0.4.0. `up` left that version out, and 0 of 5 workflows in flight ended.
- `up` refused a program on its own data. One digester followed the rules of both versions, and kept what it had learnt of the first. Of 400 random programs with rules on a record, 41 differed from themselves.

## The rule
A rule that is meant to stop an edit judges only that edit. So there are three questions, and not one with several terms.

| Question | Answer | May it grow stricter? |
| --- | --- | --- |
| May this new edit go out? | `refusals` | Yes |
| Does it newly harm an older version's workflows in flight? | `refusals_since`: what the served version has not brought about already | Yes |
| Can this build carry that version? | `obstacles`: the clauses, and the four conflicts that 0.3.0 had | Never |

A restart, `build --served` and a restore ask only the last.

| Stricter since 0.4.0 | How it reached the past | Now |
| --- | --- | --- |
| `expiry::stranded`, and `dropped` in one branch of a fold | Carrying | New edits only |
| Versions that cover more of an enum, so that more steps count as live | `--carry` | It compares the versions of format 21 |
| Repeats, overlapping routes, reused identities | A restart was judged against itself and its history | A restart is no edit |
| Displaced `once`s, unsafe answers, opened routes | They did not | |
| From 0.4.0 itself: `expiry::retired`, `dropped`, taken routes, new roles | Carrying a version of 0.3.0 | New edits only |

## Options
- **Skip the check for equal texts.** That mends the restart, and still refuses every edit of such a program. The digester now forgets before each rule, so the order of rules and requests has no say either.
- **Judge nothing for `--carry`.** A wrong claim would then have old code decode a variant that it lacks.
- **Compare the versions of format 21 everywhere.** A workflow that 0.5.0 admitted would be carried although it cannot read the data. Where the build chooses, it keeps today's versions: the later program runs the older workflows anyway.

## Texts with errors
To refuse a served text that today's checker rejects would block the upgrade of 0.1.0's Quillmart, which cannot parse its own mend. Some errors have no mend in place at all.
So the text runs, and `status` fails until an edit mends it, or the operator gives `--despite-errors`. `status --ready` passes, since no restart cures it.
`build` spared every text, so a new program could go out with a known race. It now needs `--served`. With that, the one error that was never spared, an unmarked setting, needs no exception.

## Tests
`edits/generated.rs` has each random program follow itself and gain a route. `old_edits.rs` carries chains of edits that the binaries of 0.4.0 and 0.5.0 have built, from a record, so it needs neither.

## A wrong guess
That random edits would meet the stricter rules by themselves. Of the first 28 chains, one did. The generator never gave a lifetime to a state that needs `expired` arms, since that takes two changes at once.

## The steps of the changelog
Each mend in the table of 0.5.0 was tried as an edit of a program that 0.4.0 accepts. To make a state `Ordered` is refused. To test a divisor, to move a `once` before a division or a wait, and to narrow a range each need `--accept-repeats`. The marks need nothing.
