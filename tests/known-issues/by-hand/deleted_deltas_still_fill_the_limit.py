"""Once a deletion of all their samples is processed, series should leave room for others.

The claims of OTLP deltas are series of the tenant `NAME/deltas`, which has the same limit, and the
deletion of the deltas ends none of them. So with 0 active series of 100, new deltas are refused.
The cause is in crates/database/src/gc/erasure.rs (forget_series). This takes over a minute.
"""

import json
import sys
import time
import urllib.parse
import urllib.request

from lab import Lab, answer, expect_failure, until_ok, wait_for
from senders import count_at, sums


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1, "--query-timeout", "5s")
    lab.set_limits(node, max_global_series_per_user=100)

    def send(label: str, count: int) -> int:
        points = [count_at(time.time_ns(), 1, **{label: str(n)}) for n in range(count)]
        body = {"resourceMetrics": [sums({"service.instance.id": "0"}, points, is_delta)]}
        status, text = answer(node, "/v1/metrics", body)
        assert status == 200, text
        return int(json.loads(text).get("partialSuccess", {}).get("rejectedDataPoints", 0))

    is_delta = "--control" not in sys.argv
    assert send("user", 95) == 0
    time.sleep(2)
    url = f"http://127.0.0.1:{node}/api/v1/admin/tsdb/delete_series"
    form = urllib.parse.urlencode({"match[]": '{user=~".+"}'}).encode()
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, form).close()
    wait_for("the deletion", lambda: "processed" in until_ok(node, "/api/v1/deletions"))
    time.sleep(3)
    active = json.loads(until_ok(node, "/api/v1/user_stats"))["usage"]["active_series"]
    refused = send("route", 50)
    return refused == 0, f"with {active} active series of 100, {refused} of 50 new were refused"


expect_failure(trial)
