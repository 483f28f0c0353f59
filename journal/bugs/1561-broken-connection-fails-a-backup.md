# 1561. One broken connection fails a backup to S3

It was found by independent testing of the operator's tools, with `operators/one_broken_connection_fails_a_backup`.

## The promise
"A request that fails is repeated for at least a minute" (docs/operations/backups.md, S3).

## How it shows
One connection closes in the middle of the body of a listing. `becalm backup` exits at once with `Error getting list response body`, and takes no backup.
The same in the answer to a deletion ends `backups --keep` half way. A broken `GET` is repeated, as is any request that gets no answer at all, or a 503.
A backup lists each replica's folder twice, so a large cluster on a failing link has many chances. No data is harmed.

## Cause
`object_store` repeats a request only until it has the response's head, and resumes only the body of a `GET`. `Place::request` in crates/tools/backup/src/place.rs repeats only timeouts, and returns any other error.

## How often
2 runs of 2, for both requests, with a mock of S3. The control, in which they get one 503 instead, passes.

## Fix
`Place::request` repeats a request whose exchange broke, for a minute from the first break. So it does if the answer's XML stops short, or if one deletion is told `InternalError` or `SlowDown` under the status 200. That last case has no test.

## Test
`a_request_whose_answer_is_cut_short_is_repeated` failed before, at the first broken listing.
