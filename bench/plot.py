#!/usr/bin/env python3
"""Draws results from bench/results: latency against load, or the timeline of one run. Needs matplotlib."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot, ticker

OFF_THE_SCALE_MS = 10_000  # where a request with no final answer is drawn
PLAIN = ticker.StrMethodFormatter("{x:,.10g}")


def milliseconds(rows, key):
    return [OFF_THE_SCALE_MS if row[key] is None else row[key] or float("nan") for row in rows]


def worst_p99(trial):
    """Each kind has to be within the limit. Traffic that is all checkouts has none of them."""
    kinds = trial["by_kind"]
    quick = [kinds[kind] for kind in ("view", "add", "removal", "stock_read") if kind in kinds]
    return max(milliseconds(quick or kinds.values(), "p99_ms"))


def latency_axis(axes, limit):
    axes.axhline(limit, color="grey", linewidth=1, linestyle=":", label=f"limit for p99, {limit} ms")
    axes.set(yscale="log", ylabel="latency, ms")
    axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(PLAIN)
    axes.yaxis.set_minor_formatter(ticker.NullFormatter())
    axes.legend(frameon=False, loc="upper left", bbox_to_anchor=(1, 1))


def against_load(results, limit):
    figure, axes = pyplot.subplots(figsize=(8, 4.5))
    for result in results:
        trials = sorted(result.get("trials", [result]), key=lambda trial: trial["offered_per_s"])
        rates, p99 = [trial["offered_per_s"] for trial in trials], list(map(worst_p99, trials))
        name = result.get("system", "becalm")
        (line,) = axes.plot(rates, p99, label=f"{name}, worst p99")
        axes.plot(rates, milliseconds(trials, "p50_ms"), "--", color=line.get_color(), label=f"{name}, median")
        for rate, latency, trial in zip(rates, p99, trials):
            axes.plot(rate, latency, "o" if trial["passed"] else "x", color=line.get_color())
    title = f"Views, adds, removals and stock reads on {results[0]['cores']} cores (o passed, x missed)"
    axes.set(title=title, xlabel="requests a second")
    axes.set_xlim(left=0)
    axes.xaxis.set_major_formatter(PLAIN)
    latency_axis(axes, limit)
    return figure


def timeline(result, limit):
    figure, (rates, latencies) = pyplot.subplots(2, sharex=True, figsize=(9, 6))
    rows = result["timeline"][: int(result["warm_up_s"] + result["seconds"] + result.get("then_flash_s", 0))]
    for key, label in (("scheduled", "offered"), ("good", "answered"), ("refused", "503"), ("unknown", "504 or lost")):
        rates.plot([row[key] for row in rows], label=label)
    for key, label in (("p50_ms", "median"), ("p99_ms", "p99"), ("checkout_p99_ms", "checkouts, p99")):
        latencies.plot(milliseconds(rows, key), label=label)
    for fault in result["faults"]:
        if fault["from_s"] is not None:
            for axes in (rates, latencies):
                axes.axvspan(fault["from_s"], min(fault["to_s"], len(rows)), color="grey", alpha=0.15)
            rates.text(fault["from_s"], 0, fault["what"], rotation=90, fontsize=8, va="bottom")
    if result.get("then_flash_s"):
        sale = result["warm_up_s"] + result["seconds"]
        for axes in (rates, latencies):
            axes.axvline(sale, color="grey", linewidth=1)
        rates.text(sale, 0, " flash sale from here on", rotation=90, fontsize=8, va="bottom")
    rates.set(ylabel="requests a second")
    rates.yaxis.set_major_formatter(PLAIN)
    rates.legend(frameon=False, loc="upper left", bbox_to_anchor=(1, 1))
    latencies.set(xlabel="seconds")
    latency_axis(latencies, limit)
    return figure


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path)
    parser.add_argument("--out", required=True, type=Path, help="a .png or .svg")
    parser.add_argument("--timeline", action="store_true", help="draw the first result second by second")
    parser.add_argument("--limit", type=int, default=20, metavar="MS")
    args = parser.parse_args()
    results = [json.loads(path.read_text()) for path in args.results]
    figure = timeline(results[0], args.limit) if args.timeline else against_load(results, args.limit)
    figure.savefig(args.out, dpi=120, bbox_inches="tight")


if __name__ == "__main__":
    main()
