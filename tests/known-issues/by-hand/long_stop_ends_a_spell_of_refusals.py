"""Neither an outage nor a 503 to senders should resolve an alert, even one after the other.

A spell of refusals runs out by the clock, at most 60 s after its last, even if no node ran
meanwhile. So after a longer stop only the outage holds alerts, the refused times before it are
settled as empty, and the alert resolves although its sender has had no chance.
The cause is in crates/core/src/setbacks.rs (inherit, owed_from_ms). This takes two minutes.
"""

import json
import sys
import time

from lab import Lab, call, expect_failure, until_ok, wait_for
from senders import now_ms, series, snappy


def trial(lab: Lab) -> tuple[bool, str]:
    [node] = lab.start_nodes(1)
    lab.set_limits(node, ingestion_rate=10)
    rule = {"alert": "Broken", "expr": "last_over_time(broken[6s])"}
    file = lab.folder / "rules.yml"
    file.write_text(json.dumps({"groups": [{"name": "g", "interval": "2s", "rules": [rule]}]}))
    lab.command(node, "rules", "load", str(file))

    def send(name: str, times: list[int]) -> int:
        body = snappy(series({"__name__": name}, [(at, 1) for at in times]))
        return call(node, "/api/v1/write", body)[0]

    def fires() -> bool:
        return "firing" in until_ok(node, "/api/v1/alerts")

    def be_refused(seconds: float) -> None:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            send("flood", [now_ms() - n for n in range(10_000)])
            assert send("broken", [now_ms()]) in (0, 503)
            time.sleep(1)

    wait_for("the alert", lambda: send("broken", [now_ms()]) == 204 and fires())
    be_refused(20)
    assert fires()
    lab.kill(node)
    time.sleep(stop := 5 if "--control" in sys.argv else 62)
    [node] = lab.start_nodes(1)
    be_refused(25)
    is_firing = fires()
    outcome = "still fires" if is_firing else "has resolved"
    return is_firing, f"after refusals, a stop of {stop} s and more refusals, the alert {outcome}"


expect_failure(trial)
