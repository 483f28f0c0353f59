# 830. Two wider answers kept Quillmart from its own older data

## How it showed
The fix of [804](804-final-refusal-freezes-a-cart.md) widened two of the service's answers. Answers are in the fingerprint and in the workflow's version. So a plain build of the example refused
folders of formats 18 and 19, and left the checkouts in flight of format 20 awaiting their version.

## Fix
A `later answer` comes after the others, and has the name of one of them. A response that fits it is logged as that outcome's name and value, which every build since format 20 replays with or without the answer.
So neither digest needs it, and Quillmart has its earlier fingerprint and version again.

Leaving it out of the fingerprint alone would have opened the folders, but left the checkouts waiting.

`resolve` also refused a response that fitted only an added answer, `later` or not, since only a service's own responses were translated. An operator's are now translated too.

## Tests
`todays_quillmart_can_take_over_the_data_of_the_first_release`, `a_later_answer_leaves_its_workflow_the_same_version_and_a_plain_one_does_not`, `an_operator_can_resolve_a_call_with_a_response_that_fits_a_later_answer`.

## Cost
One more use of `later`. A response with the status of such an answer is parsed once more each time that it is read.
The simulator draws from a program's literals, so the two seeds of the test of fences by expiry now run on a copy of the program as it was.
