# 1960. An accepted program took too long to build

**This is open.**

## How it showed
The review of known faults listed it, as K101, from the limit of [bug 191](191-rustc-overflows-its-stack.md). A workflow that uses 9,000 settings passes `becalm check`.
Its build had not ended after 15 minutes, in one run on a busy machine.

## Cause
It was not traced. The emitted crate has 6 MB of source, and `rustc` takes over two minutes of CPU for its library alone. No overflow of the stack was seen.

## Fix
None was tried.

## Test
`verify/bugs/operators/accepted_program_takes_long_to_build.py` is expected to fail. It passes with 200 settings.
