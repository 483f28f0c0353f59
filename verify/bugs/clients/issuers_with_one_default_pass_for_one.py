"""Two issuer settings with the same default count as one issuer, whatever the cluster sets them to. An edit then gives one user another's answer.

Steps: `customer_issuer` and `partner_issuer` both default to a local issuer for development, and the cluster file gives each its real one.
Customer 42 stores an answer. An edit changes the route from `bearer Customer` to `bearer Partner`. No setting changes. Partner 42 sends the same id.
Expected: `becalm upgrade` refuses the edit, or the partner gets an answer of their own.
Promise: docs/language.md, "One user is never given another's stored answer" and "No edit … can … change its issuer"; P159, P160.
--control: the two defaults differ."""

from _common import CONTROL, Cluster, key_set, main, need, send, token

OLD = (
    f"""setting customer_keys: Secret
setting partner_keys: Secret
setting customer_issuer: Text = "https://dev.example"
setting partner_issuer: Text = "https://dev.example{"/partners" * CONTROL}"
"""
    + """token Customer signed by customer_keys from customer_issuer for "app"
token Partner signed by partner_keys from partner_issuer for "app"
role Desk by user: Text, replicas 3
request save(user: Text from "sub", id: Text, note: Text) = POST "/notes" bearer Customer
request whoami(user: Text from "sub") = GET "/partner" bearer Partner
save |> once id at Desk[user] ordered "the first note under an id counts" |> reply { note }
whoami |> reply { user }
"""
)
NEW = OLD.replace("bearer Customer", "bearer Partner")


def test():
    options = "--set customer_issuer=https://customers.example --set partner_issuer=https://partners.example"
    with Cluster(
        OLD, secrets={"customer_keys": key_set("c" * 32), "partner_keys": key_set("p" * 32)}, options=options
    ) as rig:
        customer, partner = (
            token("c" * 32, iss="https://customers.example", sub="42"),
            token("p" * 32, iss="https://partners.example", sub="42"),
        )

        def save(note, bearer):
            return send("POST", "/notes", {"id": "1", "note": note}, bearer)

        stored = save("the customer's secret", customer)
        need(stored[0] == 200 and save("", partner)[0] == 401, "the first version does not tell the two apart")
        is_done, said = rig.upgrade(NEW)
        need(is_done or "issuer" in said, f"the upgrade failed: {said}")
        answer = save("the partner's note", partner)
        return (
            answer == stored,
            f"the edit was {'accepted' if is_done else 'refused'}; user 42 of the other issuer gets {answer if answer[0] == 200 else answer[0]}",
        )


main(test)
