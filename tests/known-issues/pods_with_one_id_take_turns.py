"""Two senders should never write one series in silence.

Their resources differ only in a pod's label, which is left out of the series.
"""

from lab import Lab, answer, expect_failure
from senders import count_at, now_ms, sums, value


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    first_ms = now_ms() - 200_000
    for step in range(20):
        for offset_ms, track, base in [(0, "stable", 1000), (3000, "canary", 50_000)]:
            resource = {"service.instance.id": "shop-0", "k8s.pod.label.track": track}
            point = count_at((first_ms + step * 10_000 + offset_ms) * 10**6, base + step)
            answer(node, "/v1/metrics", {"resourceMetrics": [sums(resource, [point], False)]})
    grown = value(node, "sum(increase(orders_total[3m]))", first_ms + 195_000)
    return grown <= 40, f"two counters that each grew by 18 have an increase of {grown:.0f}"


expect_failure(trial)
