"""An unmarked setting in a product before `once` makes the repeat of a request that ran get 422.

The checker demands a mark for a setting in a switch, a wait or a divisor on the way to a `once`, and not in a product or a sum.
The request runs with `rate=1`, the operator gives `rate=1000`, and the client's repeat is told 422, which is final.
`check` accepts a token's claim in such a product too, and as the keys of a read.

Promise: P264 (an unmarked setting cannot refuse a retry that has taken effect), P22. limits.md excuses only an overflow by "more facts".
With --control the product comes after the `once`.
"""

from _clients import CONTROL, Up, bug, main, need, ok

STEPS = ["let price = units * rate", 'once order at Desk[order] ordered "the first body counts"']
PROGRAM = """setting rate: Int(1..1_000_000)
role Desk by order: Text, replicas 3
state billed at Desk: Set<Int>
request buy(order: Text, units: Int) = PUT "/orders/{{order}}"
buy
  |> {}
  |> {}
  |> merge price into billed[order]
  |> reply {{ price }}
""".format(*tuple(STEPS[::-1] if CONTROL else STEPS))


def case():
    order = "PUT", "/orders/o", {"units": 10**16}
    with Up() as up:
        up.write("p.calm", PROGRAM)
        if (checked := up.becalm("check", "p.calm")).returncode:
            need("setting" in checked.stdout and not CONTROL, checked.stdout)
            ok("the checker rejects the program")
        up.start(PROGRAM, "--set", "rate=1")
        first = up.ask(*order)
        need(first == {"price": 10**16}, f"the request got {first}")
        up.start(PROGRAM, "--set", "rate=1000")
        if (repeat := up.ask(*order)) != first:
            bug(f"the request got {first}, and its repeat {repeat}")
        ok("the repeat got the first answer")


main(case)
