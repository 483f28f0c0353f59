"""A service that is declared with `GET` and `form` sends its fields as a body, which servers ignore or refuse (RFC 9110, 9.3.1).

Steps: declare such a service, and call it.
Expected: `becalm check` refuses it, or the call has no body.
Promise: none outright. docs/language.md says that the body "is left out, as it should be with `GET`", and `check` only warns.
--control: the field is in the query, and there is no `form`."""

from _common import CONTROL, Cluster, check, main, need, send

PROGRAM = """setting rates_url: Text
role Job by id: Text, replicas 3
service rate(currency: Text) = GET "{rates_url}/rates%s" {
  %s
  retry for 1 hours
  answer 200 found: {}
}
request go(id: Text) = POST "/go/{id}"
go |> once id at Job[id] |> call rate("eur") as it |> reply it
""" % (("?currency={currency}", "") if CONTROL else ("", "form { currency }"))


def test():
    is_accepted, said = check(PROGRAM)
    print(said)
    if not is_accepted:
        need(not CONTROL and "GET" in said, said)
        return False, "`becalm check` refuses it"
    with Cluster(PROGRAM) as rig:
        seen = []

        def do_GET(self):
            seen.append((self.path, self.rfile.read(int(self.headers["content-length"] or 0))))
            self.send_response(200)
            self.send_header("content-length", 2)
            self.end_headers()
            self.wfile.write(b"{}")

        rig.provider.RequestHandlerClass.do_GET = do_GET
        need(send("POST", "/go/1")[0] == 200 and seen, "no call was made")
        return seen[0][1], f"the service got GET {seen[0][0]} with the body {seen[0][1]}"


main(test)
