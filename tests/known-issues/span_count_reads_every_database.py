"""A count of one service's spans should not read every database of every past epoch.

Spans are keyed by trace, and no epoch keeps counts by service.
"""

import os
import time

from lab import Lab, attributes, expect_failure, until_ok, wait_for

RANGES, PAST_EPOCHS, HOUR = 2, 4, 3600


def span(at: int) -> dict[str, object]:
    ids = {"traceId": os.urandom(16).hex(), "spanId": os.urandom(8).hex(), "name": "get"}
    return {**ids, "startTimeUnixNano": f"{at}000000000", "endTimeUnixNano": f"{at}001000000"}


def trial(lab: Lab) -> tuple[bool, str]:
    now = int(time.time())
    cutovers = [now - (n + 1) * HOUR for n in range(PAST_EPOCHS)]
    lab.init(RANGES, cutovers)
    [node] = lab.start_nodes(1, "--flush-interval=1s", "--quiet-after=2s")
    spans = [span(cutover - HOUR // 2) for cutover in cutovers for _ in range(32)]
    resource = {"attributes": attributes({"service.name": "shop"})}
    batch = {"resource": resource, "scopeSpans": [{"spans": spans}]}
    until_ok(node, "/v1/traces", {"resourceSpans": [batch]})

    def past_states() -> set[str]:
        past = lab.status(node)["epochs"][:-1]
        return {database["state"] for epoch in past for database in epoch["databases"]}

    wait_for("the past epochs to sleep", lambda: past_states() <= {"dormant", "archived"})
    query = '{resource.service.name="shop"} | count_over_time()'
    times = [f"--start={min(cutovers) - HOUR}", f"--end={max(cutovers) - 1}", "--step=1h"]
    cost = lab.explain(node, query, *times)
    visited = sum(database["epoch"] < PAST_EPOCHS for database in cost["databases"])
    past = RANGES * PAST_EPOCHS
    return visited < past, f"it read {cost['files_read']} files, in {visited} of {past} databases"


expect_failure(trial)
