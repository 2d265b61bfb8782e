"""Sends random OTLP metrics to a new cluster of 0.4.0, and keeps them with what it stored.

Usage: make.py URL SPELLINGS [SEED]
The cluster needs `--retention 36500d`, and SPELLINGS is the folder of its default tenant's spellings.
"""

import gzip
import json
import pathlib
import random
import shutil
import sys
import urllib.parse
import urllib.request
from typing import Any

START = 1_700_000_040
SOURCES: list[dict[str, Any]] = [
    {"service.instance.id": "1"},
    {"service.instance.id": 1},
    {"service.instance.id": "2", "k8s.pod.label.role": "leader"},
    {"k8s.pod.name": "p", "host.ip": "10.0.0.1"},
    {"host.name": "h"},
    {},
]
ATTRIBUTES: list[dict[str, Any]] = [
    {},
    {"tier": ""},
    {"a.b": "1"},
    {"a_b": "1"},
    {"a_b": 1},
    {"a.b": "x;y", "a_b": "z"},
    {"a.b": "x", "a_b": "y;z"},
    {"instance": "db"},
    {"le": "+Inf"},
    {"quantile": "0.5"},
]
# Each has a name, a unit, a field of data and that field's settings.
METRICS: list[tuple[str, str, str, dict[str, Any]]] = [
    ("m.n", "", "gauge", {}),
    ("m_n", "", "gauge", {}),
    ("calls", "{call}", "sum", {"aggregationTemporality": 2, "isMonotonic": True}),
    ("calls", "{calls}", "sum", {"aggregationTemporality": 2, "isMonotonic": True}),
    ("active", "1", "sum", {"aggregationTemporality": 2}),
    ("orders", "{order}", "sum", {"aggregationTemporality": 1}),
    ("orders", "", "sum", {"aggregationTemporality": 1}),
    ("waits", "", "histogram", {"aggregationTemporality": 1}),
    ("waits_bucket", "", "gauge", {}),
    ("sizes", "", "summary", {}),
    ("sizes", "", "gauge", {}),
]


def attributes(pairs: dict[str, Any]) -> list[Any]:
    return [
        {"key": key, "value": {"stringValue" if isinstance(value, str) else "intValue": value}}
        for key, value in pairs.items()
    ]


def export(dice: random.Random, second: int) -> Any:
    source = {"service.name": dice.choice(["shop", "cart"]), **dice.choice(SOURCES)}
    end = second * 10**9 + (0 if "service.instance.id" in source else 1234)
    metrics = []
    for name, unit, field, settings in dice.sample(METRICS, 4):
        points = []
        for pairs in dice.sample(ATTRIBUTES, 3):
            # A second delta of one millisecond has to move.
            is_delta = settings.get("aggregationTemporality") == 1
            for value in dice.sample(range(1, 9), dice.choice([1, 2]) if is_delta else 1):
                point: dict[str, Any] = {"asInt": value}
                if field == "histogram":
                    point = {"count": value, "explicitBounds": [1], "bucketCounts": [1, value - 1]}
                elif field == "summary":
                    point = {"count": value, "quantileValues": [{"quantile": 0.5, "value": 1}]}
                times = {"startTimeUnixNano": end - 10**9, "timeUnixNano": end}
                points.append({**point, **times, "attributes": attributes(pairs)})
        metrics.append({"name": name, "unit": unit, field: {**settings, "dataPoints": points}})
    scope = {"name": "app", "version": dice.choice(["1", "1", "2"])}
    scopes = [{"scope": scope, "metrics": metrics}]
    return {"resource": {"attributes": attributes(source)}, "scopeMetrics": scopes}


def keep(name: str, rows: list[Any]) -> None:
    text = "".join(json.dumps(row) + "\n" for row in rows)
    pathlib.Path(name).write_bytes(gzip.compress(text.encode(), mtime=0))


def main(url: str, spellings: str, seed: str = "1") -> None:
    dice = random.Random(int(seed))
    requests = [[export(dice, START + 4 * n + 2 * step) for step in range(2)] for n in range(30)]
    for resources in requests:
        body = json.dumps({"resourceMetrics": resources}).encode()
        post = urllib.request.Request(
            url + "/v1/metrics", body, {"Content-Type": "application/json"}
        )
        assert json.load(urllib.request.urlopen(post)) == {}
    query = urllib.parse.urlencode({"query": '{job!=""}[1h]', "time": START + 600})
    found = json.load(urllib.request.urlopen(f"{url}/api/v1/query?{query}"))["data"]["result"]
    samples = [
        [series["metric"], round(time * 1000), int(value)]
        for series in found
        for time, value in series["values"]
    ]
    keep("requests.jsonl.gz", requests)
    keep("samples.jsonl.gz", samples)
    shutil.copytree(spellings, "spellings", dirs_exist_ok=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
