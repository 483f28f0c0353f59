# Tests changed with compiled ends and a cheaper checkout

| Test | What changed, and why | Why it is as strict |
| --- | --- | --- |
| The planted mistake `merge_not_awaited` | Its program is built without `compiled-ends`. The mistake is in a flow, which ends would replace | The same mistake runs for every vote, and must be found by the same seeds |
| `emit-tests`' twins | Each request is also given to its route's ends, if it has any | Every old comparison remains |
| The snapshots of `plan`, and `a_small_program_reads_well` | They show the new pass, and the code that it adds | They are compared whole, as before |
| `requests_allocate_no_more_often_than_they_did` | A checkout's limit falls from 278 to 253 | It is stricter |
| `journals::the_table_agrees_with_an_ordered_map`, and a test of `migrate` | Journals are now given as copies, from an iterator | The same cases and comparisons |
