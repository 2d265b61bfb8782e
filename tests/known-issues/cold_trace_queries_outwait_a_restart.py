"""No query should wait over 2 s in a rolling restart.

A node that has just started has no older spans in its cache. It searches whole traces of two hours
ago in 16 ranges, which is what four writers have.
"""

import os
import time

from lab import Lab, call, expect_failure, until_ok

RANGES, SERVICES = 16, 128
AGE_SECONDS = 7200


def batch(service: int) -> dict[str, object]:
    at = str(time.time_ns() - AGE_SECONDS * 10**9)
    span: dict[str, object] = {"traceId": os.urandom(16).hex(), "spanId": os.urandom(8).hex()}
    span |= {"name": "get", "startTimeUnixNano": at, "endTimeUnixNano": at}
    name = {"key": "service.name", "value": {"stringValue": f"s{service}"}}
    return {"resource": {"attributes": [name]}, "scopeSpans": [{"spans": [span]}]}


def trial(lab: Lab) -> tuple[bool, str]:
    lab.init(RANGES)
    [node] = lab.start_nodes(1, "--flush-interval=1s")
    until_ok(node, "/v1/traces", {"resourceSpans": [batch(n) for n in range(SERVICES)]})
    time.sleep(8)
    lab.kill(node)
    [node] = lab.start_nodes(1)
    # This waits for every database to open, and reads no spans.
    until_ok(node, "/api/v1/labels")
    time.sleep(3)

    def ask() -> float:
        began = time.monotonic()
        at = int(time.time()) - AGE_SECONDS
        query = '{name="get"} | count() > 1'
        status, text = call(node, "/api/search", q=query, start=at - 600, end=at + 600)
        if status != 200 or "traceID" in text:
            raise RuntimeError(f"the search got {status}: {text[:200]}")
        return time.monotonic() - began

    cold, warm = ask(), ask()
    return cold <= 2, f"a search took {cold:.1f} s, and then {warm:.1f} s"


expect_failure(trial)
