# 2668. The tutorial's steps misled, and the archive's manual had 110 dead links

## How it showed
Tried as a new user would. The tutorial never stopped `becalm run`, so `up` took port 8081, and the tutorial's `curl` went to the old program. It left a `links.calmtest` that no longer compiled. The archive had only `docs`, whose links lead to the journal and the examples.

## Fix
The tutorial stops `run`, and deletes the tests of the program that it replaces. The archive has the sources, but for the fixtures' data.
To add only the folders that the manual names would not do, since their own links lead on to the code.

## Test
`the_archive_gives_a_becalm_that_runs_quillmart_outside_the_checkout` follows every relative link in the archive. The tutorial's two steps have no test.

## Cost
The archive is about 7 MB larger.
