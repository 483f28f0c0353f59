# 2703. The start of a secret, and a comment, were secrets

An independent review found it, as K26. A webhook's file that was read in mid-write made the first few bytes of its secret valid for a second. A line such as `#old` was valid for good.

**Cause.** One read was taken for the file's text, and each line that was not blank for a secret.

**Fix.** A changed text counts only once ten more reads, over a second, have all given it (`SettingValue::stays`). That holds for a gateway and for the copy that `up` keeps, and for a token's keys too. A line that begins with `#` is a comment, unless it is the file's only word, so a lone secret that begins so still works. A file of comments withdraws every secret. An empty one still withdraws none, and fails `status`, since a full disk leaves that.

A least length would refuse the recipe's secret. Two reads alone could both meet a file that a job rewrites each second.

**Test.** `the_start_of_a_secret_that_is_being_written_never_counts`, and `a_comment_is_no_secret`.

**Cost.** A change takes a second longer, or two under `up`. A writer that stalls for over a second, or a node that starts in mid-write, can still show a part for a moment, so the manual says to rename.
