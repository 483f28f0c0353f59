# 1224: `up` cuts the last line break from a setting that `--set-env` gives

**Open.** It was found by independent testing of the fixes of erasure and restores. [Its test](../../verify/bugs/merges/env_setting_loses_its_last_line_break.py) is expected to fail.

**How bad.** Small, and new with the fix of 1171. The same command line gives the program another value than at 901701b5, and than `becalm run` does, without a word. It matters if the value goes into a key or an identity.

**Promise.** P69.

**Seen.** In 2 of 2 runs. The control and 901701b5 pass.

**Cause.** `crates/tools/launch/src/settings.rs:158` now stores the value in a file, and `crates/runtime/cluster/src/setting.rs:136` trims the end of a file.

**Direction.** Store it so that it is read back exactly, or refuse such a value.
