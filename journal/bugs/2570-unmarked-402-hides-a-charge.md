# 2570. An unmarked 402 hid a charge

**Found** by an independent test, on real processes.

**Seen.** A charge's response was lost, and a billing layer gave the retry 402. The buyer was told "declined", and the seat was sold again. `check` had said nothing.

**Cause.** The checker took a 402, like a 2xx, to show that the service had looked the key up.

**Fix.** A 402 must say `when in doubt`, like any other refusal. A text that is served is only warned, and fails `status`. `auction` has the mark. A 2xx still needs none, since every election would otherwise freeze paid carts.

**Test.** `every_answer_but_a_success_needs_a_word_on_doubt`, which used to demand the opposite of a 402.

**Cost.** A program with an unmarked 402 needs one more line. The fixtures of earlier formats are built with `--served`.
