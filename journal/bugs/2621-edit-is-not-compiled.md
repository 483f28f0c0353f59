# 2621. An edit is not compiled after the clock goes back

## Who found it
An independent test: `operators/edit_is_not_compiled_after_the_clock_goes_back`.

## How it showed
`up` built an edit that put a route behind a secret, and served the old program, also at later starts.

## Cause
Cargo goes by the times of files, so it took the old binaries for up to date. They were then filed under the edit's digest.

## The fix
The manifest of the program, and of each crate of the runtime, declares an unused feature that is named after a digest of its sources. Cargo builds a package again when its declared features change.
`up` also asks its nodes for their version, and stops if that is not its own.

## The test
`an_edit_is_compiled_although_the_last_build_is_dated_after_it`.

## Wrong guesses
A digest in the package's name or version would work too. But those are part of the names of cargo's outputs, so the cache would grow with every edit.
