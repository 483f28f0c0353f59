# 2243: a backfill copied one key's data to another

**Seen.** The source had the key `"ada "`, and the copying request took a `Text(1..9, "a-z")`. `send` accepted the row, for the key `"ada"`. That is another's key, and an erasure of the first would miss the copy.

**Cause.** A string that does not fit its type is read again as a cell of CSV, which is trimmed. That is meant for files of rejects.

**Fix.** With `--export-of`, a value fits as it is, or its row is rejected.

**Test.** `an_exported_key_is_not_trimmed_into_another`.
