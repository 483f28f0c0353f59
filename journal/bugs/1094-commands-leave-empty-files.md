# 1094. Commands that had succeeded left empty files after a power cut

**Found by** independent testing with power cuts on a real ext4 volume: `stress/finished_commands_leave_empty_files`.

**How it showed.** The power was cut 7 s after `cluster`, `certs`, `restore plan` and `restore folder`. 22 of their files were empty, and every repeat was refused because they existed.

**Cause.** Those commands wrote in place and synced nothing. The tools had three durable writers, and used none of them there. `fmt` and `deploy` wrote in place too, so a full disk could cost a program its text.

**Fix.** `becalm_cluster::write_durably` writes a draft, syncs it, renames it and syncs the folder. All of these use it, as do the map, the secrets, the agent's ledger and the files of `up`.

**Test.** `a_program_a_cluster_file_and_certificates_are_never_left_half_written` limits the size of files. No test of ours cuts the power under a command, and no lint bans `fs::write`.

**Cost.** Two syncs for each file, so `certs` makes four for each node. `fmt` needs to write in the program's folder, and parts a hard link from its twin.
