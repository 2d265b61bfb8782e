"""An aggregation should need memory only for its result.

Its series pass through `label_replace` twice, or it uses `without` or `topk`. The querier then
holds them all. With one `label_replace` under `by`, the same series fit.
"""

import time

from lab import Lab, answer, expect_failure, gauge, point, store_metrics, until_ok

SERIES, SERIES_PER_WRITE = 30_000, 3_000
ONCE = 'label_replace(load, "area", "$1", "zone", "(.*)")'
QUERIES = {
    "twice": f'sum by (site) (label_replace({ONCE}, "site", "$1", "area", "(.*)"))',
    "without": f"sum without (pod) ({ONCE})",
    "topk": f"topk(1, {ONCE})",
}


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, "--query-memory=4MiB")
    now = int(time.time())
    for first in range(0, SERIES, SERIES_PER_WRITE):
        pods = range(first, first + SERIES_PER_WRITE)
        points = (point(now, pod=str(pod), zone=str(pod % 3)) for pod in pods)
        store_metrics(node, gauge("load", points))
    until_ok(node, "/api/v1/query", query=f"sum by (area) ({ONCE})", time=now)
    statuses = {
        name: answer(node, "/api/v1/query", query=query, time=now)[0]
        for name, query in QUERIES.items()
    }
    return 422 not in statuses.values(), f"the queries got {statuses}"


expect_failure(trial)
