"""Checkouts at a rate that three leaders carry, with a short trouble at one replica."""

import os
import statistics

from _cell import CONTROL, Cell, Unknown

MIX, SECONDS, TROUBLE_AT, LASTS = ("--mix", "20:10:0:50:20:0"), 32, 8, 2


def play(trouble):
    """`trouble(cell, node, seconds)` harms one replica of the checkouts' shard for so long."""
    with Cell(cores=2) as cell:
        cell.fill(600_000)
        replicas = [node for node in cell.nodes if "checkout" in node["role"]]

        def p99(rows):
            return statistics.median(row["checkout_p99_ms"] or 99_999 for row in rows)

        rate, leaders = int(os.environ.get("RATE", 24_000)), []

        def script(at):
            at(TROUBLE_AT)
            if not CONTROL:
                trouble(cell, replicas[0], LASTS)
            for second in range(TROUBLE_AT + 4, SECONDS, 4):
                at(second)
                leaders.append(":".join(f"{cell.metrics(node)['groups_led']:.0f}" for node in replicas))

        report = cell.run(rate, SECONDS, *MIX, script=script, threads=3)
    if report["violations"]:
        return True, f"wrong answers: {report['violations_by_promise']}"
    early, late = report["timeline"][1 : TROUBLE_AT - 3], report["timeline"][TROUBLE_AT + LASTS + 8 : SECONDS - 2]

    def shown(rows):
        return f"{p99(rows):.0f} ms" if p99(rows) < 30_000 else "no answer"

    seen = (
        f"at {rate / 2:.0f} checkouts a second, their p99 was {shown(early)} at first, and {shown(late)} from 8 s after the trouble on, when "
        f"{sum(row['refused'] for row in late)} attempts were refused; the replicas led {' '.join(leaders)} groups"
    )
    if p99(early) > 400:
        raise Unknown(f"the load was not carried even at first: {seen}")
    if not CONTROL and p99(late) <= 1000 and any("2" in it for it in leaders):
        raise Unknown(f"one replica carried two groups, so raise RATE: {seen}")
    return p99(late) > max(1000, 5 * p99(early)), seen
