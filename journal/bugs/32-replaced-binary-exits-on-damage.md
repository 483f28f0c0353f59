# 32. A node whose binary was replaced exited on damage

## How it showed
A new build replaced a running node's binary. When the scrubber found damage, the node logged `cannot restart`, and exited.

## Cause
Linux gives the path of a replaced binary with ` (deleted)` after it, and the node tried to run that.

## Fix
It falls back on `/proc/self/exe`, which is the binary that is running. It does not run the new one, which may be of another format, or be meant for a later step of an upgrade.

## Test
`a_process_whose_binary_was_replaced_restarts_as_what_it_was`, in `net/src/os.rs`, fails without the fix.

## Cost
After such a restart `ps` gives the process the short name `exe`. Its command line is unchanged.

## Review
An independent review read the restart, including a second one from the replaced binary, and ran the existing test. It found nothing.
