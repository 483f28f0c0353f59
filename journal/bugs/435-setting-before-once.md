# 435. A changed setting can make a retry store a second fact, or be refused

## How it showed
By reading [the reference](../../docs/language.md#settings). A retry is another event, and sees the settings of its own gateway. If one has changed since the first try:

- a request that merges it into a set before `once` leaves two facts, and whatever counts those counts both;
- a switch such as `if not open => error …` refuses a request that has already taken effect.

Neither needs a mark. No shipped example uses a setting in these ways.

## Cause
The checker keeps settings out of identities, counters and the choice between two `once`s, and allows every other use.

## Why no fix at run time is whole
Before `once` a request has no identity, and nothing of it is logged. A retry under a new setting is therefore the same, byte for byte, as a new request, and the two must be treated alike. The new request must see the new value, or the setting could never change. These were reasoned, and not built:

| Option | Why not |
| --- | --- |
| Ask for a stored answer before a switch refuses | The first try may still be on its way, and take effect after the refusal. A request with no `once` has no answer to ask for. And a switch that checks a password would give the answer to someone who fails it. |
| Change the setting at every gateway at one moment | A retry can still come after that moment. |
| Refuse to start with a new value, as for a setting that a rule reads | That is whole, but a switch could then never be turned, and a program that has changed its settings would not start. |
| Reject these programs outright | That is whole too, but strands those that have data, since nothing before a `once` can be edited. |

## Fix
The first attempt was a warning, which left the wrong answer to anyone who did not run `check`.

Now both uses are errors: a merge before `once` that depends on a setting, and a test of a setting on a path that merges before `once`, or comes to one. A `once` that is put first removes both.
As with every other race in the language, an author may accept this one with `ordered "reason"`, and `explain` lists it. The mark is on the setting's declaration, and is in neither the fingerprint nor any workflow's version, so a program that has data can gain it.
A mark on the step was rejected, since a step before `once` may not be edited. Earlier versions that a build carries are not asked for marks.

## Cost
A program with such a use stops compiling until it is changed or marked. A marked one behaves as before. No shipped example needed either.

## Test
`check/tests/programs/settings.rs`, and `an_unmarked_setting_before_once_is_not_built_…` for the commands. `a_setting_is_not_merged_into_a_set_before_once_without_a_mark_…` was an expected failure.
