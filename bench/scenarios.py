"""The shop's worst moments: for each, the traffic, the harm that is done, and what must hold.

Rates are shares of the highest rate that the cluster passes. `judge` is given the generator's report and the notes that
`during` took, and returns the figures to show, with what was missed.
"""

import math
import os
import signal
import statistics
import time
from contextlib import nullcontext

import harm
from harm import here, of_role

USUAL_SHARE = 0.7
CALM_SECONDS = 4
TICK_SECONDS = 0.05  # of the generator's `checkout_ticks`


class Scenario:
    share, warm_up, seconds, options = USUAL_SHARE, 0, 0, []
    # Whether clients need every connection that they may have, and not just one generator's.
    crowded = False

    def rates(self):
        """The share of the passing rate that is offered in each second."""
        return [self.share] * (self.warm_up + self.seconds)

    def setting(self, _stage):
        return nullcontext()

    def before(self, _stage):
        """Runs between the fill and the traffic."""
        os.sync()

    def during(self, _stage, _clock):
        return {}


def number(milliseconds):
    return math.inf if milliseconds is None else milliseconds


def p99(report, *kinds):
    return max(number(report["by_kind"].get(kind, {"p99_ms": 0})["p99_ms"]) for kind in kinds)


def latencies(report):
    return {"p99_ms": p99(report, "view", "add", "removal", "stock_read"), "checkout_p99_ms": p99(report, "checkout")}


def total(report, *counts):
    return sum(row[count] for row in report["timeline"] for count in counts)


def missed(*checks):
    return [text for holds, text in checks if not holds]


class SlowProvider(Scenario):
    share, warm_up, seconds, options, crowded = 0.5, 30, 60, ["--traffic", "slow-provider"], True

    def during(self, stage, clock):
        resends = lambda: sum(node.metric("resends_total") for node in here(stage.nodes))
        before = resends()
        clock.sleep_until(self.warm_up + self.seconds + 20)  # the last checkout's attempts take 19 s
        return {"resends": [resends() - before]}

    def judge(self, report, notes, _passing):
        resends = round(sum(notes["resends"]) / total(report, "scheduled"), 2)
        misses = report["misses"] + missed((resends < 1, "a resend or more for each request"))
        return {**latencies(report), "resends_a_request": resends}, misses


class Surge(Scenario):
    LENGTH, RECOVERY = 20, 3
    warm_up, seconds, crowded = CALM_SECONDS + LENGTH + RECOVERY, 5, True
    options = ["--impatient", "--surge", f"{CALM_SECONDS}:{LENGTH}:{3 / USUAL_SHARE}"]

    def rates(self):
        return [self.share] * CALM_SECONDS + [3] * self.LENGTH + [self.share] * (self.RECOVERY + self.seconds)

    def judge(self, report, _notes, passing):
        surge = report["timeline"][CALM_SECONDS:][: self.LENGTH]
        least, late = min(row["good"] for row in surge) / passing, total(report, "late")
        figures = {"least_answered": f"{least:.0%}", "late_answers": late}
        figures |= {f"then_{name}": value for name, value in latencies(report).items()}
        misses = missed((least >= 0.8, "under 80% was answered"), (not late, "answers were later than the contract allows"))
        return figures, misses + [f"3 s after it, {miss}" for miss in report["misses"]]


class Flood(Surge):
    def setting(self, stage):
        gateways = [node for node in stage.nodes if node.http]
        return harm.restarted_under(gateways, ["prlimit", f"--nofile={stage.connections // 2}"])


class Step(Scenario):
    share, warm_up, seconds = 1, 1, 10

    def before(self, _stage):
        os.sync()
        time.sleep(5)

    def judge(self, report, _notes, _passing):
        first, second = (number(row["p99_ms"]) for row in report["timeline"][:2])
        return {**latencies(report), "first_second_p99_ms": first, "second_second_p99_ms": second}, report["misses"]


class StepAfterFill(Step):
    def before(self, _stage):
        pass


class StepAfterPowerCut(Step):
    def before(self, stage):
        with harm.killed(stage.nodes):
            time.sleep(1)
        harm.wait_until_ready(node for node in stage.nodes if node.http)


