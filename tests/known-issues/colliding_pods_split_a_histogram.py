"""Of two histograms that relabelling makes alike, one should be stored whole.

The first request has one pod's low buckets and the other's high ones, and each is judged by itself.
"""

from lab import Lab, expect_failure
from senders import now_ms, series, value, write

RATES = {"quiet": 1, "busy": 100}
REQUESTS = [
    [("quiet", "0.1"), ("busy", "10"), ("busy", "+Inf")],
    [("busy", "0.1"), ("quiet", "10"), ("quiet", "+Inf")],
]


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, drop_labels=["pod"])
    first_ms = now_ms() - 240_000
    for scrape in range(12):
        for request in REQUESTS:
            buckets = (
                series(
                    {"__name__": "seconds_bucket", "pod": pod, "le": bound},
                    [(first_ms + scrape * 15_000 + len(pod), scrape * RATES[pod])],
                )
                for pod, bound in request
            )
            write(node, buckets)
    p90 = value(node, "histogram_quantile(0.9, rate(seconds_bucket[2m]))", first_ms + 170_000)
    return p90 <= 0.1, f"requests that all took under 0.1 s have a p90 of {p90}"


expect_failure(trial)
