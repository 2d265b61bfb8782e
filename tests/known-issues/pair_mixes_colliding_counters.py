"""Of two counters that relabelling makes alike, queries should see one.

Each replica of an HA pair reaches another pod first, and collisions are judged by replica.
"""

from lab import Lab, expect_failure
from senders import now_ms, series, value, write

SCRAPES = 40
COUNTS = {"small": 1000, "large": 50_000}
TURNS = [("a", "small"), ("a", "large"), ("b", "large"), ("b", "small")]
OUTAGES = {"a": range(22, 28), "b": range(30, 36)}


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["pod"])
    first_ms = now_ms() - SCRAPES * 15_000
    for scrape in range(SCRAPES):
        scraped = (
            series(
                {"__name__": "orders_total", "pod": pod, "__replica__": replica},
                [(first_ms + scrape * 15_000 + turn * 3000, COUNTS[pod] + scrape)],
            )
            for turn, (replica, pod) in enumerate(TURNS)
            if scrape not in OUTAGES[replica]
        )
        write(node, scraped)
    spread = "max_over_time(orders_total[10m:15s]) - min_over_time(orders_total[10m:15s])"
    grown = value(node, spread, now_ms())
    return grown <= SCRAPES, f"the graph of counters that grow by {SCRAPES} spans {grown:.0f}"


expect_failure(trial)
