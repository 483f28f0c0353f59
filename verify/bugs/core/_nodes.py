"""Finds the fleet's own nodes, by the files that its agents keep."""

import re

from _fleet import need, until


def nodes(f, role):
    return {it.name: (m, int(it.read_text())) for m in sorted(f.machines) for it in f.dir(m).glob(f"pids/{role}-*")}


def leader(f, role):
    """The name, machine and process of the leader of a role that has one shard and one group."""

    def look():
        return re.search(rf"^  ({role}-\d+)", f.status()[1].partition("Leaders:")[2], re.M)

    name = need(until(look, 20), f"{role} has no leader")[1]
    return name, *nodes(f, role)[name]
