# 1088. A list of machines was misread in silence

**Found by** trying the manual as a new user would: `manual/machines_file_is_misread`.

**How it showed.** `zone-a` and `Zone-A` counted as two zones, so a shard got two replicas in one. A row of titles became a machine, and got a replica.

**Cause.** Any two words were an address and a zone. `scale` had a reader of its own around that one, which dropped its messages.

**Fix.** One reader serves every command. It refuses, with the line's number: zones that differ only in case or punctuation, titles, commas, semicolons and quotes, a misspelt `cores=`, and what is neither an IP address nor a host's name. `cluster` no longer takes `spare` for a zone.

**Test.** `a_slip_is_refused_with_its_line_and_its_cause`.

**Cost.** A machine that is really called `host` or `machine` must be listed by a longer name or by its address.
