#!/usr/bin/env python3
"""What a full shop costs: memory, disk, the time to restart, and what repair sends for a known difference.

Everything is stored through the service's own routes. The default size needs about 30 GB of disk.
"""

import os
import re
import time
from pathlib import Path

from shop import MIB, arguments, main, opened, violations

DIFFERENCES = (100, 1000, 10_000)


def peak(shop, name):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{shop.nodes[name]['pid']}/status").read_text())[1]) >> 10


def fill(shop, args):
    """Samples of the seconds so far, and of resident memory and disk in MiB."""
    samples, began = [], time.time()

    def watch():
        if time.time() - began >= 5 * len(samples):
            resident = {name: shop.resident(name) // MIB for name in shop.nodes}
            disk = shop.disk(shop.named("cart")[0]) // MIB
            samples.append({"at_s": round(time.time() - began), "resident_mib": resident, "cart_disk_mib": disk})

    shop.fill(args.carts, args.carts // 20, watch)
    return samples


def restart(shop, names):
    for name in names:
        shop.kill(name)
    for name in names:
        shop.restart(name)
    return shop.wait_for("ready", names)


def repair(shop, carts):
    """A replica is down while some carts are stored. With none, this is what a restart costs."""
    name = shop.named("cart")[0]
    peers = shop.named("cart")[1:]
    shop.kill(name)
    before = sum(shop.status(peer)["log_bytes"] for peer in peers)
    if carts:
        with shop.load("fill", "--seed", carts, "--carts", carts, "--items", 1) as generator:
            generator.wait()
    time.sleep(3)  # until nothing is still queued for it
    missed = (sum(shop.status(peer)["log_bytes"] for peer in peers) - before) // 2
    before = sum(shop.status(peer)["bytes_sent"] for peer in peers)
    shop.restart(name)
    seconds = shop.wait_for("quiescent")
    sent = shop.total("cart", "bytes_sent") - before
    same = len({shop.status(node)["digest"] for node in shop.named("cart")}) == 1
    return {"carts": carts, "missed_bytes": missed, "sent_bytes": sent, "seconds": seconds, "violations": not same}


def measure(args):
    with opened(args, f"--memory={args.memory}MiB") as shop:
        samples = fill(shop, args)
        shop.wait_for("quiescent")
        os.sync()
        disk = {part: max(shop.disk(name, part) for name in shop.named("cart")) for part in ("store", "log")}
        index = shop.status(shop.named("cart")[0])["index_bytes"]
        repairs = [repair(shop, carts) for carts in (0, *DIFFERENCES)]
        run = shop.trial(args.rate, args.warm_up, args.seconds)
        peaks = {name: peak(shop, name) for name in shop.nodes}
        for name in peaks:  # the one that was restarted has forgotten its peak
            peaks[name] = max(peaks[name], *(sample["resident_mib"][name] for sample in samples))
        alone = {role: restart(shop, shop.named(role)[:1]) for role in ("cart", "checkout", "stock")}
        figures = {
            "carts": args.carts,
            "fill_s": samples[-1]["at_s"],
            "budget_mib": args.memory,
            "sum_of_peaks_mib": sum(peaks.values()),
            "peak_mib": peaks,
            "cart_index_mib": index // MIB,
            "cart_replica_mib": {part: size // MIB for part, size in disk.items()},
            "bytes_per_cart_and_replica": round(sum(disk.values()) / args.carts),
            "restart_s": {**alone, "all at once": restart(shop, list(shop.nodes))},
            "repairs": repairs,
        }
    print(figures)
    return {"violations": violations([run, *repairs]), **figures, "run": run, "samples": samples}


def draw(results, pyplot):
    figure, (memory, sent) = pyplot.subplots(1, 2, figsize=(12, 4), layout="constrained")
    samples = results["samples"]
    for name in samples[0]["resident_mib"]:
        role, _, number = name.partition("-")
        colour = f"C{('cart', 'checkout', 'stock', 'gateway').index(role)}"
        points = [(sample["cart_disk_mib"], sample["resident_mib"][name]) for sample in samples]
        memory.plot(*zip(*points), colour, linewidth=1, label=role if number == "1" else None)
    memory.axhline(results["budget_mib"], color="grey", linestyle=":", label="a node's budget")
    memory.set(title="Each node, while the shop is filled", xlabel="a cart replica's disk, MiB", ylabel="resident, MiB")
    memory.legend(frameon=False)
    for offset, key in ((-0.2, "missed"), (0.2, "sent")):
        values = [repair[f"{key}_bytes"] / 1e6 for repair in results["repairs"]]
        sent.bar_label(sent.bar([at + offset for at in range(len(values))], values, 0.4, label=key), fmt="%.2f")
    sent.set_xticks(range(len(values)), [f"{repair['carts']:,}" for repair in results["repairs"]])
    sent.set(title="Repairing a restarted replica", xlabel="carts that it missed", ylabel="MB")
    sent.legend(frameon=False)
    figure.suptitle(f"{results['carts']:,} carts")
    return figure


if __name__ == "__main__":
    parser = arguments(__doc__, "capacity")
    parser.add_argument("--carts", type=int, default=40_000_000)
    parser.add_argument("--memory", type=int, default=768, metavar="MIB", help="each node's budget (default: 768)")
    parser.add_argument("--rate", type=int, default=57_000, help="of the checked run on the full shop")
    parser.add_argument("--warm-up", type=int, default=10, metavar="SECONDS")
    parser.add_argument("--seconds", type=int, default=30)
    main(parser.parse_args(), measure, draw)
