# 211. `status` passed while a follower lacked the version that gateways serve

## How it showed
By reading, and then on real processes. Two of three machines were restarted on an edited program, and the third was left on the old build. `status` and `status --ready` passed.
Had that replica come to lead, as it may when any other is stopped, each request for the edited workflow would have got 504.

## Cause
Only a leader reported a missing version, and only for a few seconds after a client had asked for it.

## Fix
Each replica says which versions of the program it carries, and each gateway or front which it serves. `status` names every replica that has Raft groups and lacks one that is served (`operate/src/status/versions.rs`), and fails, with or without `--ready`.
So a rolling restart onto a wrong build stops at its first step.

Only more restarts can cure that state, so `--ready --despite-versions` asks for everything else. The advice of `status` names it. Workflows that await a version which nobody serves still do not hold up `--ready`.

## Test
`status_names_each_replica_that_lacks_a_served_version_and_a_restart_can_cure_that`, in `cli/tests/examples/upgrades.rs`, rolls through that state on real processes. Without the new check, plain `status` passed there.
A test in `operate/src/status/tests.rs` has a follower lack the version, and a role with no groups. The audit's `lose_a_version` now rolls with the new option, and requires that `--ready` alone fails while one column is on the old build.

## Cost
Whole programs' versions are compared. So an edit that goes out in one pass, against the manual, needs the option even if it changes no workflow. What nodes store, and send to each other, is the same.

## Review
Someone who had not written the fix read it, and found no fault. They found the audit's `lose_a_version` stricter than before: it used to require that `--ready` pass in this state, which was the bug.
