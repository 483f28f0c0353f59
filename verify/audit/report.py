"""Checks a run's records, one process for each, and says what was found."""

import functools
import gc
import itertools
import json
import os
import signal
from collections import Counter, defaultdict
from collections.abc import Iterator
from multiprocessing import Pool
from pathlib import Path
from typing import Any

import answers
import conduct
import crowds
import timing
import unnoticed
from seeded_violations import VIOLATIONS
from history import APART, Finding, History, read_lines


def load(folder, name):
    """One load process's record, with its part of the ledger. The first also answers for calls that are nobody's, and `status`."""
    names = {path.stem for path in folder.glob("w*.jsonl")}

    def owner(call):
        prefix = call["form"].get("description", "").split("-")[0]
        return prefix if prefix in (*names, APART) else "w0"

    ledger = [call for call in read_lines(folder / "ledger.jsonl") if owner(call) == name]
    timeline = json.loads((folder / "timeline.json").read_text())
    return read_lines(folder / f"{name}.jsonl"), ledger, timeline if name == "w0" else {**timeline, "polls": []}


def each_finding_in(history: History) -> Iterator[Finding]:
    for rules in answers, timing, conduct, unnoticed, crowds:
        yield from rules.check(history)


def findings_in(history):
    return list(each_finding_in(history))


def check_record(folder, name):
    history = History(*load(folder, name))
    sizes = Counter(f"status {a['status']}" for a in history.attempts)
    sizes.update(attempts=len(history.attempts), carts=len(history.carts))
    for cart in history.carts.values():
        sizes.update(c.reply.get("reason", c.reply.get("status")) for c in cart.checkouts.values() if c.finals)
        sizes["writes only ever refused"] += len({
            answers.fact_of(a) for a in cart.attempts if a["op"] in ("add", "remove")} - set(cart.possible))
    sizes["cart_sealed"] = sizes.pop(409, 0)
    effects = conduct.effects(history) + unnoticed.effects(history) + crowds.effects(history)
    return findings_in(history), sizes, [stall["t1"] - stall["t0"] for stall in history.stalls], effects


@functools.cache
def honest_record(folder: Path) -> tuple[History, tuple[Any, ...]]:
    record = load(folder, "w0")
    return History(*record), record


def is_found(folder: Path, number: int, honest_count: int) -> bool | None:
    """Whether this violation adds to its rule's findings, or `None` if it has no place. It spoils this process's record."""
    rule, plant = VIOLATIONS[number]
    history, (entries, ledger, timeline) = honest_record(folder)
    try:
        if not plant(history, ledger):
            return None
    except StopIteration:
        return None
    found = (finding for finding in each_finding_in(History(entries, ledger, timeline)) if finding.rule == rule)
    return any(itertools.islice(found, honest_count, None))


def show(title, findings):
    print(f"\n{title}: {len(findings)}")
    by_rule = defaultdict(list)
    for finding in findings:
        by_rule[finding.rule].append(finding)
    for rule, found in by_rule.items():
        print(f"  {rule}: {len(found)}")
        for finding in found[:3]:
            print(f"    {finding.key}: {finding.why[:300]}")


def check_seeded_violations(folder, honest):
    honest_record(folder)  # It is read once. Each violation is planted in a new process, which inherits a copy.
    tasks = [(folder, number, sum(finding.rule == rule for finding in honest)) for number, (rule, _) in enumerate(VIOLATIONS)]
    gc.disable()  # Each collection would copy all of that record's pages.
    with Pool(8, os.nice, [19], maxtasksperchild=1) as pool:
        verdicts = pool.starmap(is_found, tasks, chunksize=1)
    unplaced = [plant.__name__ for (_, plant), verdict in zip(VIOLATIONS, verdicts) if verdict is None]
    missed = [plant.__name__ for (_, plant), verdict in zip(VIOLATIONS, verdicts) if verdict is False]
    print(f"\nseeded violations: {len(VIOLATIONS) - len(unplaced) - len(missed)} of {len(VIOLATIONS)} found; "
          f"missed: {missed or 'none'}; no place in this record for: {unplaced or 'none'}")
    return missed


def report(folder, with_seeded_violations):
    """The exit status: 1 for anything wrong, else 2 for timed findings, else 0."""
    timeline = json.loads((folder / "timeline.json").read_text())
    # A pool ends its workers with SIGTERM. One that inherited a handler could miss it, and never end.
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    with Pool(8, os.nice, [19]) as pool:  # Other runs may be under way beside this one, and they are timed.
        results = pool.starmap(check_record, [(folder, path.stem) for path in sorted(folder.glob("w*.jsonl"))])
        findings = [finding for result in results for finding in result[0]]
        (folder / "findings.jsonl").write_text("".join(json.dumps(f._asdict()) + "\n" for f in findings))
        sizes, stalls = sum((r[1] for r in results), Counter()), [stall for r in results for stall in r[2]]
        print("\n" + ", ".join(f"{name}: {count}" for name, count in sorted(sizes.items(), key=str)))
        print(f"own scheduling delay: worst {max(stalls, default=0):.2f} s, {sum(s > 0.1 for s in stalls)} over 0.1 s; "
              f"slowest fsync beside the nodes: {timeline['slowest_fsync']:.2f} s")
        effects = sum((r[3] for r in results), Counter())
        print(", ".join(f"{name}: {count}" for name, count in sorted(effects.items())))
        timeline["troubles"] += [f"the record has no {name}" for name in timeline.get("wanted", ()) if not effects[name]]
        wrong = [finding for finding in findings if not finding.timed]
        show("wrong answers", wrong)
        show("timed findings", [finding for finding in findings if finding.timed])
        print(f"\ntrouble with nodes: {len(timeline['troubles'])}", *timeline["troubles"][:5], sep="\n  ", flush=True)
    missed = with_seeded_violations and check_seeded_violations(folder, results[0][0])
    return 1 if wrong or missed or timeline["troubles"] else 2 if findings else 0
