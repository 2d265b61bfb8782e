"""A scan over times that a raised retention brought back lacks records, and gives no warning.

If any expired records had been deleted, "a query that reaches their times says so ... in a
`Warning` header" (docs/retention.md). LogQL's reply has it. That of `/scan/logs.parquet` for the
same lines and times is 200 with none, and so are those of metrics. With --control the retention
is never shortened, and the scan is whole. It takes about three minutes.

Cause: `govern` (crates/query/src/frontend.rs) sets the header from the query's stats once the
handler has returned. A scan's handler returns a stream before it has read those times, so
`note_holes` (crates/node/src/reader/holes.rs) runs too late.
"""

import contextlib
import http.client
import sys
import time
import urllib.parse

from lab import Lab, expect_failure, until_ok
from senders import streams

EXPIRY_SECONDS = 150


def ask(node: int, path: str, now: int) -> tuple[bool, int]:
    """Whether the reply warns, and its length."""
    params = {"query": '{app="cart"}', "start": now - 40_000, "end": now}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", node, timeout=20)) as link:
        link.request("GET", f"{path}?{urllib.parse.urlencode(params)}")
        reply = link.getresponse()
        assert reply.status == 200, reply.read()
        return reply.getheader("Warning") is not None, len(reply.read())


def trial(lab: Lab) -> tuple[bool, str]:
    (node,) = lab.start_nodes(1, "--flush-interval", "3s", "--query-timeout", "3s")
    now = int(time.time())
    lines = (({"app": "cart"}, (now - 36_000 + n) * 10**9, f"order {n}") for n in range(100))
    until_ok(node, "/loki/api/v1/push", streams(lines))
    time.sleep(8)
    _, whole_bytes = ask(node, "/scan/logs.parquet", now)
    if "--control" not in sys.argv:
        lab.command(node, "settings", "--retention", "2h", "--delete-older")
        time.sleep(EXPIRY_SECONDS)
    lab.command(node, "settings", "--retention", "40d")
    time.sleep(5)
    logql_warns, _ = ask(node, "/loki/api/v1/query_range", now)
    scan_warns, scanned_bytes = ask(node, "/scan/logs.parquet", now)
    seen = f"the scan has {scanned_bytes} of {whole_bytes} bytes; {logql_warns=}, {scan_warns=}"
    return scan_warns or not logql_warns, seen


if __name__ == "__main__":
    expect_failure(trial)
