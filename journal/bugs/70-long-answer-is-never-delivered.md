# 70. An answer that is longer than a quarter of a gateway's memory is never delivered

## How it showed
It was found in [the review of bug 8](08-a-paid-cart-could-never-be-read.md#review). A value of a few MB, whose texts were all control characters, made 48 MB of JSON. A gateway with a `memory` of 128 MiB closed the connection at every attempt.

## Cause
The budget counts a text's bytes, and JSON may take six for each. What a socket cannot take at once is buffered, and a connection that was over the limit on buffers was closed, even if it was the only one.

## Fix
One long answer at a time is left out of that limit, over either version of HTTP (`http/long_answer.rs`). The node's account of memory still counts it. While it is being sent, another that is over the limit gets 504,
which says so. The buffer in which responses are encoded also kept the size of the longest for ever, uncounted, and now shrinks.

The same escapes were suspected of breaking the language's bound of 2 MiB on an answer. That bound is on a value's *size*, and holds; the reference now says that JSON can be longer.
Charging for escapes was turned down, since a value that had been stored could then be too costly to read, as in bug 8.

## Test
The three tests of `http/tests/long_answers.rs` fail without the fix. On real processes with a `memory` of 16 MiB, curl asked for an answer of 9.6 MB, slowly and quickly, over each version of HTTP.
Three of the four were cut short before the fix, and none after.

## Cost
A gateway can pass its budget by one answer, and by its copies while it is encoded: that one peaked at 35 MB. Like every response, a long one must be read within 10 s.
A client that kept asking for long answers, and did not read them, made others' get 504, until [bug 130](130-one-client-keeps-the-place-for-long-answers.md) changed the rule.

## Review
An independent review found no way to have two answers spared at once, by reading. It showed that the last of these costs can go on for ever, which is [bug 130](130-one-client-keeps-the-place-for-long-answers.md).
The fix had also left one rule without a test: a connection that is over the limit by itself, and is not spared, is the only one to be closed. It has one again.
