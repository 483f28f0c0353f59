"""Splits and merges of Quillmart's shards. Each fault is dealt only when named."""

from math import inf
from typing import Any

from doubts import Doubts
from scaler import RecutFaults, Scaler


class Recuts(Doubts, RecutFaults):
    def stuck_across_recuts(self) -> None:
        """Payments get no answer from before a split until after a merge. Nothing fails, so shoppers may only be delayed."""
        c, scaler = self.cluster, Scaler(self.cluster, self.rng)
        c.wanted.append("payments that settled after over a minute")

        def stuck() -> set[str]:
            return {call["idempotency_key"] for call in c.status()["stuck_calls"]}

        with c.change("payments withheld", 15, only_a_delay=True):
            self.provider.withhold(0.03, inf)
        for shards, seconds in (3, 50), (2, 3), (1, 3):
            before = stuck()
            with c.change("shards are being recut", only_a_delay=True):
                pass
            if not scaler.scale(shards):
                break
            with c.change("recut", seconds, only_a_delay=True):
                pass
            self.soon(lambda before=before: (now := stuck()) and before <= now, f"{len(before)} stuck calls are still listed")
        with c.change("payments released", only_a_delay=True):
            self.provider.release()
        c.wait_until_healthy()

    ALL: list[Any] = [*Doubts.ALL, *RecutFaults.IN_RECUTS, stuck_across_recuts]
