# 2000: an edit of a stored enum changed a call in flight, or the meaning of its logged response

**Found** by independent testing of edits. After `number was digits` in a variant's payload, one idempotency key was sent with two bodies.
After a new last variant, a logged response fitted another answer, and its workflow waited for good.

**Cause.** A workflow's version had only the name of a stored enum, since the enum's bytes keep their meaning. So the new code took the workflow over.
But a service is sent JSON, and a logged response is parsed again at each replay.

**Fix.** A service's digest covers each stored enum in its answers whole. It covers one that it is sent whole once anything in it has `was`, `?` or `later`,
so that a new variant of such an enum still takes one `up`. Only workflows that exchange a stored enum with a service have a new version, and no example has one.
Their former versions are still recognised. The new one never equals a former one, or the edited program would recognise the unedited one's.

**Tests.** `an_edit_of_a_stored_enum_that_changes_a_call_takes_over_no_workflow` failed before. `a_stored_enum_that_is_only_sent_gains_a_variant_in_one_edit` keeps the safe edit.

**Cost.** Under `up`, a new variant of an enum that a service answers with takes two edits if that workflow also reads a state which has the enum.

**Wrong guesses.**
- To keep the version, and leave it to the carried program. New workflows would then run on the old code too.
- To give every workflow with a stored enum a new version. The frozen examples pin the versions that gateways name.

**Workflows of earlier releases.** Such a journal has one number for both programs. To give that number to the older one would change the calls that the newer one has in flight at an upgrade of Becalm.
So the edit waits: it is refused while such a workflow is in flight, unless the workflow gets another version in the same edit. `upgrade` asks the nodes. `up` finds them stopped, so it notes
the versions that were in flight at its first start, and strikes them out as they end. `build` cannot tell, and needs [`--no-old-data`](../old-data.md). So does an `up` that brings the release and the edit at once.
The test is `an_edited_enum_takes_over_no_workflow_of_an_earlier_release`.

**Replies.** A workflow that only replied with such an enum went on under the new code, and gave the payload's new names. That edit is now refused unless it changes the workflow too, whatever is in flight: under a rolling upgrade, more begin after the check.
A new version for each such workflow was built first, and undone. `auction` has one, and its version is frozen. To change the version only at a `was` would not do, since the edited program must still recognise the number that 0.5.0 gave it, which is the unedited one's.
