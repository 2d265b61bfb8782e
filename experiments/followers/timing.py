"""Draws acknowledgments' waits for layouts of logs and for ways of failing over.

Usage: python3 timing.py. It knows the store's latency and the protocol's round trips, and no CPU
time, so its figures are floors. journal/followers.md and journal/fewer-logs.md have the results.
"""

import math
import random
from collections.abc import Callable
from dataclasses import dataclass

GATE = 500.0
HOPS = 10.0
USUAL_LOG_MB_PER_SECOND = 78.5
DOLLARS_PER_PUT_A_SECOND = 12.96
DATABASES_PER_LOG = 4
rng = random.Random(1)


@dataclass
class Store:
    """Milliseconds for a request. A hedge leaves after 1.5 times the 95th percentile."""

    name: str
    is_s3: bool
    hedge_factor: float = 1.5
    hedge_mb_per_second: float = 30

    def once(self, is_put: bool, megabytes: float) -> float:
        if not self.is_s3:
            return rng.uniform(20, 200)
        median, p99 = (85, 165) if is_put else (45, 85)
        usual = rng.lognormvariate(math.log(median), math.log(p99 / median) / 2.326)
        stall = rng.uniform(1000, 3000) if rng.random() < 0.001 else 0
        return usual + stall + megabytes / 90 * 1000

    def request(self, is_put: bool, megabytes: float = 0) -> float:
        p95 = (136 if is_put else 71) if self.is_s3 else 191
        hedge_at = self.hedge_factor * p95 + megabytes * 1000 / self.hedge_mb_per_second
        first = self.once(is_put, megabytes)
        if first <= hedge_at:
            return first
        return min(first, hedge_at + self.once(is_put, megabytes))

    def round(self, puts: int, gets: int = 0, megabytes: float = 0) -> float:
        """The slowest of some requests that leave together."""
        times = [self.request(True, megabytes) for _ in range(puts)]
        return max(times + [self.request(False, megabytes) for _ in range(gets)])


STORES = [Store("20-200 ms", False), Store("S3", True)]


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[int(share * (len(values) - 1))]


def p99(store: Store, tick: float, awaited: int, slot_mb: float, extra: float) -> float:
    puts = [store.round(awaited, megabytes=slot_mb) for _ in range(200_000 // awaited + 3000)]
    waits = [rng.uniform(0, tick) + rng.choice(puts) + HOPS + extra for _ in range(100_000)]
    return quantile(waits, 0.99)


def layouts() -> None:
    print(
        "| Store | Load, nodes | Layout | Logs | Slot, MB | p99 at 275 | Longest tick | PUTs, $ |"
    )
    for store in STORES:
        for load, nodes in [(1, 12), (3, 12), (3, 48), (30, 480)]:
            half, mb = nodes // 2, USUAL_LOG_MB_PER_SECOND * load
            # A guest's sections cross the network once more, the last of them just before the tick.
            for name, logs, awaited, extra in [
                ("each its own", nodes, nodes, 0),
                ("half own", half, half, 0),
                ("guests", half, half, HOPS),
                ("a third own", nodes // 3, nodes // 3, 0),
                ("at gateways", nodes, 1, 0),
            ]:
                waits = {
                    tick: p99(store, tick, awaited, mb * tick / 1000 / logs, extra)
                    for tick in range(150, 376, 25)
                }
                tick = max((tick for tick, wait in waits.items() if wait <= GATE), default=0)
                cost = f"{logs * 1000 / tick * DOLLARS_PER_PUT_A_SECOND:.0f}" if tick else "none"
                row = [store.name, f"{load}x, {nodes}", name, logs, f"{mb * 0.275 / logs:.1f}"]
                print("|", " | ".join(map(str, [*row, f"{waits[275]:.0f}", tick, cost])), "|")


def hedges() -> None:
    print("| Hedge at | Extra PUTs | p99 at a tick of 275 and 250, for 6, 24, 48 and 240 logs |")
    for factor, speed in [(1.5, 30), (1.5, 90), (1.0, 90), (0.8, 90), (0, math.inf)]:
        store, mb = Store("S3", True, factor, speed), 2.7
        hedge_at = factor * 136 + mb * 1000 / speed
        extra = sum(store.once(True, mb) > hedge_at for _ in range(100_000)) / 1000
        waits = [
            ", ".join(f"{p99(store, tick, logs, mb, 0):.0f}" for tick in (275, 250))
            for logs in (6, 24, 48, 240)
        ]
        print(f"| {hedge_at:.0f} ms | {extra:.1f}% |", " | ".join(waits), "|")


def take_over(store: Store, tail_mb: float) -> float:
    """Claims and the seal; the second listing and the last slots; backups, the map and a slot."""
    return (
        store.round(DATABASES_PER_LOG + 1)
        + store.round(1, 2, tail_mb)
        + max(store.round(DATABASES_PER_LOG, 1), store.request(True, tail_mb))
    )


def map_write(store: Store) -> float:
    """The map is written every 3 s, and never within 1 s of the last write's end."""
    return max(0.0, 1000 - rng.uniform(0, 3000)) + store.request(True)


def failovers() -> None:
    tick, slot_mb = 275, USUAL_LOG_MB_PER_SECOND * 3 * 0.275 / 24

    def seal_only(store: Store) -> float:
        return store.round(1) + store.round(1, 3, slot_mb) + store.request(True, slot_mb)

    designs: list[tuple[str, float, Callable[[Store], float]]] = [
        ("lease, then the map", 1600, lambda s: map_write(s) + take_over(s, slot_mb)),
        ("the map first", 250, lambda s: map_write(s) + take_over(s, slot_mb)),
        ("the map beside", 250, lambda s: max(map_write(s), take_over(s, slot_mb))),
        ("promotes itself", 400, lambda s: take_over(s, slot_mb)),
        ("promotes itself", 250, lambda s: take_over(s, slot_mb)),
        ("promotes itself", 150, lambda s: take_over(s, slot_mb)),
        ("claimed in advance", 250, seal_only),
    ]
    print("| Store | Failover | Silence | Longest write: p50, p99 of faults | Late for, mean |")
    for store in STORES:
        for name, silence, promotion in designs:
            longest = []
            for _ in range(20_000):
                # The oldest write that is not acknowledged came a tick before the last slot left.
                since_tick = rng.uniform(0, tick)
                is_in_flight = since_tick < store.request(True, slot_mb)
                waited = since_tick + (tick if is_in_flight else 0)
                longest.append(waited + silence + promotion(store) + 2 * HOPS)
            late = sum(max(0.0, wait - GATE) for wait in longest) / len(longest)
            figures = f"{quantile(longest, 0.5):.0f}, {quantile(longest, 0.99):.0f} | {late:.0f}"
            print(f"| {store.name} | {name} | {silence} | {figures} |")


if __name__ == "__main__":
    failovers()
    layouts()
    hedges()
