# 2634. `up --dir` deletes a user's own `rust/src`

## Who found it
An independent test.

## How it showed
In a folder with a Rust package named `rust`, `up` overwrote its manifest and deleted its sources, with no word.

## Cause
The copy of the emitted code is mirrored there, whatever the folder has.

## The fix
That copy is only for reading. It is left out, with a warning, unless the folder has no package or an emitted one.
A first `up` or `build` is refused if it would replace a program in `bin`, or a file such as `cluster.json`.

## The test
`no_file_of_the_users_own_is_replaced`.
