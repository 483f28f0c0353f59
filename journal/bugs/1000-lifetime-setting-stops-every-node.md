# 1000. Any edit stopped every node, if a lifetime was a setting

## How it showed
Independent testing of edits found it, with `edits/edit_with_a_lifetime_setting_crashes_nodes`. A program had `expires after idle_days days`, as the reference's example does.
After an edit to a comment, every replica and gateway panicked as it started. Undoing the edit did not help, since that build carries two versions too.

## Cause
`resolve_settings` left a setting empty in each version that is not served, unless a call or a rule read it. `Lifetimes::new` computes the lifetimes of every version.

## Fix
Each version has the settings of its lifetimes. The schema already says which those are, so no new kind of reader was needed.

Every other use of a setting by a carried version was then read. Workflows and folds have theirs in their events, and only the served version has routes and rules. Two more faults turned up:

- An edit may widen a setting's range, and the operator may then use the new part. The carried version's check would have refused that value on every node.
  A carried lifetime now takes the nearest value in its own range, which is no less than that version can have promised.
- A carried service's address was left empty if the served version had a namesake, even one with no secret. `Credentials::new` computes that address all the same.

## Test
`a_carried_version_has_the_settings_of_its_lifetimes_…` and `a_carried_service_has_its_address_…`, in `becalm-cluster`. Both failed before.

## Cost
A cluster file must give a lifetime's setting that has no default for as long as a build carries a version with it.

## Wrong guess
Not computing the lifetimes of carried versions is no fix. The `within` of an `erase`, and the `for` of a retired `once`, stay in force.
