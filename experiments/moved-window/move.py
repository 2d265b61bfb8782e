"""Times 30-day queries whose window moves, with kept results and without, and compares the answers.

Usage: move.py URL
"""

import json
import math
import statistics
import sys
import time
import urllib.parse
import urllib.request
from typing import Any

DAY_S = 86_400
STEP_S = 1800
MOVES = 20


def get(url: str, headers: dict[str, str]) -> bytes:
    request = urllib.request.Request(url, headers={"X-Scope-OrgID": "bench", **headers})
    with urllib.request.urlopen(request) as reply:
        return bytes(reply.read())


def cpu_s(url: str) -> float:
    lines = get(f"{url}/metrics", {}).decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith("process_cpu_sec"))


def points(body: bytes) -> list[tuple[float, float]]:
    result: list[dict[str, Any]] = json.loads(body)["data"]["result"]
    pairs = [pair for series in result for pair in series.get("values") or [series["value"]]]
    return [(pair[0], float(pair[1])) for pair in pairs]


def compare(url: str, name: str, call: str, moves: list[dict[str, object]]) -> None:
    addresses = [f"{url}/api/v1/{call}?{urllib.parse.urlencode(move)}" for move in moves]
    answers = []
    for label, headers in (("kept", {}), ("not kept", {"Cache-Control": "no-store"})):
        get(addresses[0], headers)
        cpu_before, bodies, times_ms = cpu_s(url), [], []
        for address in addresses[1:]:
            began = time.perf_counter()
            bodies.append(get(address, headers))
            times_ms.append((time.perf_counter() - began) * 1000)
        cpu_ms = (cpu_s(url) - cpu_before) * 1000 / len(bodies)
        print(
            f"{name}, {label}: median {statistics.median(times_ms):.1f} ms, {cpu_ms:.1f} ms of CPU"
        )
        answers.append([point for body in bodies for point in points(body)])
    assert answers[0], "there was no answer"
    for (own_time, own), (other_time, other) in zip(*answers, strict=True):
        is_same = math.isclose(own, other, rel_tol=1e-9) or math.isnan(own) and math.isnan(other)
        assert own_time == other_time and is_same, (own_time, own, other)


def main(url: str) -> None:
    now = int(time.time()) - 10
    counts = json.loads(get(f"{url}/api/v1/query?query=topk(1,count(up)by(job))", {}))
    largest = counts["data"]["result"][0]
    job = f'job="{largest["metric"]["job"]}"'
    print(f"{job} has {largest['value'][1]} pods")

    def errors(width: str) -> str:
        failed = f'sum(rate(http_requests_total{{{job},code=~"5.."}}[{width}]))'
        return f"{failed} / sum(rate(http_requests_total{{{job}}}[{width}]))"

    buckets = f"sum by (le) (rate(http_request_duration_seconds_bucket{{{job}}}[30m]))"
    panels = {"error ratio": errors("30m"), "quantile": f"histogram_quantile(0.9, {buckets})"}
    for name, query in panels.items():
        ends = [now - back * STEP_S for back in range(MOVES, -1, -1)]
        moves: list[dict[str, object]] = [
            {"query": query, "start": end - 30 * DAY_S, "end": end, "step": STEP_S} for end in ends
        ]
        compare(url, f"{name} panel", "query_range", moves)
    minutes = range(MOVES, -1, -1)
    compare(
        url,
        "[30d] rule",
        "query",
        [{"query": errors("30d"), "time": now - 60 * m} for m in minutes],
    )


if __name__ == "__main__":
    main(sys.argv[1])
