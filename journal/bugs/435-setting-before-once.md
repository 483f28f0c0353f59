# 435. A changed setting can make a retry store a second fact, or be refused

## How it showed
By reading [the reference](../../docs/language.md#settings). A retry is another event, and sees the settings of its own gateway. If one has changed since the first try:

- a request that merges it into a set before `once` leaves two facts, and whatever counts those counts both;
- a switch such as `if not open => error …` refuses a request that has already taken effect.

Neither needs a mark. No shipped example uses a setting in these ways.

## Cause
The checker keeps settings out of identities, counters and the choice between two `once`s, and allows every other use.

## Why it is open
No fix has been tried. To reject these programs would strand those that have data, since nothing before a `once` can be edited. A setting that is used after `once` is safe.

## Test
`a_setting_is_not_merged_into_a_set_before_once_without_a_mark` is expected to fail.
