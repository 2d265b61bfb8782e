"""An import should copy every delta.

The target's rules give two metrics one name, and it has the first one's delta already. The import
takes the second one's for a lookalike of that, and leaves it out with an error.
"""

import json
import subprocess
import time

from lab import STORE_URL, Lab, expect_failure, metrics, point, store_metrics, until_ok

NAMES = ["orders_web", "orders_app"]
RENAME = {
    "source_labels": ["__name__"],
    "regex": "orders_.+",
    "target_label": "__name__",
    "replacement": "orders",
}


def delta(name: str, at: int) -> dict[str, object]:
    points = [point(at) | {"startTimeUnixNano": f"{at - 10}000000000"}]
    total = {"aggregationTemporality": 1, "isMonotonic": True, "dataPoints": points}
    return {"name": name, "sum": total}


def trial(lab: Lab) -> tuple[bool, str]:
    [source] = lab.start_nodes(1)
    lab.store_url = f"{STORE_URL}-target"
    [target] = lab.start_nodes(1)
    lab.set_limits(target, metric_relabel_configs=[RENAME])
    at = int(time.time()) - 1800
    store_metrics(source, metrics(*(delta(name, at) for name in NAMES)))
    store_metrics(target, metrics(delta(NAMES[0], at)))

    command = [lab.binary, "import", f"http://127.0.0.1:{source}"]
    command += [f"--url=http://127.0.0.1:{target}", f"--start={at - 60}", f"--end={at + 60}"]
    result = subprocess.run(command, check=False, env=lab.env, capture_output=True, text=True)
    query = 'sum(sum_over_time({__name__=~"orders.*"}[5m])) or vector(0)'
    reply = json.loads(until_ok(target, "/api/v1/query", query=query, time=at + 60))
    if result.returncode and "--distinct-deltas" not in result.stderr:
        raise RuntimeError(result.stderr)
    total = int(reply["data"]["result"][0]["value"][1])
    return total == len(NAMES), f"{total} of {len(NAMES)} deltas came: {result.stderr.strip()}"


expect_failure(trial)
