"""The rows of scorecard.py. Each plays a fault on a fresh cell, and says what it measured and which limits were missed."""

import dataclasses
import math
from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager
from dataclasses import dataclass

import gray_faults as faults
import splitting
from cell import Cell, Harm, Report, Setup, filled

KINDS = ("view", "add", "stock_read", "checkout")
# The workload's limits for a p99, of quick requests and of checkouts, and those for a slow network.
LIMITS, SLOW_LIMITS = (20.0, 100.0), (100.0, 400.0)
# The stored carts that one request visits, with some to spare.
CARTS_A_REQUEST = 0.05
# The seconds of traffic before a fault.
LEAD = 5
# What a stored cart takes on a replica's disk, and the memory of a node that is to be cold.
CART_BYTES, COLD_MIB = 213, 64


@dataclass
class Stage:
    setup: Setup
    # C, the highest rate that passes.
    peak: float
    seconds: int
    # The stored carts of row 10.
    carts: int = 10_000_000

    def cell(self, share: float, seconds: float = 0, **changes: object) -> AbstractContextManager[Cell]:
        """One with enough carts for a healthy run and a harmed one, at this share of the peak."""
        carts = share * self.peak * CARTS_A_REQUEST * (seconds or self.seconds + self.healthy_seconds + 4 * LEAD)
        return filled(dataclasses.replace(self.setup, **changes), max(carts, 50_000))  # type: ignore[arg-type]

    @property
    def healthy_seconds(self) -> int:
        return max(5, self.seconds // 3)

    def healthy(self, cell: Cell, share: float, *options: str) -> Report:
        return cell.run(share * self.peak, LEAD, self.healthy_seconds, *options)


@dataclass
class Result:
    figures: str
    misses: list[str]
    reports: list[Report]


def finite(milliseconds: float | None) -> float:
    return math.inf if milliseconds is None else milliseconds


def p99s(report: Report) -> list[float]:
    return [finite(report["by_kind"][kind]["p99_ms"]) for kind in KINDS]


def shown(report: Report) -> str:
    return "/".join(f"{p99:.0f}" for p99 in p99s(report))


def failures(report: Report, since: int = 0) -> list[str]:
    """Attempts that got 503 or no answer."""
    rows = {at: row for at, row in enumerate(report["timeline"]) if at >= since and row["refused"] + row["unknown"]}
    refused, unknown = (sum(row[name] for row in rows.values()) for name in ("refused", "unknown"))
    return [f"{refused} refused and {unknown} unknown in s {min(rows)}-{max(rows)}"] if rows else []


def over(report: Report, limits: Iterable[float], name: str) -> list[str]:
    kinds = [kind for kind, p99, limit in zip(KINDS, p99s(report), limits, strict=True) if p99 > limit]
    return [f"{','.join(kinds)} over {name}"] if kinds else []


def over_limits(report: Report, limits: tuple[float, float]) -> list[str]:
    return over(report, [limits[0]] * 3 + [limits[1]], f"{limits[0]:.0f}/{limits[1]:.0f} ms")


def slow_seconds(report: Report, seconds: Iterable[int], limits: tuple[float, float]) -> list[str]:
    p99s_at = {at: [finite(report["timeline"][at][name]) for name in ("p99_ms", "checkout_p99_ms")] for at in seconds}
    slow = {at: both for at, both in p99s_at.items() if both[0] > limits[0] or both[1] > limits[1]}
    worst = "/".join(f"{max(column):.0f}" for column in zip(*slow.values(), strict=True))
    span = f"{len(slow)} of s {min(slow, default=0)}-{max(slow, default=0)}"
    return [f"{span} up to {worst}, over {limits[0]:.0f}/{limits[1]:.0f} ms"] if slow else []


def one_slow_machine(
    stage: Stage, fault: Callable[[Cell, str], AbstractContextManager[object]], **changes: object
) -> Result:
    with stage.cell(0.5, 0, **changes) as cell:
        healthy = stage.healthy(cell, 0.5)
        report = cell.run(
            0.5 * stage.peak, LEAD + 3, stage.seconds, harm=Harm(fault(cell, next(iter(cell.hosts))), LEAD)
        )
    misses = failures(report) + over(report, [1.5 * p99 for p99 in p99s(healthy)], "1.5 H")
    return Result(f"{shown(report)} (H {shown(healthy)})", misses, [healthy, report])


def two_stutter(stage: Stage) -> Result:
    with stage.cell(0.35) as cell:
        first, second, _ = cell.hosts
        harm = Harm(faults.both(faults.stutter(cell, first), faults.stutter(cell, second)), LEAD)
        report = cell.run(0.35 * stage.peak, LEAD, stage.seconds, harm=harm)
    return Result(shown(report), failures(report) + over_limits(report, SLOW_LIMITS), [report])


def six_machines(stage: Stage) -> Result:
    """They have the cores of the three between them."""
    halves = [half for cores in stage.setup.machines for half in (cores[: len(cores) // 2], cores[len(cores) // 2 :])]
    with stage.cell(0.5, 2 * stage.seconds + 4 * LEAD, machines=halves) as cell:
        # A new cluster's groups first go to the replicas that they prefer.
        cell.run(0.5 * stage.peak, 0, LEAD)
        before = cell.logged("no longer leads")
        healthy = cell.run(0.5 * stage.peak, LEAD, stage.seconds, "--traffic=flash")
        handovers = cell.logged("no longer leads") - before
        harm = Harm(faults.stutter_in_turn(cell, stage.seconds / 2), LEAD)
        report = cell.run(0.5 * stage.peak, LEAD, stage.seconds, "--traffic=flash", harm=harm)
    misses = over(report, [2 * p99 for p99 in p99s(healthy)], "2 H")
    misses += [f"{handovers} handovers with no stutter"] if handovers > math.ceil(stage.seconds / 60) else []
    return Result(f"{shown(report)} (H {shown(healthy)})", misses, [healthy, report])


def zone_cut(stage: Stage) -> Result:
    lasts = stage.seconds // 2
    with stage.cell(0.6) as cell:
        healthy = stage.healthy(cell, 0.6, "--traffic=flash")
        harm = Harm(faults.cut(next(iter(cell.hosts))), LEAD, lasts)
        report = cell.run(0.6 * stage.peak, LEAD - 1, stage.seconds + 1, "--traffic=flash", harm=harm)
    longest = {kind: finite(report["by_kind"][kind]["max_ms"]) for kind in KINDS}
    misses = [f"{kind} {took:.0f} ms" for kind, took in longest.items() if took > (500 if kind in KINDS[:2] else 2000)]
    settled = [*range(LEAD + 2, LEAD + lasts), *range(LEAD + lasts + 2, LEAD + stage.seconds)]
    misses += slow_seconds(report, settled, (2 * finite(healthy["p99_ms"]), 2 * p99s(healthy)[-1]))
    figures = f"longest {'/'.join(f'{took:.0f}' for took in longest.values())} (H {shown(healthy)})"
    return Result(figures, misses, [healthy, report])


def zone_cut_and_stutter(stage: Stage) -> Result:
    lasts = stage.seconds // 2
    with stage.cell(0.4) as cell:
        lost, survivor, _ = cell.hosts
        harm = Harm(faults.both(faults.cut(lost), faults.stutter(cell, survivor, 0.3)), LEAD, lasts)
        report = cell.run(0.4 * stage.peak, LEAD + 2, stage.seconds, "--traffic=flash", harm=harm)
    return Result(shown(report), failures(report, LEAD + 2) + over_limits(report, SLOW_LIMITS), [report])


def cold_start(stage: Stage) -> Result:
    """The generator does not tell new carts from stored ones, so no attempt at all may fail."""
    shards = max(1, len(stage.setup.machines[0]) // 4)
    setup = dataclasses.replace(stage.setup, options=[*stage.setup.options, f"--memory={COLD_MIB}MiB"])
    with filled(setup, shards * 10 * (COLD_MIB << 20) / CART_BYTES) as cell:
        cell.start_cold()
        report = cell.run(0.8 * stage.peak, 5, stage.seconds)
    return Result(shown(report), failures(report) + report["misses"], [report])


def surge(stage: Stage) -> Result:
    calm, lasts = 0.5, stage.seconds // 3
    with stage.cell(calm, stage.seconds + LEAD + lasts * 3 / calm) as cell:
        before = cell.counters()
        options = "--impatient", f"--surge={LEAD}:{lasts}:{3 / calm}"
        report = cell.run(calm * stage.peak, LEAD, stage.seconds, *options)
        after = cell.counters()
    least = min(second["good"] for second in report["timeline"][LEAD + 1 : LEAD + lasts]) / stage.peak
    abandoned = (after["hang_ups"] - before["hang_ups"]) / (after["requests"] - before["requests"])
    misses = ["under 0.9 C"] * (least < 0.9) + ["over 5% abandoned"] * (abandoned >= 0.05)
    misses += slow_seconds(report, range(LEAD + lasts + 3, LEAD + stage.seconds), LIMITS)
    return Result(f"least {least:.2f} C, {abandoned:.1%} abandoned", misses, [report])


def all_stopped(stage: Stage) -> Result:
    with stage.cell(0.9) as cell:
        harm = Harm(faults.stopped(cell), LEAD, 5, gateways_stay_up=False)
        report = cell.run(0.9 * stage.peak, LEAD + 5 + 10, stage.seconds, harm=harm)
    return Result(shown(report), report["misses"], [report])


def splits_and_merges(stage: Stage) -> Result:
    with filled(stage.setup, stage.carts) as cell:
        report, figures, misses = splitting.play(cell, 0.6 * stage.peak, splitting.seconds_for(stage.carts))
    return Result(f"{shown(report)}; {figures}", failures(report) + misses, [report])


ROWS: dict[str, Callable[[Stage], Result]] = {
    "1": lambda stage: one_slow_machine(stage, faults.stutter),
    "2-loops": lambda stage: one_slow_machine(stage, faults.busy_loops),
    "2-syncs": lambda stage: one_slow_machine(stage, faults.slow_syncs, has_troubled_disks=True),
    "2-links": lambda stage: one_slow_machine(stage, faults.slow_links),
    "3": two_stutter,
    "4": six_machines,
    "5": zone_cut,
    "6": zone_cut_and_stutter,
    "7": cold_start,
    "8": surge,
    "9": all_stopped,
    "10": splits_and_merges,
}
ROWS |= {f"{row}-haproxy": ROWS[row] for row in ("1", "5", "8")}
NEED_ROOT = {"2-links", "5", "5-haproxy", "6"}
