"""The faults, dealt from a shuffled deck.

A *column* is one replica of every shard. Five replicas also make three columns, of one, two and two replicas, so that
any two columns are still a majority."""

import contextlib
import itertools
import random
import shutil
import socket
import time
from pathlib import Path

from cluster import ROLES


def corrupt(rng, folder):
    files = sorted(path for path in Path(folder).rglob("*") if path.is_file() and path.stat().st_size > 64)
    files = [path for path in files if Path(folder, "damaged") not in path.parents]  # No node reads what it set aside.
    logs = [path for path in files if path.suffix == ".log"]
    path, how = rng.choice(rng.choice([files, logs or files])), rng.choice(["flip", "zero", "truncate", "delete"])
    content = bytearray(path.read_bytes())
    at = rng.randrange(max(1, len(content.rstrip(b"\0"))))
    if how == "flip":
        content[at] ^= 1 << rng.randrange(8)
    elif how == "zero":
        content[at:at + 4096] = bytes(len(content[at:at + 4096]))
    else:
        del content[at:]
    if how == "delete":
        path.unlink()
    else:
        path.write_bytes(content)
    return f"{how} at {at} in {path.relative_to(Path(folder).parent)}"


def empty(node):
    shutil.rmtree(node.data)
    node.prepare()


def wipe(node):
    Path(node.anchor).unlink(missing_ok=True)
    empty(node)


def halves(lists):
    return [sum(lists[0::2], []), sum(lists[1::2], [])]


def still_open(connection):
    connection.setblocking(False)
    try:
        while connection.recv(4096):
            pass
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