class LeaderFails(Scenario):
    """The leader of the checkouts, and then that of the stock."""

    ROLES, LENGTH, REST = ("checkout", "stock"), 5, 4
    warm_up, seconds = CALM_SECONDS - 1, 2 + len(ROLES) * (LENGTH + REST)
    options, crowded = ["--outside-fault", "a leader fails", "--gateways-stay-up"], True

    def __init__(self, fault, allowed_seconds=1.5):
        self.fault, self.allowed = fault, allowed_seconds

    def during(self, stage, clock):
        faults = []
        for turn, role in enumerate(self.ROLES):
            begin = CALM_SECONDS + turn * (self.LENGTH + self.REST)
            clock.sleep_until(begin - 0.5)
            victim = harm.leader(stage.nodes, role)
            clock.sleep_until(begin)
            with self.fault(victim, stage):
                faults += [{"role": role, "unix_s": time.time()} for _ in here([victim])]
                clock.sleep_until(begin + self.LENGTH)
        return {"faults": faults}

    def judge(self, report, notes, _passing):
        faults = sorted((fault["unix_s"] - report["started_unix_s"], fault["role"]) for fault in notes["faults"])
        figures = {"add_p99_ms": p99(report, "add"), "view_p99_ms": p99(report, "view")}
        misses = [miss for miss in report["misses"] if miss.startswith(("Add ", "View "))]
        misses += missed((tuple(role for _, role in faults) == self.ROLES, "the faults were not those planned"))
        for (begin, role), (end, _) in zip(faults, faults[1:] + [(math.inf, None)]):
            pause = self.pause(report, begin)
            # A checkout that is at the provider when the next fault comes is slowed by that one.
            later = [tick for tick in report["checkout_ticks"] if begin + self.allowed <= tick["from_s"] < end - 3]
            slow = sum(tick["slow"] for tick in later) / max(1, sum(tick["count"] for tick in later))
            worst = max(number(tick["p90_ms"]) for tick in report["checkout_ticks"] if begin - 1 < tick["from_s"] < end - 1)
            figures |= {f"{role}_resumed_ms": round(1000 * pause), f"{role}_worst_ms": worst, f"{role}_then_slow": f"{slow:.1%}"}
            misses += missed((pause <= self.allowed, f"{role}: checkouts took over {self.allowed} s to resume"))
            misses += missed((slow <= 0.01, f"{role}: then over 1% of checkouts were slow"))
        return figures, misses

    def pause(self, report, begin):
        """The seconds from a fault until nine new checkouts in ten are within their limit again."""
        ticks, limit = report["checkout_ticks"], report["checkout_limit_ms"]
        usual = statistics.median(number(tick["p90_ms"]) for tick in ticks if tick["from_s"] < 1)
        resumed = begin
        for tick in ticks:
            # A stall may begin late, and may stutter. One that begins afresh after the allowed time is another matter.
            belongs = begin - TICK_SECONDS < tick["from_s"] <= max(begin + self.allowed, resumed + 0.5)
            if belongs and number(tick["p90_ms"]) > limit:
                # A client that was refused comes back a second later, which says nothing of when it could have.
                delay = min(number(tick["p90_ms"]) - min(usual, limit), limit + 1000 * TICK_SECONDS)
                resumed = max(resumed, tick["from_s"] + delay / 1000)
        return resumed - begin


class LeadersDiskFails(LeaderFails):
    def __init__(self, trouble):
        super().__init__(lambda victim, stage: harm.troubled([victim], trouble, stage.scratch))

    def setting(self, stage):
        nodes = [node for node in stage.nodes if node.role in self.ROLES]
        return harm.restarted_under(nodes, harm.troubled_disk(stage.scratch))


def cut_off(victim, stage):
    return harm.cut([victim], [node for node in stage.nodes if node is not victim])


class CheckoutsStop(Scenario):
    LENGTH = 6
    warm_up, seconds = CALM_SECONDS - 1, 3 + 2 * LENGTH
    options, crowded = ["--outside-fault", "checkout is cut from stock, then paused", "--gateways-stay-up"], True

    def during(self, stage, clock):
        checkouts = of_role(stage.nodes, "checkout")
        clock.sleep_until(CALM_SECONDS)
        with harm.cut(checkouts, of_role(stage.nodes, "stock")):
            clock.sleep_until(CALM_SECONDS + self.LENGTH)
            with harm.paused(checkouts):
                clock.sleep_until(CALM_SECONDS + 2 * self.LENGTH)
        return {}

    def judge(self, report, _notes, _passing):
        failed = total(report, "adds_failed")
        return {"adds_failed": failed, "add_p99_ms": p99(report, "add")}, missed((not failed, "adds to other carts failed"))


class RollingRestart(Scenario):
    warm_up, seconds, options = 30, 60, ["--outside-fault", "a rolling restart", "--gateways-stay-up"]

    def during(self, stage, clock):
        """One node at a time, each when the cluster says that it is safe, spread over the measured time."""
        turn, restarts = 0.8 * self.seconds / len(stage.nodes), []
        for place, node in enumerate(stage.nodes):
            if not node.home:
                continue
            clock.sleep_until(self.warm_up + place * turn + 0.5)
            if place and not stage.nodes[place - 1].home:
                stage.wait_for_signatures("restarted", place)
            stage.wait_until_safe()
            harm.stop([node], signal.SIGTERM)
            harm.start([node])
            stage.sign("restarted")
            restarts.append(time.time())
        return {"restarts": restarts}

    def judge(self, report, notes, _passing):
        end = report["started_unix_s"] + report["warm_up_s"] + report["seconds"]
        failed = total(report, "refused", "unknown", "unsent")
        needless = sum(report["rejected"].get(reason, 0) for reason in ("unavailable", "contended"))
        misses = missed(
            (not failed, "attempts failed"),
            (needless <= report["by_kind"]["checkout"]["count"] / 1000, "over 0.1% of checkouts were unavailable or contended"),
            (max(notes["restarts"]) < end, "the restart outlasted the traffic"),
        )
        figures = {"restarted": len(notes["restarts"]), "attempts_failed": failed, **latencies(report)}
        return figures, misses + report["misses"]


SCENARIOS = {
    "slow-provider": SlowProvider(),
    "surge": Surge(),
    "flood": Flood(),
    "step": Step(),
    "step-after-fill": StepAfterFill(),
    "step-after-power-cut": StepAfterPowerCut(),
    "leader-killed": LeaderFails(lambda victim, _: harm.killed([victim]), allowed_seconds=0.3),
    "leader-paused": LeaderFails(lambda victim, _: harm.paused([victim])),
    "leader-cut-off": LeaderFails(cut_off),
    "leader-disk-full": LeadersDiskFails("full"),
    "leader-disk-slow": LeadersDiskFails("slow"),
    "checkouts-stop": CheckoutsStop(),
    "rolling-restart": RollingRestart(),
}
