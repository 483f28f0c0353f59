"""`becalm cluster` takes `Zone-A` for another zone than `zone-a`, and a title row for a machine, and says nothing.

1. Four machines are in three zones. One of the two in zone-a has it written as `Zone-A`.
2. Another list begins with the row `Address<TAB>Zone`, as a spreadsheet saves it.
   (With --control, the case agrees, and there is no title row.)

Expected: the layout of the clean file, or a message that names the cause.
The promise (crates/tools/operate/src/place.rs): "Each replica goes to a zone that its shard lacks, if there is one".
"""

import subprocess

from _user import BECALM, CONTROL, NET, WORK, conclude, write


def layout(folder, machines):
    write(f"{folder}/machines", machines)
    write(f"{folder}/seats.calm", open("examples/seats/seats.calm").read())
    r = subprocess.run(
        [BECALM, *"cluster seats.calm --machines machines --set-env admin_token=TOKEN".split()],
        cwd=f"{WORK}/{folder}",
        capture_output=True,
        text=True,
    )
    print(r.stdout, r.stderr)
    return r, [line.split("\t") for line in r.stdout.splitlines()[1:] if line.count("\t") >= 4]


def run():
    wrong = []
    r, rows = layout(
        "case", f"{NET}.1 zone-a\n{NET}.2 {'zone-a' if CONTROL else 'Zone-A'}\n{NET}.3 zone-b\n{NET}.4 zone-c\n"
    )
    if "Zone-A" not in r.stderr:
        zones = [row[4].lower() for row in rows if row[1] == "section"]
        assert len(zones) == 3, r.stderr
        if len(set(zones)) < 3:
            wrong.append("two of a shard's three replicas are put in zone-a, and none in zone-c")
    r, rows = layout(
        "title", ("" if CONTROL else "Address\tZone\r\n") + "".join(f"{NET}.{n}\tzone-{n}\r\n" for n in "123")
    )
    assert rows or not CONTROL and "line 1" in r.stderr, r.stderr
    if any(row[3] == "Address" for row in rows):
        wrong.append("a replica is put on the machine `Address`")
    return "; ".join(wrong)


conclude(run, "each list was read as it was meant, or refused")
