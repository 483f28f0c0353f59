# Lending an answer to an older call

## The problem
The cure for a stuck call is a new answer, so a newer version's answers must end an older one's calls. But an answer means something only for the request that was sent, and with the steps that follow it.
A digest that listed what mattered missed something four times: bugs 1123 (twice), 1134 and [1520](bugs/1520-answers-are-lent-past-an-edit.md).

## The rule
An answer that a workflow did not begin with ends its call only if:
1. The fingerprint of each *way* through that answer is the same in both versions. A way is a request with the branches cut off that an event has passed by. Only the service's own answers and its `retry for` are left out, and the defaults of its settings are added.
   A parameter or a `?` field counts only where it is used. The first form counted them everywhere, which would have kept an answer from a stuck checkout because lines had gained a note.
2. Every setting in the workflow's event has the leader's value.

A setting that a `let` reads before the `once` is not in the event. If it reaches any step after the `once`, nothing is lent. At first only the address and the headers counted.
A `later` answer keeps the workflow's version, which covers all that follows the `once`. So it needs only the second test, and equal defaults.

## Options
| Option | Why it was or was not chosen |
| --- | --- |
| Add the missing parts to the old digest | The next part would be missed too. The fingerprint does not compile until each field has been decided on. |
| Compare the workflow's whole version | It would keep an answer from a call because of another arm's reply, and would miss a test before the `once`. |
| Leave the body out, as before | A body can name the operation or the API's version. |
| Compare only the settings of the address | A setting can also switch on the test that a looser answer relies on. |
| Drop `later` answers whenever a setting has changed | A rolling restart with a new address would strand checkouts that began with those very answers. Hence the digest at the end of the event. |
| Give a workflow with `later` answers a second version | A build without those answers could not run it. |
