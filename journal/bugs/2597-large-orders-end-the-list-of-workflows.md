# 2597. Large orders after a split ended the list of workflows

## How it showed
An independent test split a shard, and had 240 orders of 500 items wait for a service. `becalm workflows` failed five times of five.

## Cause
A page was bounded by an estimate that left out the open takes, and the admin port drops an answer of over 4 MiB that is not sent at once.

## Fix
A page ends by the printed length of all of its fields. One workflow can be longer than any bound, and so can a status or a batch of findings. So the port keeps any such answer of over 1 MiB for 30 s, and the command fetches it in slices (`server/src/admin/long_answers.rs`).

## Test
`a_workflow_whose_increments_take_megabytes_of_json_is_listed`, in `cli/tests/examples/long_listings.rs`.

## Cost
A node keeps up to eight long answers while they are fetched.

## Wrong guesses
Postcard cannot measure a summary, which has a flattened field. A dependency of the node on `serde_json` broke the inference of types in a dozen tests.
