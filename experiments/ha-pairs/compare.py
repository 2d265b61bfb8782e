"""Judges ways to read an HA pair against a model of its target, on seeded random pairs.

PYTHONPATH=tests/known-issues python3 experiments/ha-pairs/compare.py PAIRS [BINARY ...]

With no binary it runs the options in options.py. A binary gets the same samples, over HTTP.
"""

import collections
import itertools
import json
import random
import sys
import time
from collections.abc import Callable, Iterator

import node
import options
from lab import call
from options import LOOKBACK, Samples, Shown

MINUTE, SPAN = 60_000, 3_600_000
END = (int(time.time()) // 60 - 20) * MINUTE
START = END - SPAN


class Pair:
    """A counter that rises by 1 a millisecond, a sawtooth, and a version that changes thrice."""

    def __init__(self, seed: int, skew: int):
        dice = random.Random(seed)
        self.name, self.skew = f"{skew}-{seed}", 2 * skew
        self.step = dice.choice([1000, 5000, 15_000, 15_000, 30_000, 60_000])

        def stretches(most: int, longest: int) -> list[range]:
            starts = [dice.randrange(START, END) for _ in range(dice.randint(0, most))]
            return [range(own, own + dice.randrange(1, longest)) for own in starts]

        self.restarts = stretches(dice.choice([0, 1, 6]), 4 * self.step)
        self.deploys = [START + n * SPAN // 4 + dice.randrange(MINUTE) for n in (1, 2, 3)]
        period, self.beats = dice.randrange(100_000, 400_000), []
        self.series: dict[str, list[Samples]] = collections.defaultdict(list)
        for _ in "ab":
            down, failing = stretches(2, 15 * MINUTE), stretches(2, 4 * MINUTE) + self.restarts
            times = range(START + dice.randrange(self.step), END, self.step)
            made = [own for own in times if not any(own in outage for outage in down)]
            ahead = dice.randint(-skew, skew)
            self.beats.append([own + ahead for own in made])
            values: dict[str, Callable[[int], float | None]] = {
                "hits_total": self.count,
                "heap": lambda at: 5000 + at % period,
            }
            for version in range(4):
                values[f"build/{version}"] = lambda at, own=version: self.runs(at, own)  # type: ignore[misc]
            for name, read in values.items():
                samples: Samples = []
                for at in made:
                    value = None if any(at in own for own in failing) else read(at)
                    was_live = samples and samples[-1][1] is not None
                    if value is not None or was_live and samples[-1][0] == at + ahead - self.step:
                        samples.append((at + ahead, value))
                self.series[name].append(samples)
        ends = [dice.randrange(START, END) for _ in range(8)]
        widths = [5, 5, 5, 10, 10, 30, 30, 60]
        self.windows = [(end - own * MINUTE, end) for end, own in zip(ends, widths, strict=True)]

    def count(self, at: int) -> float:
        started = [own.stop for own in self.restarts if own.stop <= at]
        return at - max(started) if started else 1e9 + at - START

    def runs(self, at: int, version: int) -> float | None:
        return 1 if sum(own <= at for own in self.deploys) == version else None

    def dates(self, name: str, start: int, end: int) -> list[list[int]]:
        return [options.dates(options.within(own, 0, start, end)) for own in self.series[name]]


class Option:
    def __init__(self, choose: Callable[..., Shown], knows_switches: bool):
        self.choose, self.knows_switches = choose, knows_switches

    def samples(self, pair: Pair, name: str, start: int, end: int) -> Shown:
        return self.choose(pair.series[name], pair.beats, start, end)

    def count(self, pair: Pair, start: int, end: int) -> tuple[float, int]:
        replicas = pair.series["hits_total"] if self.knows_switches else None
        return options.count(self.samples(pair, "hits_total", start, end), replicas)

    def versions(self, pair: Pair, at: int) -> int:
        each = (self.samples(pair, f"build/{own}", at - LOOKBACK, at) for own in range(4))
        return sum(bool(own) and own[-1][1] is not None for own in each)


class Binary(Option):
    def __init__(self, port: int, pairs: list[Pair]):
        self.port = port
        for at in range(0, len(pairs), 20):
            node.write(port, (own for pair in pairs[at : at + 20] for own in self.encode(pair)))

    def encode(self, pair: Pair) -> Iterator[tuple[dict[str, str], bytes]]:
        for key, replicas in pair.series.items():
            name, _, version = key.partition("/")
            for replica, samples in zip("ab", replicas, strict=True):
                labels = {"__name__": name, "__replica__": replica, "pair": pair.name, "v": version}
                yield labels, node.samples(samples)

    def ask(self, query: str, at: int) -> list[list]:
        status, text = call(self.port, "/api/v1/query", query=query, time=at / 1000)
        assert status == 200, text
        result = json.loads(text)["data"]["result"]
        return [point for own in result for point in own.get("values") or [own["value"]]]

    def number(self, query: str, at: int) -> float:
        return sum(float(value) for _, value in self.ask(query, at))

    def samples(self, pair: Pair, name: str, start: int, end: int) -> Shown:
        points = self.ask(f'{name}{{pair="{pair.name}"}}[{end - start}ms]', end)
        return [(round(date * 1000), float(value), 0) for date, value in points]

    def count(self, pair: Pair, start: int, end: int) -> tuple[float, int]:
        selector = f'hits_total{{pair="{pair.name}"}}[{end - start}ms]'
        increase, resets = (
            self.number(f"{own}({selector})", end) for own in ("increase", "resets")
        )
        return increase, int(resets)

    def versions(self, pair: Pair, at: int) -> int:
        return int(self.number(f'count(build{{pair="{pair.name}"}})', at))


def faults(option: Option, pair: Pair) -> Iterator[tuple[str, bool]]:
    step = pair.step
    for start, end in pair.windows:
        increase, resets = option.count(pair, start, end)
        near = range(start - pair.skew, end + pair.skew)
        yield "increase over twice the truth", increase > 2 * len(near)
        yield "more resets than restarts", resets > sum(own.stop in near for own in pair.restarts)
        known = sorted([start, *itertools.chain(*pair.dates("hits_total", start, end)), end])
        if all(b - a <= step for a, b in itertools.pairwise(known)):
            yield "increase 10% off", abs(increase - (end - start)) > (end - start) / 10 + 2 * step
        for name in ("hits_total", "heap"):
            shown = option.samples(pair, name, start, end)
            holes = itertools.pairwise([start, *options.dates(shown), end])
            holes_ms = [(a, b) for a, b in holes if b - a > max(MINUTE, 1.25 * step)]
            missed = (any(pair.dates(name, a + step, b - step - 1)) for a, b in holes_ms)
            yield "hole over a minute", any(missed)
            if name == "hits_total" and not pair.restarts:
                yield "raw counter steps back", options.count(shown, None)[1] > 0
    for at in (own + ahead for own in pair.deploys for ahead in (-300_000, 2000, 20_000, 120_000)):
        versions = option.versions(pair, at)
        yield "two versions at once", versions > 1
        each = (pair.dates(f"build/{own}", at - step, at + step) for own in range(4))
        if any(len(own) == 2 for replicas in each for own in replicas):
            yield "absent though a replica has it", versions == 0


def report(name: str, option: Option, pairs: list[Pair]) -> None:
    for skew in sorted({pair.skew for pair in pairs}):
        found = collections.defaultdict(list)
        for pair in (own for own in pairs if own.skew == skew):
            for fault, has_it in faults(option, pair):
                found[fault].append(has_it)
        print(f"{name}, clocks up to {skew // 1000} s apart")
        for fault, cases in sorted(found.items()):
            print(f"  {fault}: {sum(cases)} of {len(cases)}", flush=True)


def main(count: int, binaries: list[str]) -> None:
    pairs = [Pair(seed, skew) for skew in (0, 90_000) for seed in range(count)]
    for binary in binaries:
        with node.running(binary) as (port, _):
            report(binary, Binary(port, pairs), pairs)
    if not binaries:
        report("one for each window", Option(options.one_for_each_window, False), pairs)
        report("elected", Option(options.elected, False), pairs)
        report("elected, knowing the switches", Option(options.elected, True), pairs)
        report("filled, knowing the switches", Option(options.filled, True), pairs)


main(int(sys.argv[1]), sys.argv[2:])
