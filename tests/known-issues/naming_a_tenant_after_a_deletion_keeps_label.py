"""Naming a tenant before its backfill, as `shop: {}`, should give that the rules of `limits`.

The load looks for a tenant's oldest sample only if the policy has no terms for it. But a deletion
or an import of lines gives it terms too. So after a trial's series are deleted, naming the tenant
does nothing, and its backfill is stored with the dropped label.
The cause is in crates/treering/src/serve/limits/mod.rs (apply, `contains_key`).
"""

import contextlib
import http.client
import json
import sys
import time

from lab import PROTOBUF, Lab, expect_failure
from senders import now_ms, series, snappy, write

HOUR_MS = 3_600_000


def as_shop(node: int, method: str, path: str, body: bytes | None = None) -> str:
    headers = {"X-Scope-OrgID": "shop"}
    if body:
        headers |= PROTOBUF | {"Content-Encoding": "snappy"}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node, timeout=40)) as link:
        link.request(method, path, body, headers)
        reply = link.getresponse()
        text = reply.read().decode()
        assert reply.status in (200, 204), text
        return text


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    now = now_ms()

    def load(overrides: dict[str, object]) -> None:
        file = lab.folder / "limits.yaml"
        file.write_text(json.dumps({"limits": {"drop_labels": ["email"]}, "overrides": overrides}))
        lab.command(node, "limits", str(file))
        time.sleep(2)

    def send(name: str, at_ms: int) -> None:
        body = snappy(series({"__name__": name, "email": "ann@example.com"}, [(at_ms, 1)]))
        as_shop(node, "POST", "/api/v1/write", body)

    write(node, [series({"__name__": "up"}, [(now - 2 * HOUR_MS, 1), (now, 1)])])
    load({})
    send("trial", now_ms())
    if "--control" not in sys.argv:
        as_shop(node, "POST", "/api/v1/admin/tsdb/delete_series?match[]=trial")
    load({"shop": {}})
    send("orders", now - HOUR_MS)
    path = f"/api/v1/series?match[]=orders&start={now // 1000 - 7200}"
    stored = json.loads(as_shop(node, "GET", path))["data"]
    return stored == [{"__name__": "orders"}], f"the backfill is stored as {stored}"


expect_failure(trial)
