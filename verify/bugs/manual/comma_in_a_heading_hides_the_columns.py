"""A file with semicolons is refused, for a wrong reason, if its first heading has a comma.

1. Six carts of Quillmart are paid for after a backup, and the backup is restored.
2. payments.csv is saved with semicolons, quotes and CRLF. Its first line is `"Amount, EUR";"cart";"id"`.
   (With --control it is `"Amount in EUR";"cart";"id"`.)
3. `reconcile bar` and `reconcile sealed` read it.

Expected: the file is read, or the message says that the separator is in doubt.
The promise (docs/operations/recovery.md, The files): the commands "read CSV in UTF-8, with commas, semicolons or tabs. The first
line names the columns, in any order and in either case, and other columns are ignored."
"""

import re

from _user import CONTROL, Shop, conclude


def run():
    shop, first = Shop(), "Amount in EUR" if CONTROL else "Amount, EUR"
    refusal = shop.reconcile(f'"{first}";"cart";"id"\r\n' + "".join(f'1250;"c{n}";"k{n}"\r\n' for n in range(1, 7)))
    if not refusal:
        twice = shop.charged_twice()
        return twice and f"these carts were charged again: {twice}"
    if re.search("separator|delimiter|semicolon", refusal):
        return
    assert "no column" in refusal, refusal
    return 'a well-formed file with the column `cart` is refused, because "it has no column `cart`"'


conclude(run, "the file was read, or the message names its separator")
