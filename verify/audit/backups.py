"""Old data that comes back unannounced. Each fault is dealt only when named, and shows that it took effect."""

import asyncio
import contextlib
import shutil
import time
from pathlib import Path

from aftermath import Aftermath
from faults import wipe
from large_carts import filled_carts, outcomes, send_through


class Backups(Aftermath):
    def only_a_gateway_remembers(self):
        """A machine goes back to an image, while the other replica that has the last adds is dead. The spare gateway alone knows
        better, and it sends that machine nothing: it only asks for checkouts, of the carts that lack those adds."""
        c, spare = self.cluster, self.cluster.spare
        bad, behind, witness = ([name for name in column if c.nodes[name].role == "cart"]
                                for column in (self.bad_disks, *self.good_disks()))

        async def work(shop, rng):
            carts, line = await filled_carts(shop, rng, 20), {"id": "a1", "sku": shop.staples[1], "qty": 1}
            with c.change("a cart column killed for an image, and all but the spare gateway"):
                c.kill(c.gateways + c.of("checkout") + bad)
                for node in map(c.nodes.get, bad):
                    shutil.copytree(node.data, node.data + ".old")
                    shutil.copy(node.anchor, node.anchor + ".old")
                c.revive(bad)
                time.sleep(3)
                c.kill(behind)
            await asyncio.sleep(2)
            added = outcomes(await asyncio.gather(*(send_through(shop, spare, "add", cart, line) for cart in carts)))
            self.expect(added == {200: len(carts)}, f"adds are acknowledged after the image: {added}")
            with c.change("a machine's image and a stale replica, the third dead"):
                c.kill(bad + witness)
                time.sleep(2)
                for node in map(c.nodes.get, bad):
                    shutil.rmtree(node.data)
                    Path(node.data + ".old").rename(node.data)
                    # In place, as a disk is reverted. The node would see for itself that another file is a copy.
                    Path(node.anchor).write_bytes(Path(node.anchor + ".old").read_bytes())
                    Path(node.anchor + ".old").unlink()
                    # Without this false word the node would not count, whatever the gateway remembered.
                    node.prepare("--moved")
                c.unsure.update(bad)
                c.revive(bad + behind + c.of("checkout"))
            await asyncio.sleep(4)
            said = outcomes(await asyncio.gather(*(send_through(shop, spare, "checkout", cart, shop.order(rng, declines=0))
                                                   for cart in carts)))
            c.notes.append(f"checkouts with only a gateway remembering: {said}")
            await asyncio.to_thread(self.heal, 0)

        self.visit(work)

    def copied_machine(self) -> None:
        """Data and anchor come back as copies from a backup, and nobody says so. Every node has restarted, and the one replica
        that knows better stays off, so only the anchor itself can tell."""
        c, bad, (behind, witness) = self.cluster, self.bad_disks, self.good_disks()
        places = [Path(path) for node in map(c.nodes.get, bad) for path in (node.data, node.anchor)]
        with c.change("a column cut off", 1):
            c.cut((behind, self.others(behind)))
        with c.change("a column cut off, and another killed for a backup"):
            c.kill(bad + behind)
            for path in places:
                (shutil.copytree if path.is_dir() else shutil.copy)(path, f"{path}.old")
        with c.change("a column killed", 4):
            c.cut()
            c.revive(bad)
        self.blackout()
        with c.change("a machine's backup and a stale replica, the third dead", 5):
            for path in places:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
                Path(f"{path}.old").rename(path)
            c.revive(self.others(witness))
            c.down.update(bad)  # They must count for nothing, so every rule about a lost majority applies.
        self.expect(not self.raised("becalm_ready", bad), "none counts whose anchor is a copy")
        c.unsure.update(bad)

    def forget_memory_anchors(self, names: list[str]) -> None:
        """Does to nodes that have been killed what a boot of their machines does."""
        anchors = tuple(node.anchor.encode() for node in map(self.cluster.nodes.get, names) if node.anchor)
        for path in Path("/dev/shm").glob("becalm-anchor-*"):
            with contextlib.suppress(FileNotFoundError, PermissionError):  # Other clusters' files come and go.
                if path.read_bytes().endswith(anchors):
                    path.unlink()

    def reverted_and_booted(self) -> None:
        """A disk is reverted in place, and its machine boots. Every node has restarted, and the one replica that knows better
        stays off, so nothing can tell."""
        c, bad, (behind, witness) = self.cluster, self.bad_disks, self.good_disks()
        with c.change("a column cut off", 1):
            c.cut((behind, self.others(behind)))
        with c.change("a column cut off, and another killed for a snapshot"):
            c.kill(bad + behind)
            anchors = {node: Path(node.anchor).read_bytes() for node in map(c.nodes.get, bad)}
            for node in anchors:
                shutil.copytree(node.data, node.data + ".old")
        with c.change("a column killed", 4):
            c.cut()
            c.revive(bad)
        self.blackout()
        with c.change("a reverted disk and a stale replica, the third dead", 5):
            for node, anchor in anchors.items():
                shutil.rmtree(node.data)
                Path(node.data + ".old").rename(node.data)
                Path(node.anchor).write_bytes(anchor)
            self.forget_memory_anchors(bad)
            c.revive(self.others(witness))
            c.down.update(bad)  # They must count for nothing, so every rule about a lost majority applies.
        self.expect(not self.raised("becalm_ready", bad), "none counts that has booted beside a dead peer")
        c.unsure.update(bad)

    def copied_backup(self):
        """A backup is copied over a data folder, whose other files stay. The disk has been replaced since, so its log began again.
        That log has gone past the backup's checkpoint, so the two seem to fit."""
        c, bad = self.cluster, self.bad_disks
        if c.budget() > 16 << 20:
            raise SystemExit("copied_backup needs a --memory of 16MiB, so that the backup has tables")

        def replace(node):
            wipe(node)
            c.unsure.add(node.name)

        self.restart("a new disk", bad, replace)
        self.heal(0)
        with c.change("many adds"):
            c.unsure.update(c.nodes)
        self.ballast("add", 6)
        self.heal(0)

        def back_up_and_replace(node):
            shutil.copytree(node.data, node.data + ".old")
            replace(node)

        def restore(node):
            c.revive([node.name])  # So that the end of its log names its present incarnation.
            time.sleep(1)
            c.kill([node.name])
            shutil.copytree(node.data + ".old", node.data, dirs_exist_ok=True)
            shutil.rmtree(node.data + ".old")

        self.restart("a backup, and a new disk", bad, back_up_and_replace)
        self.heal(3)
        self.restart("a new file for the log", bad, lambda node: None)
        self.expect(any(list(Path(c.nodes[name].data + ".old").glob("store/tables/*")) for name in bad), "the backup has tables")
        self.amnesia("a backup copied over a", restore, seconds_behind=25)

    def after_checkpoints(self):
        """A light load never fills a cache. So this fills some, and then nodes must start from their tables, and catch up from others'."""
        c = self.cluster
        if c.budget() > 16 << 20:
            raise SystemExit("after_checkpoints needs a --memory of 16MiB")
        for fault in self.blackout_with_one_off, self.empty_disk, self.old_disk, self.random_faults:
            with c.change("many adds and checkouts"):
                c.unsure.update(c.nodes)
            self.ballast("add", 3)
            self.ballast("checkout", 6)
            if not self.heal(2.2):
                return
            fault()
            if not self.heal(2.2):
                return
        bare = [name for name in c.of("cart", "checkout") if not list(Path(c.nodes[name].data).glob("store/tables/*"))]
        self.expect(not bare, f"every cart and checkout node has tables: {bare}")

    def init_on_bare_mounts(self):
        """Every cart replica starts without its volume, and the steps for a new cluster are run again by mistake.
        The other nodes remember those shards. Then everything restarts, with the volumes."""
        c, carts = self.cluster, self.cluster.of("cart")
        places = [Path(path) for node in map(c.nodes.get, carts) for path in (node.data, node.anchor)]
        with c.change("every cart node started on a bare mount"):
            c.kill(carts)
            for path in places:
                path.rename(f"{path}.volume")
            for node in map(c.nodes.get, carts):
                node.prepare()
                node.start()
        time.sleep(3)
        self.expect(not c.command("init", "--wait", 5), "`init` refuses shards that other nodes remember")
        time.sleep(2)
        with c.change("everything restarted, with the volumes"):
            c.kill(list(c.nodes))
            for path in places:
                shutil.rmtree(path) if path.is_dir() else path.unlink()
                Path(f"{path}.volume").rename(path)
            c.unsure.update(carts)
            c.revive(list(c.nodes))

    ALL = [*Aftermath.ALL, only_a_gateway_remembers, copied_machine, reverted_and_booted, copied_backup,
           after_checkpoints, init_on_bare_mounts]
    NEED_A_SPARE_GATEWAY = {"hang_ups_in_a_throng", "only_a_gateway_remembers"}
