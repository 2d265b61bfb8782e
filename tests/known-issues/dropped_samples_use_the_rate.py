"""Samples that a rule drops should not use their tenant's rate.

The rate is charged before the rules run.
"""

from lab import Lab, call, expect_failure
from senders import now_ms, series, snappy

REQUESTS = 12


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    rule = {"source_labels": ["__name__"], "regex": "debug", "action": "drop"}
    lab.set_limits(node, ingestion_rate=1000, metric_relabel_configs=[rule])
    statuses = []
    for _ in range(REQUESTS):
        names = ["kept"] * 10 + ["debug"] * 5000
        labels = ({"__name__": name, "n": str(n)} for n, name in enumerate(names))
        body = b"".join(series(pairs, [(now_ms(), 1)]) for pairs in labels)
        statuses.append(call(node, "/api/v1/write", snappy(body))[0])
    return 503 not in statuses, f"{statuses.count(503)} of {REQUESTS} requests of 10 get 503"


expect_failure(trial)
