#!/usr/bin/env python3
"""One item that everybody wants.

flash     the highest passing rate of the flash sale, beside that of the standard traffic
rate      the highest passing rate of one-unit checkouts of one item
sell-out  limited stock, with declines, a restock, and the item's leader killed in the middle of the sale
designs   the combining owner against escrow shares, in turn, each built from its own commit
"""

import subprocess
import time

from compare import search
from services import ROOT, TARGET
from shop import arguments, draw_latency, highest, main, nodes, opened, violations

ESCROW = "9e68b09"


def layout(args):
    """The item has one group, however many shards the carts have."""
    carts = args.cart_shards or args.shards
    return nodes(cart=3 * carts, checkout=3 * args.shards, stock=3, gateway=max(2, args.cores // 3))


def ladder(shop, args, traffic, start):
    trials = []

    def passes(rate):
        trials.append(shop.trial(rate, args.warm_up, args.seconds, "--traffic", traffic))
        return trials[-1]["passed"]

    search(passes, start, args.precision)
    return trials


def ladders(runs):
    best = {name: highest(trials) for name, trials in runs.items()}
    print(f"highest passing rates: {best}")
    return {"violations": sum(map(violations, runs.values())), "highest_per_s": best, "runs": runs}


def flash(args):
    """Both in turn at each rate, so that a disturbance of the machine is likely to fall on both."""
    runs, first = {"standard": [], "flash": []}, args.rate or 8000 * args.cores
    with opened(args) as shop:
        shop.fill(1_000_000, 50_000)
        for rate in range(first, 2 * first + 1, first // 4):
            for traffic, trials in runs.items():
                trials.append(shop.trial(rate, args.warm_up, args.seconds, "--traffic", traffic))
    return ladders(runs)


def draw_flash(results, pyplot):
    figure, panels = pyplot.subplots(1, 3, figsize=(13, 4), layout="constrained")
    for axes, kind in zip(panels, ("add", "stock_read", "checkout")):
        for name, trials in results["runs"].items():
            draw_latency(axes, trials, kind, name)
    figure.suptitle("The flash sale. Stock reads are of other items, all on the hot item's shard")
    return figure


def rate(args):
    with opened(args, *layout(args), provider=["--instant"]) as shop:
        shop.fill(1, 1)
        return ladders({"hot": ladder(shop, args, "hot", args.rate or 4000 * args.cores)})


def draw_rate(results, pyplot):
    figure, axes = pyplot.subplots(figsize=(7, 4))
    trials = results["runs"]["hot"]
    draw_latency(axes, trials, "checkout", f"{trials[0]['nodes']} nodes on {trials[0]['cores']} cores")
    axes.set(title="One-unit checkouts of one item")
    return figure


def sale(args, traffic, rate, units, **build):
    """`units` last about 10 s. Half as many again come at 20 s. The leader is killed when a third have gone."""
    with opened(args, *layout(args), **build) as shop:
        shop.fill(100_000, 5000)
        leader, down = max(shop.named("stock"), key=lambda name: shop.status(name)["leader"]), []

        def watch():
            if not down and shop.total("checkout", "calls") > units / 3:
                shop.kill(leader)
                down.append(time.time())
            elif len(down) == 1 and time.time() > down[0] + 8:
                shop.restart(leader)
                down.append(time.time())

        options = ["--traffic", traffic, "--hot-stock", units, "--hot-restock", f"20:{units // 2}"]
        report = shop.run(rate, 0, 40, *options, "--outside-fault", "the item's leader is killed", watch=watch)
    return {**report, "down_s": [round(at - report["started_unix_s"], 1) for at in down]}


def sales(args, **build):
    return {"hot": sale(args, "hot", 5000, 45_000, **build), "flash": sale(args, "flash", 40_000, 6000, **build)}


def unsound(sales):
    return sum(each["violations"] + (each["hot_units_sold"] != each["hot_units_stocked"]) for each in sales.values())


def sell_out(args):
    results = sales(args, **(built(ESCROW) if args.escrow else {}))
    return {"violations": unsound(results), "sales": results}


def draw_sell_out(results, pyplot):
    figure, panels = pyplot.subplots(1, 2, figsize=(12, 4), layout="constrained")
    for axes, (name, report) in zip(panels, results["sales"].items()):
        axes.plot([row["confirmed"] for row in report["timeline"]])
        axes.axvspan(*report["down_s"], color="grey", alpha=0.15, label="its first leader is down")
        axes.axvline(20, color="C1", linestyle=":", label="restock")
        title = f"{name}: {report['hot_units_sold']:,} of {report['hot_units_stocked']:,} units sold"
        axes.set(title=title, xlabel="seconds", ylabel="orders confirmed a second", ylim=(0, None))
        axes.legend(frameon=False)
    return figure


def built(commit):
    folder = TARGET / "commits" / commit
    if not folder.exists():
        folder.mkdir(parents=True)
        subprocess.run(f"git archive {commit} | tar -x -C '{folder}'", shell=True, cwd=ROOT, check=True)
    subprocess.run("cargo build --release --quiet -p becalm --target-dir target".split(), cwd=folder, check=True)
    return {"becalm": folder / "target" / "release" / "becalm", "program": folder / "examples" / "quillmart"}


def designs(args):
    builds = {"owner": built(f"{ESCROW}~"), "escrow": built(ESCROW)}
    runs, rate = {name: [] for name in builds}, args.rate or 2500 * args.cores
    for name in [*builds] * 3:
        with opened(args, *layout(args), provider=["--instant"], **builds[name]) as shop:
            shop.fill(1, 1)
            for each in (rate, rate * 3 // 2):
                runs[name].append(shop.trial(each, args.warm_up, args.seconds, "--traffic", "hot"))
                runs[name][-1]["draws_so_far"] = shop.total("checkout", "draws")
    return {"violations": sum(map(violations, runs.values())), "escrow_commit": ESCROW, "runs": runs}


def draw_designs(results, pyplot):
    figures = {
        "checkout p99, ms": lambda trial: trial["by_kind"]["checkout"]["p99_ms"],
        "checkout median, ms": lambda trial: trial["by_kind"]["checkout"]["p50_ms"],
        "CPU for a checkout, µs": lambda trial: sum(trial["cpu_us_by_role"].values()),
        "the item's leader, in cores": lambda trial: trial["busiest_node"]["stock"],
    }
    figure, panels = pyplot.subplots(1, len(figures), figsize=(13, 3.5), layout="constrained")
    for axes, (title, value) in zip(panels, figures.items()):
        for marker, (name, trials) in zip("ox", results["runs"].items()):
            axes.plot([f"{each['offered_per_s']:,.0f}/s" for each in trials], [*map(value, trials)], marker, label=name)
        axes.margins(x=0.5)
        axes.set(title=title, ylim=(0, None))
    panels[0].legend(frameon=False)
    return figure


if __name__ == "__main__":
    parser = arguments(__doc__, None)
    parts = {"flash": (flash, draw_flash), "rate": (rate, draw_rate)}
    parts |= {"sell-out": (sell_out, draw_sell_out), "designs": (designs, draw_designs)}
    parser.add_argument("part", choices=parts)
    # Escrow shares save a checkout 10 to 15 ms, and up to a tenth of the CPU. They were removed, because they cost
    # nearly 400 lines of protocol and exact reads of a counter, so this builds an old commit. Turn it on to compare the
    # designs if one item's leader ever saturates. See journal/hot-counter.md.
    parser.add_argument("--escrow", action="store_true", help="sell out with escrow shares")
    parser.add_argument("--rate", type=int, help="the first rate to try")
    parser.add_argument("--shards", type=int, default=3, help="of carts, and of checkouts (default: 3)")
    parser.add_argument("--cart-shards", type=int, help="if carts are to have another number")
    parser.add_argument("--precision", type=float, default=0.08)
    parser.add_argument("--warm-up", type=int, default=3, metavar="SECONDS")
    parser.add_argument("--seconds", type=int, default=12)
    args = parser.parse_args()
    args.name = args.name or f"hot-{args.part}" + "-escrow" * args.escrow
    main(args, *parts[args.part])
