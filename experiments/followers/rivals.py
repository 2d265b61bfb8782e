"""Plays ten minutes of ticks, writes and queries through standbys and through their three rivals.

Usage: python3 rivals.py. Every design meets the same PUT times and the same faults: one owner stops
for good every 200 s. There is no CPU time. journal/spill-and-gateway-logs.md has the results.
"""

import math
from dataclasses import dataclass

from timing import HOPS, STORES, USUAL_LOG_MB_PER_SECOND, Store, map_write, quantile, rng, take_over

TICK = 275.0
TICKS = 2182
FAULTS_AT = [100_000.0, 300_000.0, 500_000.0]
REQUESTS = 200_000
SILENCE = 250.0
LEASE = 1600.0
# The first of the full incident's two cold takeovers took 12 s, and the second this.
COLD_OPENING = 5000.0
# A part is spilled this long after its tick, which is when no healthy PUT is still on its way.
SPILL_AFTER = 210.0
RANGES_PER_QUERY = 4


@dataclass
class Fault:
    at: float
    promoted_at: float
    sealed_at: float
    opened_at: float


class World:
    def __init__(self, store: Store, nodes: int, load: int) -> None:
        self.store, self.nodes, self.logs = store, nodes, nodes // 2
        self.tick_mb = USUAL_LOG_MB_PER_SECOND * load * TICK / 1000
        self.owners = self.stored_times(self.logs)
        self.gateways = self.stored_times(nodes)
        self.slowest = [max(times) for times in self.owners]
        self.faults = [self.fault(at + rng.uniform(0, TICK)) for at in FAULTS_AT]

    def stored_times(self, logs: int) -> list[list[float]]:
        """By tick and log, when that slot and all before it are stored."""
        times, last = [], [0.0] * logs
        for tick in range(TICKS + 50):
            puts = (self.store.request(True, self.tick_mb / logs) for _ in range(logs))
            last = [max(before, tick * TICK + put) for before, put in zip(last, puts, strict=True)]
            times.append(last)
        return times

    def fault(self, at: float) -> Fault:
        granted_at = at + LEASE + map_write(self.store)
        promoted_at = at + SILENCE + take_over(self.store, self.tick_mb / self.logs)
        sealed_at = granted_at + self.store.round(1) + self.store.round(0, 2)
        return Fault(at, promoted_at, sealed_at, granted_at + COLD_OPENING)

    def meets(self, sent: float) -> Fault | None:
        """The fault that keeps the first log from acknowledging this write, if it came early enough."""
        stored = self.owners[math.ceil(sent / TICK)][0]
        return next((f for f in self.faults if f.at < stored and sent < f.opened_at), None)


class Standbys:
    """Owners judge and log. A warm standby takes a silent owner's place."""

    name = "Standbys"

    def __init__(self, world: World) -> None:
        self.world, self.puts, self.extra_mb = world, world.logs * TICKS, 0.0
        self.asked = RANGES_PER_QUERY

    def write(self, sent: float) -> tuple[float, bool]:
        """When it is acknowledged, and whether an owner had judged all of it by then."""
        done, fault = self.world.slowest[math.ceil(sent / TICK)], self.world.meets(sent)
        return max(done, fault.promoted_at if fault else 0), True

    def readable_at(self, fault: Fault, needs_owner: bool) -> float:
        return fault.promoted_at if needs_owner else 0


class Spill(Standbys):
    """A gateway logs an overdue part itself. Queries ask every gateway for its spills."""

    name = "Spill"

    def __init__(self, world: World) -> None:
        super().__init__(world)
        self.asked = world.nodes
        for tick in range(TICKS):
            late = sum(at > tick * TICK + SPILL_AFTER for at in world.owners[tick])
            late += world.meets(tick * TICK) is not None
            self.puts += world.nodes * (late > 0)
            self.extra_mb += late * world.tick_mb / world.logs

    def write(self, sent: float) -> tuple[float, bool]:
        tick = math.ceil(sent / TICK)
        done = math.inf if self.world.meets(sent) else self.world.slowest[tick]
        spilled = tick * TICK + SPILL_AFTER + self.world.store.request(True)
        return min(done, spilled), self.world.meets(sent) is None

    def readable_at(self, fault: Fault, needs_owner: bool) -> float:
        return fault.opened_at if needs_owner else fault.sealed_at


class GatewayLogs(Spill):
    """Each gateway logs all that it takes, and owners learn of it afterwards."""

    name = "Logs at gateways"

    def __init__(self, world: World) -> None:
        super().__init__(world)
        self.puts, self.extra_mb = world.nodes * TICKS, 0.0

    def write(self, sent: float) -> tuple[float, bool]:
        return rng.choice(self.world.gateways[math.ceil(sent / TICK)]), False


class JudgedGatewayLogs(GatewayLogs):
    """The same, after the owners have judged the request. They need warm standbys for that."""

    name = "The same, judged first"

    def write(self, sent: float) -> tuple[float, bool]:
        waits = (f.promoted_at for f in self.world.faults if f.at < sent < f.promoted_at)
        return super().write(next(waits, sent) + HOPS)[0], True

    def readable_at(self, fault: Fault, needs_owner: bool) -> float:
        return fault.promoted_at


def play(design: Standbys) -> list[str]:
    world, writes, reads, unjudged = design.world, [], [], 0
    for _ in range(REQUESTS):
        sent = rng.uniform(0, TICKS * TICK)
        done, is_judged = design.write(sent)
        writes.append(done - sent + HOPS)
        unjudged += not is_judged
        needs_owner = rng.random() < RANGES_PER_QUERY / world.logs
        ends = [design.readable_at(f, needs_owner) for f in world.faults if f.at < sent]
        reads.append(max([sent, *ends]) - sent)
    return [
        f"{quantile(writes, 0.99):.0f}, {quantile(writes, 0.999):.0f}, {max(writes):.0f}",
        f"{max(reads):.0f}",
        f"{sum(wait > 1000 for wait in reads) / REQUESTS:.2%}",
        str(design.asked),
        f"{design.puts / (TICKS * TICK / 1000):.0f}",
        f"{design.extra_mb / (world.tick_mb * TICKS):.2%}",
        f"{unjudged / REQUESTS:.1%}",
    ]


if __name__ == "__main__":
    print(
        "| Store | Nodes | Design | Write p99, p99.9, longest | Longest wait of a query "
        "| Queries over 1 s | Nodes asked | PUTs a second | Bytes logged twice | Unjudged writes |"
    )
    for store in STORES:
        for nodes, load in [(48, 3), (480, 30)]:
            world = World(store, nodes, load)
            for kind in [Standbys, Spill, GatewayLogs, JudgedGatewayLogs]:
                print("|", " | ".join([store.name, str(nodes), kind.name, *play(kind(world))]), "|")
