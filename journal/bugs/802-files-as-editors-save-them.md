# 802. Files as editors save them were refused or misread

## How it showed
A program with a byte order mark was rejected. One whose lines ended in a lone CR was read as one comment, and passed with no requests.
Each kind of file had its own reader, and each of those had dealt with a different few of these.

## Fix
`read_text`, in `cluster/src/text_file.rs`, reads programs, cluster files, lists of machines, secrets, PEM files and reconciliation sheets. It takes UTF-8, or UTF-16 with a mark, and
any line ending. Another encoding is refused with its line, and is never guessed. A comment also ends at any other character that an editor may show as a line break.

## Test
`cli/tests/saved_files.rs`.

## Cost
`becalm fmt --check` no longer objects to CRLF alone. A text in a program can no longer have a raw CR: write `\r`.
