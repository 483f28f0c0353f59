# 2900. A full leader drops settlements and reads

A review found it by reading. No answer was wrong.

**Cause.** `Leader::serve` returned once 4 MiB waited to be logged, whatever the request. So takes could keep out the very settlements that end their workflows, until those were sent again.

**Fix.** Settlements and reads pass. A settlement logs no more than its take has bounded, and reads have a limit of their own.

**Test.** `a_leader_that_takes_on_nothing_new_still_takes_settlements_and_reads`. It was not run without the fix.

**Cost.** Each copy of a settlement keeps a reply of 64 bytes until the next commit. Credits bound those.
