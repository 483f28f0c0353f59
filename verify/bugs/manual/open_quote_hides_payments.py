"""One quote that is never closed, in a column that is ignored, makes `reconcile` skip the rest of its file in silence.

1. Six carts of Quillmart are paid for after a backup, and the backup is restored.
2. payments.csv lists all six, with tabs and a column `customer`, as a database's client writes it. The second shopper's
   name is `"Big Al`. (With --control it is `Big Al`.)
3. `reconcile bar` and `reconcile sealed` read the file, and the cluster is resumed. Each shopper checks out again.

Expected: the commands refuse the file, or carry out all six lines. No cart is charged twice.
The promise (docs/operations/recovery.md, The files): "other columns are ignored. The whole file is checked before anything
is sent. Each command prints a row for each line, and fails if some line could not be carried out."
"""

import re

from _user import CONTROL, Shop, conclude


def run():
    shop, names = Shop(), ["Ada", "Big Al" if CONTROL else '"Big Al', "Cy", "Di", "Ed", "Flo"]
    refusal = shop.reconcile(
        "cart\tid\tcustomer\n" + "".join(f"c{n}\tk{n}\t{name}\n" for n, name in enumerate(names, 1))
    )
    if refusal:
        assert not CONTROL and re.search("quot|line 3", refusal), refusal
        return
    twice = shop.charged_twice()
    return (
        twice
        and f"`bar` and `sealed` succeeded on a file of 6 payments, and then {len(twice)} of its carts were charged again: {twice}"
    )


conclude(run, "the file was refused, or all of its payments were barred")
