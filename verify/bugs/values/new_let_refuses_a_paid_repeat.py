"""An edit that needs no option adds a `let` that can fail before a `once`. The repeat of a paid request then gets 422.

Steps: pay with `parts: 0`. Add `let part = cents / parts` before the `once`. Repeat the same bytes.
Expected: the edit needs --accept-repeats, or the repeat gets its answer (P7, P27; docs/edits.md, Repeats). Control: a harmless edit."""

from _edits import Up, bug, main, need, ok
from _repeats import V1, V2
from _rig import Provider


def test():
    provider, request = Provider(), ("POST", "/pay/a", {"id": "k", "cents": 100, "parts": 0})
    with Up() as it:
        it.start(V1)
        first = it.ask(*request)
        need(first == {"cents": 100}, f"the payment got {first}")
        it.edit(V2)
        second = it.ask(*request)
        if second != first:
            bug(f"the edit is accepted; after {len(provider.charges)} charge and a 200, the repeat gets {second}")
        ok("the repeat got its answer")


main(test)
