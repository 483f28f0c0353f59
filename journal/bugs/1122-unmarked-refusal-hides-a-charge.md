# 1122. An unmarked refusal hid a charge

## How it showed
Independent testing found it twice. A program with a plain `answer 400 refused: {}` passed `check`, and said "Nothing was charged" after a lost response and a rate limit (`defaults/unmarked_refusal_hides_a_charge`).
And the manual's own cure for a stuck call, an added `answer 404 declined`, declined a checkout that had been charged (`clients/manuals_cure_for_a_stuck_call_hides_a_charge`).

## Cause
An answer with no `when in doubt` settled any call. [Bug 350](350-refused-retry-hides-a-charge.md) had added the mark, and only a warning for some statuses.

## Fix
Every answer but a 2xx or a 402 must say `when in doubt needs "Header: value"`, or the new `when in doubt counts "reason"`. The second changes nothing at run time, and no workflow's version.
An answer that is `later`, or that an edit adds, must say one of them whatever its status, if another of its name needs a header.

| Option | Why not |
| --- | --- |
| Doubt every refusal at run time | The runtime cannot tell a refusal from a success, and each decline after an election would need an operator. |
| Spare an answer that has a condition | The first Quillmart's had one, and hid a charge. |
| Make it an error everywhere | A program's version is the digest of its text. A backup, a carried version or a cluster that only takes a new release could not be built again. |

So `check`, `run`, `sim`, `cluster` and `upgrade` reject it. `build` warns. `up` warns if its folder has served that very text, and otherwise rejects it.

## Test
`programs/services.rs` in `check`, and `an_added_answer_must_be_as_wary_as_its_namesakes`.

## Cost
A program with such an answer needs one more line for it at its next edit. An edit that is rolled out by hand, with `build` alone, gets only the warning.

**The tests, with the fix taken out.** Two of the former fail without the error.
