# 2570. An unmarked 402 hid a charge

**Found** by an independent test, on real processes.

**Seen.** A charge's response was lost, and a billing layer gave the retry 402. The buyer was told "declined", and the seat was sold again. `check` had said nothing.

**Cause.** The checker took a 402, like a 2xx, to show that the service had looked the key up.

**Fix.** A 402 must say `when in doubt`, like any other refusal. A text that is served is only warned, and fails `status`. `auction` has the mark. A 2xx still needs none, since every election would otherwise freeze paid carts.

**Test.** `every_answer_but_a_success_needs_a_word_on_doubt`, which used to demand the opposite of a 402.

**Cost.** A program with an unmarked 402 needs one more line. The fixtures of earlier formats are built with `--served`.

## A 2xx that is a refusal
**Seen,** by reading. Some services say `200 {"ok": false}` before they look a key up, and a program that released its holds on that hid an earlier charge in the same way.

**Fix.** A 2xx must say `when in doubt` too if it has an arm, or if a test of its body leads to a `release` or an `error`: anywhere in its arm, or on its main line. The first form demanded that just one side give up and commit nothing, and an independent test got four programs past that. A `GET` changes nothing, and is exempt. Quillmart's `paid` is neither, and its `unfinished` had the mark.

**Test.** `a_success_that_the_program_takes_for_a_refusal_needs_a_word_on_doubt`.

**Left.** A program with no holds that tests a 2xx and only replies with its own word for a refusal cannot be told from one that reports a success.
