"""The ways to read an HA pair that were not chosen. `journal/ha-by-window.md` has their numbers.

Each takes the replicas' samples as (date, value), with None for a stale marker, and gives the
samples of a window as (date, value, replica).
"""

import itertools
import statistics
from collections.abc import Sequence

Samples = list[tuple[int, float | None]]
Shown = list[tuple[int, float | None, int]]
LOOKBACK = 300_000


def within(samples: Samples, replica: int, start: int, end: int) -> Shown:
    return [(date, value, replica) for date, value in samples if start < date <= end]


def dates(shown: Shown) -> list[int]:
    return [date for date, value, _ in shown if value is not None]


def interval(times: Sequence[int]) -> float:
    return statistics.median_low([b - a for a, b in itertools.pairwise(times)] or [LOOKBACK])


def one_for_each_window(pair: list[Samples], _beats: object, start: int, end: int) -> Shown:
    """The first replica that covers the window, or else the fullest. Nothing is spliced."""
    each = [within(own, replica, start, end) for replica, own in enumerate(pair)]
    longest = 1.25 * min(interval(dates(own)) for own in each)
    for own in each:
        steps = itertools.pairwise([start, *dates(own), end])
        if dates(own) and all(b - a <= longest for a, b in steps):
            return own
    return max(each, key=lambda own: len(dates(own)))


def elected(pair: list[Samples], beats: list[list[int]], start: int, end: int) -> Shown:
    """One replica for all series, until it has sent nothing at all for 30 s and two intervals."""
    timeout = max(30_000, 2 * interval(beats[0]))
    terms: list[tuple[int, int]] = []
    last = -(1 << 60)
    for date, replica in sorted((date, n) for n, own in enumerate(beats) for date in own):
        if date - last > timeout:
            terms.append((date, replica))
        if replica == terms[-1][1]:
            last = date
    shown: Shown = []
    for (first, replica), (after, _) in itertools.pairwise([*terms, (1 << 60, 0)]):
        shown += within(pair[replica], replica, max(start, first - 1), min(end, after - 1))
    return shown


def filled(pair: list[Samples], _beats: object, start: int, end: int) -> Shown:
    """The first replica with every gap filled, as in 0.4.0 but with no look at the values."""
    each = [within(own, n, start - LOOKBACK, end + LOOKBACK) for n, own in enumerate(pair)]
    step, shown = min(interval(dates(own)) for own in each), []
    for replica, own in enumerate(each):
        others = dates(each[1 - replica])
        for date, value, _ in own:
            if value is None:
                is_hidden = any(0 <= other - date < 1.5 * step for other in others)
            else:
                is_hidden = replica > 0 and any(-step < it - date <= step / 2 for it in others)
            if not is_hidden and start < date <= end:
                shown.append((date, value, replica))
    return sorted(shown, key=lambda own: own[0])


def count(shown: Shown, pair: list[Samples] | None) -> tuple[float, int]:
    """The sampled increase and the resets. Given the pair, it knows where the switches are."""
    total, resets = 0.0, 0
    values = [(date, value, replica) for date, value, replica in shown if value is not None]
    for (date, before, old), (_, now, new) in itertools.pairwise(values):
        if pair and old != new:
            earlier = [own for at, own in pair[new] if at <= date and own is not None][-1:]
            if not (earlier and now < min(earlier[0], before)):
                total += min([max(0, now - before)] + [now - own for own in earlier if own <= now])
                continue
        total += now if now < before else now - before
        resets += now < before
    return total, resets
