# 1500: a withdrawn signing key still let its holder in

**Found** by independent testing of what the documents only warn of: `defaults/withdrawn_signing_key_is_still_accepted`.

**Seen.** 90 s after a key had left the file, its token still got a user's stored answer, and `status` passed.

**Cause.** Settings were read once.

**Fix.** A thread of each gateway reads the file every second. A set with no keys withdraws all. What is no set, such as half of a download, withdraws none. Both fail `status`.
Under `up`, gateways read the folder's copy, so `up` copies the file that `--set-file` named, and remembers its path. Pointing the cluster file at the original would have broken a later `up` once that file was deleted.
A file of another owner at that path is ignored, since it may lie in `/tmp`.

**Test.** `a_withdrawn_key_stops_working_and_a_broken_file_withdraws_none`.

**Cost.** One thread and one read a second, in programs with tokens. Nothing is added to a request. Keys from the environment still need a restart.

**The tests, with the fix taken out.** It fails if gateways do not read the file again.
