"""A row with one cell too many is accepted if its last cell is empty. So a thousands comma moves its values into other columns.

1. Six carts of Quillmart are paid for after a backup, and the backup is restored. 1,200 of 1,206 units are unsold.
2. payments.csv has the columns `amount,cart,id,refunded`, and rows such as `1,250,c1,k1,`: five cells under four names.
3. counts.csv has gained a column `note`, and its row is `tea,1206,1,200,`: again five under four.
   (With --control, the numbers are 1250 and 1200.)
4. `bar`, `sealed` and `lower` read the files, and the cluster is resumed. Each shopper checks out again.

Expected: the commands refuse each file, as they do if the last cell is not empty. No cart is charged twice, and no stock is lost.
The promise (docs/operations/recovery.md, The files): "other columns are ignored. The whole file is checked before anything is sent."
"""

from _user import CONTROL, Shop, becalm, conclude, must, write


def run():
    shop, comma, wrong = Shop(), "" if CONTROL else ",", []

    def payments(comma):
        return "amount,cart,id,refunded\n" + "".join(f"1{comma}250,c{n},k{n},\n" for n in range(1, 7))

    if refusal := shop.reconcile(payments(comma)):
        assert not CONTROL and "line 2" in refusal, refusal
        assert not shop.reconcile(payments(""))
    must("reconcile takes restored")
    must("reconcile list restored")
    write("counts.csv", f"sku,seen,unsold,note\ntea,1206,1{comma}200,\n")
    r = becalm("reconcile lower restored units counts.csv")
    print(r.stdout, r.stderr)
    assert r.returncode == 0 or not CONTROL and "line 2" in r.stderr, r.stderr
    units = shop.server.ok("GET", "/items/tea")["available"]
    if r.returncode == 0 and units != 1200:
        wrong.append(f"`lower` succeeded, and left {units} of 1,200 units")
    shop.server.ok("POST", "/items/tea/restocks", {"id": "more", "qty": 10})
    if twice := shop.charged_twice():
        wrong.append(f"`bar` and `sealed` succeeded, and {len(twice)} of 6 carts were charged again")
    return "; ".join(wrong)


conclude(run, "each file was refused, or read as it was meant")
