# 1225: a served program that bug 1204's fix rejects cannot be built

**Open.** It was found by independent testing of the fixes of calls and recounts. [Its test](../../verify/bugs/calls/served_program_cannot_be_built_or_restored.py) is expected to fail.

- **Promise.** docs/operations/upgrades.md: "build the same program that is running". backups.md: "with the same release of Becalm or a later one".
- **Cause.** `load_sparing` (crates/tools/cli/src/load.rs:32) spares only `errors_unless_deployed`. The new error comes from `becalm_check::check`, which only carried versions skip. So `up` on the folder, `build`, and `up` on a restored backup all fail.
- **How bad.** Low. Few programs have this shape, nothing is lost, and `up` starts the restored folder once the read is marked `ordered`. A restore on machines with that edit was not tried.
- **901701b5.** It serves the program. The script needs that compiler as `BECALM_OLD_21`.
