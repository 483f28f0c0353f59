# 1681: a blank line at the end of a file became part of its setting

**Found** by saving each kind of file that users write in the ways that editors and spreadsheets do: a program, a list of machines, a cluster file, three settings, a secret, a key set and two lists for `reconcile`. Of 256 such files, no other was misread in silence.

**Seen.** A text from `--set-file` ended with a line break and spaces, if its file's last line had only spaces. A number with a space after it was refused as no number. A list that began with Excel's `sep=;` was refused too.

**Cause.** Only line breaks were cut from the end.

**Fix.** Blank lines at the end are cut, and so are blanks after a number, `true` or `false`. Blanks after any other text stay, since they may be meant. `reconcile` skips a line `sep=`.

**Test.** `stray_blanks_at_the_end_of_a_file_are_no_part_of_its_setting`, and `a_file_as_spreadsheets_save_it_gives_the_same_rows_as_a_clean_one`. Both fail with the fix taken out.

**Cost.** A setting whose file has such a line changes its value at the upgrade.
