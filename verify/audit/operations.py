"""Faults that an operator has a hand in. Each is dealt only when named, and shows that it took effect."""

import contextlib
import json
import re
import shutil
import subprocess
import time
from datetime import datetime
from math import inf
from pathlib import Path
from urllib.request import ProxyHandler, build_opener

from clocks import Clock, compile_preload
from cluster import ROLES
from faults import Faults
from programs import MARGIN, RETRY_FOR
from provider import KEY, NEW_KEY

DAY = 86400
WRONG_CLOCKS = {
    "a day ahead": {"wall": DAY},
    "a day behind": {"wall": -DAY},
    "a day ahead, the monotonic clock too": {"wall": DAY, "leap": DAY},
    "at half speed": {"rate": 0.5},
    "at a twentieth of its speed": {"rate": 0.05},
    "stopped": {"rate": 0},
    "ten times too fast": {"rate": 10},
}


class Operations(Faults):
    def __init__(self, cluster, seed, provider):
        super().__init__(cluster, seed)
        self.provider = provider

    def expect(self, holds, what):
        (self.cluster.notes if holds else self.cluster.troubles).append(what if holds else f"not so: {what}")
        return holds

    def soon(self, test, what, seconds=20):
        deadline = time.monotonic() + seconds
        while not (holds := test()) and time.monotonic() < deadline:
            time.sleep(0.2)
        return self.expect(holds, what)

    def raised(self, metric, names):
        """Those of these nodes on which the metric is not 0."""
        def value(name):
            with contextlib.suppress(OSError):
                return self.cluster.nodes[name].metric(f"{metric} ")

        return [name for name in names if value(name)]

    def restart(self, why, names, meanwhile, **marks):
        c = self.cluster
        with c.change(f"{why}: some killed", 1.2, **marks):
            c.kill(names)
            for name in names:
                meanwhile(c.nodes[name])
        with c.change(f"{why}: restarted", 1.5, **marks):
            c.revive(names)

    def roll(self, why, meanwhile=lambda node: None, loses_version=False, **marks):
        """A column and a gateway at a time. Workflows awaiting their version keep `status` from succeeding, so `loses_version` waits for less."""
        c = self.cluster
        for n, column in enumerate(self.columns()):
            self.restart(why, column + c.gateways[n::3] + c.hubs[n::3], meanwhile, only_a_delay=True, **marks)
            if loses_version:
                self.soon(lambda: len(self.raised("becalm_ready", c.nodes)) == len(c.nodes), "every node is ready again")
                self.expect(c.is_safe_to_stop("--despite-versions", wait=20), "`status --ready --despite-versions` does not wait for a missing version")
            else:
                c.wait_until_healthy()

    def new_settings(self):
        """Another secret for the provider, and then another address. What one address knows of a key, the other does not.

        Both take either secret. The steps are the manual's, so the account is given a name before its key is rotated."""
        c, file = self.cluster, self.cluster.folder / "cluster.toml"
        c.wanted += ["calls at the new address", "calls with the new secret", "calls that kept their address"]
        secret, (old, new) = c.folder / "secrets/payments_key", self.provider.urls
        secret.write_text(f"account=audit address={old} key={KEY}")
        self.roll("a named account")
        self.provider.withhold(0.05, inf)
        time.sleep(3)
        secret.write_text(f"account=audit address={old} address={new} key={NEW_KEY} replaces={KEY}")
        self.roll("a new secret")
        with c.change("the new secret everywhere", 25, only_a_delay=True):
            self.provider.release()
        self.provider.withhold(0.05, inf)
        time.sleep(3)
        text = re.sub(r"(?m)^payments_url = .*", f'payments_url = "{self.provider.urls[1]}"', file.read_text())
        file.write_text(re.sub(r"(?m)^(batch_ms = .*\n)?memory = .*", 'batch_ms = 2\nmemory = "256MiB"', text))
        self.roll("new settings")
        with c.change("new settings everywhere", 4, only_a_delay=True):
            self.provider.release()

    def edition(self, number):
        def install(node):
            node.argv[0] = str(self.cluster.editions[number] / Path(node.argv[0]).name)

        return install

    def serve(self, edition):
        """Names this edition's version in the cluster file, or with `None`, no version."""
        file = self.cluster.folder / "cluster.toml"
        line = f'serve = "{self.cluster.versions[edition]}"\n' if edition else ""
        file.write_text(line + re.sub(r"(?m)^serve = .*\n", "", file.read_text()))

    def restart_gateways(self, why):
        c = self.cluster
        if c.fronts:
            return self.roll(why)
        for name in c.gateways:
            self.restart(why, [name], lambda node: None, only_a_delay=True)
            c.wait_until_healthy()

    def new_program(self):
        """The second edition keeps the first, and the first knows nothing of the second."""
        self.upgrade_in_two_passes()
        self.go_back()
        self.lose_a_version()

    def upgrade_in_two_passes(self):
        c = self.cluster
        c.wanted += ["payments begun while only the first edition was served", "payments finished by an earlier edition",
                     "payments of the second edition"]
        self.provider.withhold(0.05, inf)
        time.sleep(3)
        self.serve(1)
        self.roll("new binaries, the first edition served", self.edition(2), serves_first=True)
        self.serve(2)
        self.restart_gateways("the second edition served")
        with c.change("the second edition everywhere", 5, only_a_delay=True):
            self.provider.release()
        self.expect(not self.raised("becalm_workflows_awaiting_version", c.of("checkout")),
                    "nothing is awaiting its version with its version kept")

    def go_back(self):
        """The new binaries stay, and finish what the second edition has begun."""
        c = self.cluster
        c.wanted.append("payments finished by a later edition")
        self.provider.withhold(0.05, inf)
        time.sleep(3)
        self.serve(1)
        self.restart_gateways("going back")
        with c.change("the first edition served again", 5, only_a_delay=True, serves_first=True):
            self.provider.release()

    def lose_a_version(self):
        """Against the manual, the old binaries come back too late, and the new ones then go out in one pass."""
        c, checkouts = self.cluster, self.cluster.of("checkout")
        self.serve(None)
        self.restart_gateways("the newest edition served")
        self.provider.withhold(0.05, inf)
        time.sleep(3)
        self.roll("an edit, the old version not kept", self.edition(1), loses_version=True)
        self.provider.release()
        self.soon(lambda: self.raised("becalm_workflows_awaiting_version", checkouts), "the metric counts workflows awaiting their version")
        with c.change("workflows are awaiting their version", 6, well=False, only_a_delay=True):
            awaiting_version = [w for w in c.workflows() if w["waits_for"] == "program"]
        self.expect(awaiting_version, f"{len(awaiting_version)} workflows are listed as awaiting their version")
        self.expect("workflows_awaiting_version" in c.status()["problems"], "status says that some are awaiting their version")
        called = [w for w in awaiting_version if not w["may_be_cancelled"]][:5]
        self.expect(called and not any(c.command("cancel", w["node"], w["workflow"], "--partition", w["partition"]) or c.end(w) for w in called),
                    "a workflow awaiting its version that has made its call cannot be cancelled")
        self.roll("their version is back", self.edition(2), loses_version=True)
        self.half_upgraded()
        self.soon(lambda: not self.raised("becalm_workflows_awaiting_version", checkouts), "none is awaiting its version once its version is back")
        with c.change("the second edition everywhere", 5):
            pass
        c.wait_until_healthy()

    def half_upgraded(self):
        """The lead passes to and fro between the editions, as when nodes fail in the middle of a rolling restart."""
        column = self.columns()[0]
        self.restart("one column on the first edition", column, self.edition(1))
        self.expect(self.cluster.is_safe_to_stop("--despite-versions", wait=20) and not self.cluster.is_safe_to_stop(),
                    "`status --ready` fails while a replica lacks the served version")
        self.provider.withhold(0.05, 6)
        for to_lead in True, False, True, False:
            self.expect(self.elect(column, to_lead), f"the {'first' if to_lead else 'second'} edition took the lead")
            if to_lead:
                self.soon(lambda: "lacks_version" in self.cluster.status()["problems"], "status says that a leader lacks a version", 5)
            time.sleep(3)
        self.provider.release()
        self.restart("that column on the second edition", column, self.edition(2))

    def status_tells(self):
        """One node alone fails in each way, and then all is well for long enough that `status` must say so."""
        c = self.cluster
        c.wanted += ["status due to be healthy", "status due to be unhealthy"]
        for role in filter(c.of, [*ROLES, "gateway"]):
            name = self.rng.choice(c.of(role))
            for how, harm, seconds in (("killed", c.kill, 3), ("paused", c.pause, 6),
                                       ("cut off", lambda side: c.cut((side, self.others(side))), 8)):
                with c.change(f"one {role} node {how}", seconds):
                    harm([name])
                if how == "killed":
                    self.expect(not c.is_safe_to_stop(), f"`status --ready` fails while a {role} node is down")
                self.heal(0)
            time.sleep(8)

    def shards_cut_off_whole(self):
        """Every replica of a shard is well and hears its peers, but no other node can reach them."""
        c = self.cluster
        for role in ROLES:
            shard = c.shards[role][0]
            with c.change(f"a shard of {role} cut off whole", 4):
                c.cut((shard, self.others(shard)))
            self.expect(not c.healthy(), f"`status` fails while a shard of {role} serves nobody")
            self.heal(8)

    def ready_with_a_cut_link(self):
        """One node cannot reach one replica of another shard. It would have no majority if another of those were stopped."""
        c = self.cluster
        if c.hubs:
            raise SystemExit("ready_with_a_cut_link needs a run without hubs, which carry packets around such a link")
        for callers, role in (c.gateways or c.of("stock"), "cart"), (c.of("checkout"), "stock"):
            pair = [self.rng.choice(callers)], [self.rng.choice(c.of(role))]
            with c.change("one link between shards cut", 3):
                c.cut(pair)
            self.expect(not c.is_safe_to_stop(), f"`status --ready` fails while {pair} are cut apart")
            self.heal(0)
            self.expect(c.is_safe_to_stop(wait=20), "`status --ready` passes once they are not")

    def damage_told(self):
        """A column finds every file damaged, and catches up. `status` must then pass, and name those nodes."""
        c, bad = self.cluster, self.bad_disks
        with c.change("a column's files all damaged"):
            c.kill(bad)
            for name in bad:
                for path in filter(Path.is_file, Path(c.nodes[name].data).rglob("*")):
                    path.write_bytes(self.noise.randbytes(path.stat().st_size))
            c.unsure.update(bad)
            c.revive(bad)
        self.soon(lambda: self.raised("becalm_ready", bad) == bad, "the damaged nodes catch up", 60)
        self.expect(self.raised("becalm_disk_damaged", bad) == bad, "becalm_disk_damaged is raised")
        c.wait_until_healthy()
        with c.change("damaged data set aside", 6, well=True):
            said = subprocess.run([c.becalm, "status", c.folder], capture_output=True, text=True).stdout
        told = " ".join(part for part in said.split("\n\n") if "damaged" in part.lower())
        self.expect({name for name in c.nodes if name in told} == set(bad), "status names just the damaged nodes")
        with c.change("damaged data deleted"):
            for name in bad:
                shutil.rmtree(Path(c.nodes[name].data, "damaged"), ignore_errors=True)
        self.soon(lambda: not self.raised("becalm_disk_damaged", bad), "becalm_disk_damaged falls once that is deleted")

    def stuck_payments(self):
        """Some payments get no answer for 80 s, and their leader dies meanwhile. The provider then settles them."""
        c = self.cluster
        c.wanted.append("payments that settled after over a minute")
        with c.change("payments withheld, for less than a minute", 50, well=True, only_a_delay=True):
            before = self.provider.keys_withheld.value
            self.provider.withhold(0.03, inf)
            self.soon(lambda: self.provider.keys_withheld.value > before, "a payment is withheld, from which the minute counts")
        with c.change("payments withheld for about a minute", 16, only_a_delay=True):
            pass
        with c.change("payments stuck", 6, well=False, only_a_delay=True):
            stuck = c.status()["stuck_calls"]
        self.expect(stuck and self.raised("becalm_stuck_calls", c.of("checkout")), f"{len(stuck)} stuck calls are listed")
        self.expect(c.is_safe_to_stop(wait=5), "`status --ready` does not wait for stuck calls")
        victims = self.one_leader_each("checkout", prefer=[call["node"] for call in stuck])
        theirs = {call["idempotency_key"] for call in stuck if call["node"] in victims}
        self.restart("payments stuck", victims, lambda node: None, only_a_delay=True)
        self.soon(lambda: theirs & {call["idempotency_key"] for call in c.status()["stuck_calls"]},
                  "the next leader lists them too", 5)
        with c.change("payments released", only_a_delay=True):
            self.provider.release()
        c.wait_until_healthy()

    def leaders_by_shard(self, *roles):
        """For each shard of these roles, the leader of each of its groups that has one."""
        c = self.cluster
        return [list(filter(None, shard["leaders"])) for shard in c.status()["shards"] if shard["replicas"][0] in c.of(*roles)]

    def leaders(self, *roles):
        return sum(self.leaders_by_shard(*roles), [])

    def one_leader_each(self, *roles, prefer=()):
        """One from each shard, since all the leaders of its groups may be the whole shard."""
        return [max(leaders, key=prefer.count) for leaders in self.leaders_by_shard(*roles) if leaders]

    def pass_lead_around(self, names):
        """With several groups, these nodes can be made to lead neither all nor none, since each takes back its share.

        So they lose their groups to the others, and take them back. They then lead and follow in every shard at once."""
        c = self.cluster
        if c.groups < 3:
            raise SystemExit("this fault needs one group, or at least three, so that every replica leads some")

        def led(test):
            shards = self.leaders_by_shard("checkout", "stock")
            return all(len(leaders) == c.groups and test({name in names for name in leaders}) for leaders in shards)

        with c.change("leaders cut off, for an election", 2.5):
            c.cut((names, self.others(names)))
        lost = self.soon(lambda: led(lambda ours: ours == {False}), "the others took the lead of every group", 5)
        with c.change("an election is over", 1.5):
            c.cut()
        return lost and self.soon(lambda: led(lambda ours: ours == {False, True}), "the lead is shared again")

    def elect(self, names, to_lead):
        """Cuts off leaders until these nodes lead their shards, or until none of them does."""
        c, shards = self.cluster, self.cluster.shards["checkout"] + self.cluster.shards["stock"]
        if c.groups > 1:
            return self.pass_lead_around(names)
        for _ in range(8):
            leaders = self.leaders("checkout", "stock")
            if len(leaders) == len(shards):
                if not (unwanted := [name for name in leaders if (name in names) != to_lead]):
                    return True
                # A rival that has missed the latest writes cannot win.
                rivals = [name for shard in shards if to_lead and set(shard) & set(unwanted)
                          for name in shard if name not in names + unwanted]
                for who, side, seconds in ("rivals", rivals, 0.7), ("leaders", unwanted, 2.5):
                    if side:
                        with c.change(f"{who} cut off, for an election", seconds):
                            c.cut((side, self.others(side)))
                with c.change("an election is over"):
                    c.cut()
            time.sleep(1.5)
        return False

    def logged_time(self, name):
        """By how much the time on the node's latest start is ahead of the truth."""
        lines = Path(self.cluster.nodes[name].log).read_text().splitlines()
        stamp = next(line for line in reversed(lines) if " started " in line).split()[0]
        return datetime.fromisoformat(stamp).timestamp() - time.time()

    def wrong_clocks(self, to_lead):
        """Always the same column, since a clock that has lost time is wrong about every call then under way."""
        c, column, library = self.cluster, self.columns()[0], compile_preload(self.cluster.folder)
        clocks = [Clock(library, c.folder / f"{name}.clock") for name in column]
        for name, clock in zip(column, clocks):
            c.nodes[name].environment = clock.environment
        c.wanted += ["calls retried to the end of their time", "calls resolved by the operator"]
        self.restart("clocks that can be set", column, lambda node: None)
        self.provider.withhold(0.02, 8, 8, RETRY_FOR + MARGIN + 25)

        def set_clocks(name, seconds, **how):
            before = [clock.readings() for clock in clocks]
            with c.change(f"a column's clocks {name}", seconds):
                for clock in clocks:
                    clock.set(**how)
            return all(clock.readings() > count for clock, count in zip(clocks, before))

        who = "leaders'" if to_lead else "followers'"
        for name, how in self.rng.sample(list(WRONG_CLOCKS.items()), len(WRONG_CLOCKS)):
            self.expect(self.elect(column, to_lead) and set_clocks(name, 16, **how), f"the {who} clocks were {name}")
            if name == "stopped":
                self.expect(not set(column) & set(self.leaders("checkout", "stock")), "no stopped clock leads")
                self.expect(set(c.status()["problems"].get("clock_is_slow", ())) == set(column), "status names the stopped clocks")
            set_clocks("fixed", 3, wall=0)
        elected = self.elect(column, to_lead)
        read = [set_clocks("stepping", 1, wall=self.rng.uniform(-100, 100), leap=self.rng.choice([0, 7])) for _ in range(10)]
        self.expect(elected and all(read), f"the {who} clocks were stepped to and fro")
        for wall in -DAY, DAY:
            set_clocks("a day out", 1, wall=wall)
            self.restart("clocks a day out", column, lambda node: None)
            self.expect(all(abs(self.logged_time(name) - wall) < 600 for name in column), f"logs are out by {wall} s")
            self.expect(self.elect(column, to_lead) and set_clocks("a day out, since a restart", 12),
                        f"the {who} clocks were out by {wall} s across a restart")
        set_clocks("fixed", 0, wall=0)
        self.provider.withhold(0)
        self.settle_what_is_stuck()

    def look_up(self, key, body=""):
        with build_opener(ProxyHandler({})).open(f"{self.provider.urls[0]}/books/{key}?{body}", timeout=10) as page:
            return json.load(page)

    def resolve_if_expired(self, workflow):
        if (call := workflow["stuck_call"]) and call["expired"]:
            key = call["idempotency_key"]
            if not self.cluster.resolve(key, lambda: self.look_up(key, call.get("body", ""))):
                self.cluster.troubles.append(f"the call {key} could not be settled")

    def settle_what_is_stuck(self):
        """A minute on, only calls that are no longer retried are left. Each must be listed, and can be settled."""
        c = self.cluster
        time.sleep(66)
        since = {w["workflow"] for w in c.workflows()}
        for workflow in c.halt_expired(c.workflows()):
            self.resolve_if_expired(workflow)
        self.soon(lambda: not since & {w["workflow"] for w in c.workflows()}, "no workflow is abandoned", 45)
        c.wait_until_healthy()

    def wrong_leaders(self):
        self.wrong_clocks(to_lead=True)

    def wrong_followers(self):
        self.wrong_clocks(to_lead=False)

    def no_volumes(self):
        """One, two and three replicas of every shard start on empty folders, with their anchors; and then on their own.

        They must refuse the empty folders, which are then prepared, as by an operator who takes them for new disks."""
        c = self.cluster

        def unmount(node):
            Path(node.data).rename(node.data + ".volume")
            Path(node.data).mkdir(mode=0o700)

        def mount(node):
            shutil.rmtree(node.data)
            Path(node.data + ".volume").rename(node.data)

        for count in 1, 2, 3:
            names = sum([self.bad_disks, *self.good_disks()][:count], [])
            with c.change(f"{count} of 3 started without their volumes", 6):
                c.kill(names)
                for name in names:
                    unmount(c.nodes[name])
                c.revive(names)
                self.expect(all(c.nodes[name].exited() and not any(Path(c.nodes[name].data).iterdir()) for name in names),
                            f"{count} of 3 stop at once on bare mount points, and write nothing")
                for name in names:
                    c.nodes[name].prepare()
                c.revive(names)
                # One catches up. More must count for nothing, so every rule about a lost majority applies.
                (c.unsure if count == 1 else c.down).update(names)
            if count == 1:
                self.expect(c.wait_until_healthy(), "one replica without its volume catches up")
            else:
                self.expect(self.raised("becalm_data_missing", names) == names, f"{count} of 3 await their data")
                self.expect("data_missing" in c.status()["problems"], "status says it is missing")
            with c.change(f"{count} of 3 started with their volumes again"):
                c.kill(names)
                for name in names:
                    mount(c.nodes[name])
                c.unsure.update(names)
                c.revive(names)
            if not self.heal(4):
                return

    def silent_rollback(self):
        """Data and anchor go back to a snapshot, and nobody says so. The replica in reach is stale, but remembers more."""
        c, bad = self.cluster, self.bad_disks
        for stop, when in (c.kill, "a stopped"), (c.pause, "a running"):
            anchors = {}
            with c.change("a column held for a snapshot"):
                stop(bad)
                time.sleep(0.3)
                for node in map(c.nodes.get, bad):
                    shutil.copytree(node.data, node.data + ".old")
                    anchors[node] = Path(node.anchor).read_bytes()
            self.heal(0)
            c.wait_until_healthy()
            time.sleep(2)
            moved = []

            def restore(node):
                shutil.rmtree(node.data)
                shutil.move(node.data + ".old", node.data)
                moved.append(Path(node.anchor).read_bytes() != anchors[node])
                Path(node.anchor).write_bytes(anchors[node])

            self.amnesia(f"{when} machine's snapshot,", restore)
            self.expect(all(moved), f"the snapshot of {when} machine was out of date")
            self.expect(not self.raised("becalm_ready", bad), f"none counts that went back to the snapshot of {when} machine")
            if not self.heal(2.2):
                return

    def long_partitions(self):
        """Each lasts until items whose last checkout was answered during it have been quiet for 5 s, and are read."""
        c = self.cluster
        checkout, stock = c.of("checkout"), c.of("stock")
        c.wanted.append("exact counts within a partition")
        side = self.with_gateway(self.one_leader_each("checkout", "stock"))
        for name, pair, one_way in (("leaders and a gateway cut off", (side, self.others(side)), False),
                                    ("checkout and stock cut apart", (checkout, stock), False),
                                    ("stock is not heard by checkout", (stock, checkout), True),
                                    ("checkout is not heard by stock", (checkout, stock), True)):
            # So that many hold units when the cut comes, and learn what became of their payment only after it.
            self.provider.withhold(0.5, 2)
            time.sleep(2)
            self.provider.withhold(0)
            with c.change(name, 20):
                c.cut(pair, one_way=one_way)
            self.heal(4)

    def full_disks(self):
        """Each replica's data moves to a small tmpfs, which shrinks around it: on one column, on all, and then to nothing."""
        c, columns = self.cluster, self.columns()
        everyone = c.of(*ROLES)
        c.wanted += ["writes refused for want of room", "reads served for want of room"]

        def resize(names, free):
            for name in names:
                folder = c.nodes[name].data
                # A node may take more between the two steps, and a tmpfs cannot be smaller than what it holds.
                while subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(folder).used + free}", folder],
                                     capture_output=True).returncode and not c.nodes[name].exited():
                    free += 4096

        def move(node):
            Path(node.data).rename(node.data + ".moved")
            c.mount(node.data)
            shutil.copytree(node.data + ".moved", node.data, dirs_exist_ok=True)

        def move_back(node):
            shutil.rmtree(node.data + ".moved")
            shutil.copytree(node.data, node.data + ".moved")
            c.unmount(node.data)
            Path(node.data + ".moved").rename(node.data)

        def low():
            return self.raised("becalm_disk_low", everyone)

        for column in columns:
            self.restart("a move to small disks", column, move)
            c.wait_until_healthy()
        for name, names, free in (("one column's disks nearly full", columns[0], None),
                                  ("every disk nearly full", everyone, None),
                                  ("one column's disks full", columns[1], 0), ("every disk full", everyone, 0)):
            with c.change(f"{name}, not yet noticed"):
                c.unsure.update(names)
                for node in names:
                    # The margin is at most half of the disk, so less must be free than is used.
                    Path(c.nodes[node].data, "ballast").write_bytes(bytes(48 << 20))
                resize(names, 24 << 20 if free is None else free)
            self.soon(lambda: set(low()) == set(names), f"{name}: becalm_disk_low is raised on just those")
            with c.change(name, 8, well=False, data_is_whole=True):
                pass
            with c.change("room again"):
                resize(names, 1 << 30)
                for node in names:
                    Path(c.nodes[node].data, "ballast").unlink()
            self.soon(lambda: not low() and not self.raised("becalm_disk_failed", everyone), f"{name}: they resume")
            if not self.heal(4):
                return
        for column in columns:  # Other faults rename and delete data folders, which a mount point does not allow.
            self.restart("a move back to large disks", column, move_back)
            c.wait_until_healthy()

    ALL = [*Faults.ALL, new_settings, new_program, stuck_payments, wrong_leaders, wrong_followers, no_volumes,
           silent_rollback, long_partitions, full_disks, status_tells, ready_with_a_cut_link, shards_cut_off_whole, damage_told]
