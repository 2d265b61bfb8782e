"""A 503 to senders should resolve no alert, for an hour.

An alert waits for the refused senders of its own tenants only. If it reads a series that a group
with `source_tenants` records, it gives up after five minutes, and resolves although the sender is
alive and still refused. An alert that has `source_tenants` itself goes on firing.
The cause is in crates/rules/src/watermark.rs (flows_behind). This takes about seven minutes.
"""

import contextlib
import http.client
import json
import time

from lab import PROTOBUF, Lab, expect_failure, until_ok, wait_for
from senders import now_ms, series, snappy

REFUSED_FOR_SECS = 370


def send(node: int, samples: list[tuple[int, float]], name: str = "broken") -> int:
    headers = PROTOBUF | {"Content-Encoding": "snappy", "X-Scope-OrgID": "shop"}
    body = snappy(series({"__name__": name}, samples))
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node, timeout=20)) as link:
        link.request("POST", "/api/v1/write", body, headers)
        return link.getresponse().status


def firing(node: int) -> set[str]:
    alerts = json.loads(until_ok(node, "/api/v1/alerts"))["data"]["alerts"]
    return {alert["labels"]["alertname"] for alert in alerts if alert["state"] == "firing"}


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    limits = lab.folder / "limits.yaml"
    limits.write_text(json.dumps({"overrides": {"shop": {"ingestion_rate": 10}}}))
    lab.command(node, "limits", str(limits))
    expr = "sum(last_over_time(broken[15s]))"
    across = [{"record": "all:broken", "expr": expr}, {"alert": "Direct", "expr": expr}]
    groups = [
        {"name": "across", "interval": "5s", "source_tenants": ["shop"], "rules": across},
        {"name": "own", "interval": "5s", "rules": [{"alert": "Recorded", "expr": "all:broken"}]},
    ]
    file = lab.folder / "rules.yml"
    file.write_text(json.dumps({"groups": groups}))
    lab.command(node, "rules", "load", str(file))
    wait_for("both alerts", lambda: send(node, [(now_ms(), 1)]) and len(firing(node)) == 2)

    began = time.monotonic()
    owed: list[tuple[int, float]] = []
    refusals = 0
    while time.monotonic() - began < REFUSED_FOR_SECS and len(alerts := firing(node)) == 2:
        now = now_ms()
        send(node, [(now - n, 1) for n in range(10_000)], "flood")
        owed.append((now, 1))
        if send(node, owed) == 503:
            refusals += 1
        else:
            owed.clear()
        time.sleep(2)
    seconds = time.monotonic() - began
    seen = f"after {seconds:.0f} s, {refusals} refusals and {len(owed)} owed, {alerts} fire"
    return len(alerts) == 2, seen


expect_failure(trial)
