# Changes to tests that came with batches

| Test | Change | Why it is as strict |
| --- | --- | --- |
| Every scripted test of `protocols` | Runs with batches, rows and, where its program has them, compiled ends. With `WITHOUT_BATCHES=1` it runs without batches and rows | No schedule or assertion changed, and CI runs both ways |
| Every seed of the simulator | Has a length of batches: none in two seeds of nine, and otherwise one row, a few, or all. It follows from what the seed has drawn already | A seed keeps its requests and faults. Batches leave after the other messages of an iteration, so schedules move |
| The simulator's overloads | A batch is charged as the messages that it stands for | No cost fell, but for a few bytes of each message |
| `requests_allocate_no_more_often_than_they_did` | The limits of an add and a view fell from 15 and 17.5 to 12 and 8 | They are lower |
| `quillmart`, in `sim-tests/tests/examples.rs` | Must also reach four new paths | It asks for more |
| `every_bug_planted_in_the_runtime_is_caught` | Skips the six new bugs | `every_bug_planted_in_rows_is_caught` finds three, and `protocols/batches.rs` scripts the other three |
