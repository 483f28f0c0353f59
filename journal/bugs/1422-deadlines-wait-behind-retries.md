# 1422. Deadlines waited behind retries, and retries behind other waits

## How it showed
By independent testing of the core, in `core/deadlines_fire_late_behind_retries`. Beside 60,000 calls to a service that was down, waits ended 32 s late.

## Cause
All reminders shared one calendar, which is served in order at 2,000 looks a second. A workflow that was suspended during its read had no reminder of its deadline at all.

## Fix
Retries, waits and deadlines [each have a calendar](../shares.md), and those take turns. A deadline is found in the journal if the workflow is not watching its key.

## Test
In `protocols/shares.rs`. With 1,500 and then 15,000 retries, `a_deadline_is_no_later_beside_ten_times_as_many_…` was 4.6 s and 10.6 s late before.
In `a_call_is_retried_as_often_beside_very_many_waits`, four retries took 27.5 s.

## Cost
One more stored reminder for each suspended wait with a deadline, which stays for up to an hour if the wait ends sooner. While any is there, its group logs an entry a second. Three kinds of change are appended to the format.
