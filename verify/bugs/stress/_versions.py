"""Quillmart under `up`, on a volume of its own, with a paid checkout in flight and then an edit."""

import json
import pathlib
import threading

from _common import ENDINGS, QUILLMART, WORK, Up, ask, becalm, must, say, until, write
from _disk import Volume, own_mounts
from rig import PORT, Provider

own_mounts()
CHECKOUT = ("POST", "/carts/c/checkouts", {"id": "k", "payment_method": "pm"})


def edit(n):
    write("disk/shop/quillmart.calm", QUILLMART.replace('"empty_cart"', f'"empty_cart{n or ""}"'))


def start():
    return Up(
        "disk/shop",
        "disk/dir",
        f"--set-env admin_token=TOKEN --set-env payments_key=TOKEN --set payments_url=http://127.0.0.1:{PORT + 90}",
    )


def kept():
    return {path.name: path.stat().st_size for path in sorted(pathlib.Path(f"{WORK}/disk/dir/versions").glob("*"))}


def across(fault):
    """`fault(cluster, volume)` ends the cluster that serves the first edit."""
    volume, provider = Volume(f"{WORK}/disk"), Provider()
    ENDINGS.append(volume.unmount)
    provider.respond = lambda *call: provider.charge(*call) and (503, {})
    edit(0)
    cluster = start()
    assert cluster.is_up, cluster.said()
    assert (
        ask("PUT", "/items/s", {"price_cents": 100, "version": 1})
        == {}
        == ask("POST", "/items/s/restocks", {"id": "r", "qty": 1})
    )
    assert ask("POST", "/carts/c/lines", {"id": "l", "sku": "s", "qty": 1}) == {}
    threading.Thread(target=ask, args=(*CHECKOUT, 0), daemon=True).start()
    assert until(lambda: provider.charges, 20)
    cluster.stop()
    edit(1)
    volume.sync()
    cluster = start()
    assert cluster.is_up, cluster.said()
    before = len(provider.attempts)
    assert until(lambda: len(provider.attempts) > before, 20), "the call is not retried"
    say("versions before:", kept())
    fault(cluster, volume)
    say("versions after:", kept())
    provider.respond = provider.charge
    cluster = start()
    assert cluster.is_up, cluster.said()
    answer = ask(*CHECKOUT, patience=25)
    say("the checkout:", answer)
    if isinstance(answer, dict) and answer["status"] == "confirmed":
        return
    say(becalm("status disk/dir").stdout)
    it = json.loads(must("workflows disk/dir --json"))
    assert it["waits_for"] == "program", it
    say(becalm(f"cancel disk/dir {it['node']} {it['workflow']}").stdout)
    return f"`up` lost the only copy of the version that a paid checkout needs. It gets {answer}, and keeps its cart and its unit"
