# 2629. A build that cannot go out locks the old one out

## Who found it
An independent test: `again/build_that_cannot_go_out_locks_the_old_one_out`.

## How it showed
A machine was restarted on an edit that was built without `--keep`. It served nothing, and its old binaries then refused their data folder.

## Cause
The replica saved the build's clauses at its first link, to the gateway beside it, although its guards already refused that build.

## The fix
A replica opens no link that would change its folder while its guards refuse the version that it serves, unless the peer has other guards to tell it.

## The test
`the_served_binaries_start_again_after_a_build_that_cannot_go_out`.

## Wrong guesses
To exit at the start is simpler. But a replica that has been away for two edits refuses a sound build too, until a peer has told it the later guards.
