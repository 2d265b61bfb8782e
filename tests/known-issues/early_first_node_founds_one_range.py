"""A new cluster should take the series that fit its writers together.

The first of three nodes on loopback is ready before the others start. It founds the cluster with
one range, so all series count towards one writer's limit.
"""

import time

from lab import Lab, answer, expect_failure, metrics, point, until_ok

LIMIT = "--tenant-series=1000"
METRICS, PODS = 100, 15


def trial(lab: Lab) -> tuple[bool, str]:
    [first] = lab.start_nodes(1, LIMIT)
    lab.start_nodes(2, LIMIT)
    until_ok(first, "/api/v1/labels")
    ranges = len(lab.status(first)["epochs"][0]["databases"])
    now = time.time()
    points = [point(now, pod=str(n)) for n in range(PODS)]
    body = metrics(*({"name": f"m{n}", "gauge": {"dataPoints": points}} for n in range(METRICS)))
    status, text = answer(first, "/v1/metrics", body)
    return status == 200 and "rejected" not in text, f"with {ranges} range(s): {text[:200]}"


expect_failure(trial)
