"""Checks a record against a program's promises, and shows that the check can fail."""

import copy
from dataclasses import replace

from record import NOT_FINAL, REFUSED, Record


def findings_in(program, attempts, charges):
    record = Record(attempts, charges)
    for a in attempts:
        record.need(a.status in (*NOT_FINAL, *program.routes[a.op][1:]), f"{a.op} got {a.status}, which the program does not give", a)
    if not record.findings:
        program.check(record)
    return record.findings


def lying_records(program, attempts):
    """Each changes one field of a last answer, or claims that some acknowledged writes were refused."""
    for op, field in program.lies.items():
        n = max(n for n, a in enumerate(attempts) if a.op == op and a.succeeded and a.reply[field])
        lie = copy.deepcopy(attempts[n])
        value = lie.reply[field]
        lie.reply[field] = value + 1 if isinstance(value, int) else value[1:]
        yield f"{op}.{field}", [*attempts[:n], lie, *attempts[n + 1:]]
    op = program.writes[0]
    refused = [a.args for a in attempts if a.op == op and a.succeeded][:20]
    yield f"refused {op}", [replace(a, status=REFUSED) if a.op == op and a.args in refused else a for a in attempts]


def missed_lies(program, attempts, charges):
    return [name for name, lying in lying_records(program, attempts) if not findings_in(program, lying, charges)]
