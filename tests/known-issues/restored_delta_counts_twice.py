"""A delta that is sent again to a restored backup should count once, in whatever order it comes.

The backup has two deltas of one millisecond, and lacks their claims, whose database was not flushed yet.
See journal/bugs/restored-delta-lacks-its-claim.md.
"""

import json
import time

from lab import STORE_URL, Lab, expect_failure, until_ok

FLUSH_SECONDS = 20


def export(port: int, nanos: int, value: int, is_delta: bool = True) -> None:
    points = {"dataPoints": [{"timeUnixNano": str(nanos), "asInt": value}]}
    kind = {"sum": points | {"aggregationTemporality": 1}} if is_delta else {"gauge": points}
    resource = {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}}]}
    metrics = {"resource": resource, "scopeMetrics": [{"metrics": [{"name": "orders"} | kind]}]}
    until_ok(port, "/v1/metrics", {"resourceMetrics": [metrics]})


def total(port: int) -> int:
    reply = json.loads(until_ok(port, "/api/v1/query", query="sum(sum_over_time(orders[1h]))"))
    return int(reply["data"]["result"][0]["value"][1])


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(8)
    [port] = lab.start_nodes(1, "--flush-interval", f"{FLUSH_SECONDS}s")
    nanos = int(time.time()) * 10**9
    # A gauge makes no claim, so only the values' database begins its wait for a flush.
    export(port, nanos - 60 * 10**9, 0, is_delta=False)
    time.sleep(FLUSH_SECONDS / 2)
    deltas = [(nanos + 7, 1), (nanos + 500_007, 10)]
    for delta in deltas:
        export(port, *delta)
    time.sleep(FLUSH_SECONDS / 2 + 3)
    lab.kill(port)
    lab.run("backup", STORE_URL, f"{STORE_URL}-backup")

    lab.store_url = f"{STORE_URL}-backup"
    [port] = lab.start_nodes(1)
    restored = total(port)
    for delta in reversed(deltas):
        export(port, *delta)
    resent = total(port)
    return resent == 11, f"of 11 orders, the backup has {restored}, and {resent} after the resend"


expect_failure(trial)
