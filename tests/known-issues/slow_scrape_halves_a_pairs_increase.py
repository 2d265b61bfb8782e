"""One slow scrape at a change of replica takes half of a day's increase. The clocks are right.

Replica a covers the first 13 hours and b the last 12, as when a pod is replaced. They scrape each
minute, 8 s apart, and a's last scrape reads the target 9 s after its date. `increase(x[1d])` should
be 86,400, as in 0.6.0 and with --control, where that scrape is quick. It is about 46,800, a's
alone. docs/ha-pairs.md states the rule ("Reads the fullest replica alone"), but not that it can
drop hours that no other replica has. A skew of 10 s does the same at 15 s scrapes.

Cause: `Pair::revise` (crates/promql/src/scan/replicas/mod.rs) answers one denied step by reading
one replica in the whole window. Leaving out the one reading, as the fixed series does, would do.
"""

import sys

from lab import Lab, expect_failure
from senders import now_ms, series, value, write

HOUR, DAY = 3600, 86_400


def trial(lab: Lab) -> tuple[bool, str]:
    (node,) = lab.start_nodes(1)
    start = now_ms() - (DAY + 120) * 1000
    for replica, seconds in (("a", range(1, 13 * HOUR, 60)), ("b", range(12 * HOUR + 9, DAY, 60))):
        counts = list(seconds)
        if replica == "a" and "--control" not in sys.argv:
            counts[-1] += 9
        labels = {"__name__": "orders_total", "job": "shop", "__replica__": replica}
        samples = zip((start + at * 1000 for at in seconds), counts, strict=True)
        assert write(node, [series(labels, samples)])[0] == 204
    increase = value(node, "increase(orders_total[1d])", start + DAY * 1000)
    return abs(increase - DAY) < 100, f"expected an increase of {DAY}; got {increase:.0f}"


if __name__ == "__main__":
    expect_failure(trial)