class Faults:
    def __init__(self, cluster, seed):
        self.cluster, self.rng = cluster, random.Random(f"{seed}/faults")
        self.noise = random.Random(f"{seed}/disks")  # Apart, since how often it is drawn on depends on the files.
        # Corruption can lie unseen, so only one column ever has it, and is the first to be replaced.
        self.bad_column = self.columns()[0]

    @property
    def bad_disks(self) -> list[str]:
        """One replica of every shard. A shard that a split or a merge has made gets one of its own."""
        kept = [name for name in self.bad_column if name in self.cluster.nodes]
        self.bad_column = kept + [self.rng.choice(shard) for shard in self.shards_of() if not set(shard) & set(kept)]
        return self.bad_column

    def shards_of(self, roles=None):
        return list(dict.fromkeys(shard for role in roles or self.cluster.shards for shard in self.cluster.shards[role]))

    def columns(self, roles=None):
        shards = [self.rng.sample(shard, len(shard)) for shard in self.shards_of(roles)]
        first, *others = map(list, zip(*shards))
        return [first, *halves(others)]

    def good_disks(self):
        good = [self.rng.sample([name for name in shard if name not in self.bad_disks], len(shard) - 1) for shard in self.shards_of()]
        return halves(list(map(list, zip(*good))))

    def with_gateway(self, names):
        """These nodes and a gateway. A front among them stands for it, since one more replica would be a second fault."""
        c = self.cluster
        return names if set(names) & set(c.fronts) else names + [self.rng.choice(c.gateways or c.fronts)]

    def others(self, names):
        return [name for name in self.cluster.nodes if name not in names]

    def tend(self):
        """What an operator would do about a node that stopped. Only one with corrupt files has the right to."""
        c = self.cluster
        for name in c.stopped_by_themselves():
            if name in c.damaged:
                c.notes.append(f"{name} stopped on corrupt files, and was emptied: {c.last_words(name)}")
                c.damaged.remove(name)
                empty(c.nodes[name])
            else:
                c.troubles.append(f"{name} stopped by itself: {c.last_words(name)}")
            c.revive([name])

    def heal(self, then_wait):
        c = self.cluster
        with c.change("healed"):
            c.cut()
            c.revive(list(c.down))
            self.tend()
        if c.unsure and not c.wait_until_healthy(self.tend):
            return False
        with c.change("calm", then_wait):
            c.unsure.clear()
        return True

    def quiet(self):
        time.sleep(12)

    def relay_of_kills(self):
        """Each column dies the moment that the last is back, so a restarted replica must count at once."""
        c = self.cluster
        for column in self.columns():
            with c.change("one column killed, the last just restarted", 2.7):
                c.revive(list(c.down))
                c.kill(self.with_gateway(column))

    def relay_of_pauses(self):
        c = self.cluster
        for column in self.columns():
            with c.change("one column paused, the last just woken", 2.7):
                c.revive(list(c.down))
                c.pause(self.with_gateway(column))

    def minority(self):
        """Two columns in turn, so that most leaders are caught on the small side with a gateway to talk to."""
        for column in self.columns()[:2]:
            side = self.with_gateway(column)
            with self.cluster.change("a column and a gateway cut off", 4.5):
                self.cluster.cut((side, self.others(side)))

    def one_way(self):
        deaf, mute, _ = self.columns()
        with self.cluster.change("a column hears nothing", 3.5):
            self.cluster.cut((self.others(deaf), deaf), one_way=True)
        with self.cluster.change("a column is not heard", 3.5):
            self.cluster.cut((mute, self.others(mute)), one_way=True)

    def crossed(self):
        """Each gateway or front has a majority, but not the same one, and two columns cannot hear each other."""
        columns, c = self.columns(), self.cluster
        with c.change("each gateway lacks another column", 5):
            c.cut((columns[0], columns[1]), *(([name], columns[n % 3]) for n, name in enumerate(c.gateways)))

    def replicas_apart(self):
        a, b, c = self.columns()
        with self.cluster.change("replicas reach gateways, but not each other", 4):
            self.cluster.cut((a, b + c), (b, c))

    def only_carts(self):
        c, column = self.cluster, self.columns(["cart"])[0]
        with c.change("every checkout and stock node killed", 3):
            c.kill(c.of("checkout", "stock"))
        side = self.with_gateway(column)
        with c.change("every checkout and stock node killed, a column and a gateway cut off", 4):
            c.cut((side, self.others(side)))

    def no_stock(self):
        """For longer than a checkout may hold a cart."""
        c = self.cluster
        with c.change("every stock node paused", 2):
            c.pause(c.of("stock"))
        with c.change("every stock node paused, a checkout column killed", 12):
            c.kill(self.columns(["checkout"])[0])

    def no_majority(self):
        a, b, _ = self.columns(["cart"])
        with self.cluster.change("one cart column killed and one paused", 4.5):
            self.cluster.kill(a)
            self.cluster.pause(b)

    def blackout(self):
        with self.cluster.change("everything killed", 0.3):
            self.cluster.kill(list(self.cluster.nodes))

    def blackout_with_one_off(self):
        """The column that stays off is one of the two that hold the latest writes."""
        c, (behind, off, _) = self.cluster, self.columns()
        with c.change("a column cut off", 2):
            c.cut((behind, self.others(behind)))
        self.blackout()
        with c.change("everything restarted but one column", 4):
            c.cut()
            c.revive(self.others(off))

    def random_faults(self):
        """Faults that come faster than elections end, on any number of replicas."""
        c, rng = self.cluster, self.rng
        for _ in range(12):
            some = rng.sample(list(c.nodes), max(2, len(c.nodes) // 4))
            with c.change("random_faults", rng.uniform(0.1, 0.9)):
                c.revive([name for name in c.down if name not in some])
                if rng.random() < 0.3:
                    c.cut((some, self.others(some)), one_way=rng.random() < 0.5)
                else:
                    rng.choice([c.kill, c.pause])(some)

    def packet_loss(self):
        with self.cluster.change("15% of packets lost", 4):
            self.cluster.lose_packets(15)

    def amnesia(self, name, spoil, seconds_behind=2.5):
        """Of the two replicas that hold the latest writes, one loses its disk while the other is out of reach."""
        c, bad = self.cluster, self.bad_disks
        behind, witness = self.good_disks()
        with c.change("a column cut off", seconds_behind):
            c.cut((behind, self.others(behind)))
        with c.change(f"{name} disk and a stale replica, the third away", 3):
            c.kill(bad)
            self.rng.choice([c.kill, c.pause])(witness)
            for node in bad:
                spoil(c.nodes[node])
            c.unsure.update(bad)
            c.cut()
            c.revive(bad)
        if self.rng.random() < 0.5:
            with c.change(f"{name} disk, restarted before it caught up", 1):
                c.kill(bad)
                c.revive(bad)

    def check_blank_fronts(self):
        """The third replica is still away, so a front that has lost its data is waiting for it."""
        c = self.cluster
        for name in sorted(set(self.bad_disks) & set(c.fronts)):
            status = c.nodes[name].healthz()
            (c.notes if status == 503 else c.troubles).append(f"{name} lacks its data, and its /healthz gave {status}")

    def empty_disk(self):
        self.amnesia("an empty", empty)
        self.check_blank_fronts()

    def new_machine(self):
        self.amnesia("a new machine's", wipe)
        self.check_blank_fronts()

    def roll_back(self, name, whole_machine):
        c, anchors = self.cluster, {}
        with c.change("a column killed for a backup"):
            c.kill(self.bad_disks)
            for node in map(c.nodes.get, self.bad_disks):
                shutil.copytree(node.data, node.data + ".old")
                anchors[node] = Path(node.anchor).read_bytes()
        with c.change("healed", 1):
            c.revive(self.bad_disks)

        def restore(node):
            shutil.rmtree(node.data)
            shutil.move(node.data + ".old", node.data)
            if whole_machine:
                Path(node.anchor).write_bytes(anchors[node])
                node.prepare("--restored")

        self.amnesia(name, restore)

    def old_disk(self):
        self.roll_back("an old", whole_machine=False)

    def restored_machine(self):
        self.roll_back("a restored machine's", whole_machine=True)

    def replace_every_machine(self):
        """One column at a time, each as soon as the cluster says that the last has caught up."""
        c = self.cluster
        size = len(self.bad_disks)  # Only one disk of a shard may be lost at a time.
        for column in [whole[n:n + size] for whole in (self.bad_disks, *self.good_disks()) for n in range(0, len(whole), size)]:
            with c.change("a column replaced"):
                c.kill(column)
                for name in column:
                    wipe(c.nodes[name])
                c.unsure = set(column)
                c.revive(column)
            if not c.wait_until_healthy():
                return

    def corrupt_disk(self):
        self.cluster.damaged.update(self.bad_disks)
        self.amnesia("a corrupt", lambda node: self.cluster.notes.append(corrupt(self.noise, node.data)))

    def hubs_in_turn(self, name, harm):
        """Each hub alone, so that every node loses its home; then one with a column."""
        c = self.cluster
        for victims in *([hub] for hub in c.hubs), [self.rng.choice(c.hubs), *self.columns()[0]]:
            with c.change(f"a hub {name}" if len(victims) == 1 else f"a hub and a column {name}", 2.7):
                c.revive(list(c.down))
                harm(victims)

    def hubs_killed(self):
        self.hubs_in_turn("killed", self.cluster.kill)

    def hubs_paused(self):
        self.hubs_in_turn("paused", self.cluster.pause)

    def hubs_cut_off(self):
        self.hubs_in_turn("cut off", lambda side: self.cluster.cut((side, self.others(side))))

    def hubs_half_cut(self):
        c, hubs = self.cluster, self.rng.sample(self.cluster.hubs, len(self.cluster.hubs))
        with c.change("hubs reach all but each other", 3.5):
            c.cut(*(([hub], hubs[n + 1:]) for n, hub in enumerate(hubs[:-1])))
        with c.change("one hub hears nothing, and one is not heard", 3.5):
            c.cut((self.others(hubs[:1]), hubs[:1]), (hubs[1:2], self.others(hubs[1:2])), one_way=True)
        with c.change("hubs reach gateways, but no replica", 3.5):
            c.cut((hubs, c.of(*ROLES)))

    def no_hubs(self):
        c = self.cluster
        for name, harm in ("killed", c.kill), ("paused", c.pause):
            with c.change(f"every hub {name}", 3.5):
                harm(c.hubs)
            with c.change(f"every hub and a column {name}", 3):
                harm(self.columns()[0])
            self.heal(2.2)

    def back_to_hubs(self):
        """It also shows that the hubs are in use at all."""
        c = self.cluster

        def packets():
            return [sum(node.metric(f"becalm_peer_packets_{way}_total") for node in c.nodes.values())
                    for way in ("forwarded", "direct_fallback")]

        with c.change("every hub cut off", 3.5):
            c.cut((c.hubs, self.others(c.hubs)))
        self.heal(1)
        before = packets()
        time.sleep(4)
        through, around = (now - then for now, then in zip(packets(), before))
        note = f"from 1 to 5 s after a healing, hubs forwarded {through:.0f} packets, and {around:.0f} went around them"
        (c.notes if through > 20 * around else c.troubles).append(note)

    def crowd(self):
        """Half as many idle connections again as a gateway admits. Every other one has never made a request."""
        c, limit = self.cluster, self.cluster.connection_limit()
        if limit > 8192:
            raise SystemExit("crowd needs a --memory of 64MiB or less")
        crowds = {name: [] for name in c.gateways + c.fronts}
        with c.change("every gateway at its limit of connections", 4):
            for name, crowd in crowds.items():
                door = c.nodes[name].door
                for n in range(limit * 3 // 2):
                    with contextlib.suppress(ConnectionError):
                        crowd.append(socket.create_connection((door.hostname, door.port)))
                        crowd[-1].sendall(b"GET /healthz HTTP/1.1\r\nHost: audit\r\n\r\n" * (n % 2))
        for name, crowd in crowds.items():
            kept = sum(map(still_open, crowd))
            (c.notes if kept <= limit else c.troubles).append(f"{name} kept {kept} idle connections, of {limit} allowed")
            for connection in crowd:
                connection.close()

    def check_founders(self, survivors, lost):
        """`status` must name the replicas that have the data, and no command may go on from a blank one."""
        c, deadline = self.cluster, time.monotonic() + 20
        while (named := {shard["recover_from"] for shard in c.status()["shards"]} - {None}) != set(survivors):
            if time.monotonic() > deadline:
                c.troubles.append(f"status would recover from {sorted(named)}, and not from {survivors}")
                break
            time.sleep(0.2)
        c.troubles += [f"{name} was recovered, though it is blank" for name in lost if c.force_recover(name)]
        if c.command("init", "--wait", 5):
            c.troubles.append("init accepted a shard that has had data")

    def found_from(self, survivors, leaves_held=False):
        c, deadline = self.cluster, time.monotonic() + 20
        while (survivors := [name for name in survivors if not c.force_recover(name)]) and time.monotonic() < deadline:
            time.sleep(0.2)
        c.troubles += [f"{name} could not be recovered" for name in survivors]
        if not leaves_held:
            self.resume()

    def resume(self):
        """The recovered shards must be held. The operator reconciles nothing, so every later check is of what the nodes alone do."""
        c, deadline = self.cluster, time.monotonic() + 60
        if not (foundings := {shard["held"] for shard in c.status()["shards"]} - {None}) or c.healthy():
            return c.troubles.append("no shard is held after a forced recovery, or `status` passes")
        if c.command("resume", "0" * 16):
            c.troubles.append("a shard was resumed without its founding being named")
        while not c.command("resume", *foundings, "--waive=bar:checkout,sealed:contents,lower:units"):
            if time.monotonic() > deadline:
                return c.troubles.append(f"the foundings {sorted(foundings)} could not be resumed")

    def force_recover(self):
        """Two replicas of three are lost. All else has stopped first, so the third lacks nothing, and nothing is excused."""
        c = self.cluster
        if set(c.fronts) - set(c.of("cart")):
            raise SystemExit("force_recover needs gateways or `--fronts cart`, so that no write reaches the shards that it wipes")
        for role in "stock", "checkout":
            survivors, *lost = self.columns([role])
            lost = sum(lost, [])
            time.sleep(5)
            if c.force_recover(survivors[0]):
                c.troubles.append(f"{survivors[0]} was recovered while its shard was healthy")
            with c.change(f"all killed but {role}", 2):
                c.kill(self.others(c.of(role)))
            with c.change(f"two {role} columns lost, and recovered"):
                c.kill(lost)
                for name in lost:
                    wipe(c.nodes[name])
                c.unsure.update(c.of(role))
                # The command needs a majority of every shard to answer. The gateways stay down, but fronts come back.
                c.revive(lost + [name for name in c.of(*ROLES) if c.nodes[name].role != role])
                self.check_founders(survivors, lost)
                self.found_from(survivors)
            self.reopen_keys_in_doubt(self.resolve_if_expired, keeps_at_it=True)
            self.heal(2.2)

    def reopen_keys_in_doubt(self, meanwhile=lambda row: None, keeps_at_it=False):
        """A forced recovery's frozen carts and forgotten takes wait for an operator, who has 15 s. If it forgets payments, a cart may
        be listed only when its payment is declined, so the operator `keeps_at_it` until every workflow that was there at first has ended."""
        c, start, inherited = self.cluster, time.monotonic(), set()
        with c.change("carts in doubt reopened"):
            c.revive(list(c.down))
            for seconds in itertools.count(1):
                time.sleep(1)
                rows = c.workflows(tries=3)  # The founder is still handing groups back.
                inherited.update(row["workflow"] for row in rows if keeps_at_it and seconds <= 3)
                for row in c.halt_expired(rows) if keeps_at_it else rows:
                    meanwhile(row)
                    if row["waits_for"] == "operator" and not row["identity"]:
                        c.end(row)
                if seconds >= 15 and not any(row["workflow"] in inherited for row in rows):
                    return
                if time.monotonic() > start + 90:
                    return c.troubles.append(f"workflows from before a forced recovery do not end: {rows[:3]}")

    DECK = [quiet, relay_of_kills, relay_of_pauses, minority, one_way, crossed, replicas_apart, only_carts, no_stock,
            no_majority, blackout, blackout_with_one_off, random_faults, packet_loss, empty_disk, new_machine, old_disk,
            restored_machine, corrupt_disk, replace_every_machine]
    WITH_HUBS = [hubs_killed, hubs_paused, hubs_cut_off, hubs_half_cut, no_hubs, back_to_hubs]
    ALL = [*DECK, *WITH_HUBS, crowd, force_recover]  # The last two are dealt only when named.

    def run(self, seconds, only):
        usual = self.DECK + (self.WITH_HUBS if self.cluster.hubs else [])
        deck = [fault for fault in self.ALL if fault.__name__ in only] if only else usual
        start, hand = time.monotonic(), self.rng.sample(deck, len(deck))
        time.sleep(7)
        while time.monotonic() - start < seconds if seconds else hand:
            hand = hand or self.rng.sample(deck, len(deck))
            fault = hand.pop()
            print(f"{time.monotonic() - start:6.1f} s  {fault.__name__}", flush=True)
            fault(self)
            if not self.heal(2.2):
                return
