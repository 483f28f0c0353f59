"""If a request has a `once` on each of two branches, `reconcile bar` says `barred` of a payment that the cluster remembers.

1. `settle` pays for an order on one branch, and refunds it on the other. Each has its own `once`, and they share the id, as
   docs/language.md allows. (With --control, the refund is a request of its own.)
2. An order is paid for. Then a backup is taken, and restored. Nothing is forgotten.
3. The manual has the operator list the payments "from some minutes before the backup", and run `reconcile bar`. The cluster is resumed.
4. The order's refund is sent, for the first time.

Expected: the line says `answered`, and not `barred`. The refund is made. A refusal that asks which `once` is meant is right too.
The promise (docs/operations/recovery.md, step 7): `barred` means "The cluster has forgotten its outcome". And docs/operations/backups.md,
Reconciling, step 4: "Each line that says `barred` … is a payment whose order is lost: deliver it by hand."
"""

from _user import CONTROL, Provider, Server, becalm, conclude, must, restore, resume, write

REFUND = 'once id at Till[order] |> call pay(order, "refund") as back |> reply "refunded"'
PROGRAM = (
    """setting pay_url: Text
role Till by order: Text, replicas 3
service pay(order: Text, kind: Text) = POST "{pay_url}/payments" {
  json { order, kind }
  retry for 23 hours
  answer 200 made: { id: Text }
}
request settle(order: Text, id: Text, is_refund: Bool) = POST "/orders/{order}"
settle
"""
    + ("" if CONTROL else f"  |> if is_refund => {REFUND}\n")
    + """  |> once id at Till[order] |> call pay(order, "charge") as paid |> reply "paid"
"""
    + (f'request refund(order: Text, id: Text) = POST "/refunds/{{order}}"\nrefund |> {REFUND}\n' if CONTROL else "")
)


def run():
    _provider, settings = Provider(), f"--memory 128MiB --set pay_url={Provider.url}"
    write("till/till.calm", PROGRAM.replace("Till[order]", 'Till[order] ordered "the first body counts"'))
    server = Server(f"up till {settings}")
    assert server.ok("POST", "/orders/o1", {"id": "k1", "is_refund": False}) == "paid"
    must("backup till --to place")
    server = restore(server, "till", settings)
    write("payments.csv", "order,id\no1,k1\n")
    r = becalm("reconcile bar restored settle payments.csv")
    print(r.stdout, r.stderr)
    if r.returncode:
        assert not CONTROL and "`once`" in r.stderr, r.stderr
    else:
        assert "\tanswered\t" in r.stdout, r.stdout
    resume()
    status, answer = server.ask("POST", "/refunds/o1" if CONTROL else "/orders/o1", {"id": "k1", "is_refund": True})
    print(status, answer)
    wrong = ["`bar` says `barred` of a payment whose order is remembered"] * ("\tbarred\t" in r.stdout)
    return "; ".join(wrong + [f"its first refund gets {status}, for ever"] * (answer != "refunded"))


conclude(run, "the payment is not called lost, and its refund is made")
