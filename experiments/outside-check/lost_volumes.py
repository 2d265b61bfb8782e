"""Look-ups must not change when epochs are archived, nor when the archive is damaged and restored."""

import json
import struct
import sys
import time
from typing import Any

from moving import START, T0, stored
from processes import Processes, arguments, attributes, field, series, span, varint, wait_for

SELECTORS = [
    '{pod="p1"}',
    '{pod=~"p1|p2"}',
    '{pod=~"(?i)P1"}',
    '{pod=~"p1|",job="j"}',
    '{pod!="p1",job="j"}',
    '{__replica__="b"}',
    '{prometheus_replica="x"}',
    '{__name__=~"u.*"}',
    '{job="j",gone=""}',
    '{job="otlp"}',
    '{__tenant_id__="bank",job="j"}',
    '{__replica_labels__=~".+"}',
    '{"a.b"="é"}',
    '{le="1"}',
    '{le="1.0"}',
]


def fill(cluster: Processes, tenant: str, hour: int) -> None:
    client, nanos = cluster.client(0, tenant), T0 + (hour * 3600 + 60) * 10**9
    millis, labels = nanos // 10**6, {"job": "j", "pod": f"p{hour}"}
    exemplar = field(1, field(1, b"id") + field(2, b"7")) + b"\x11" + struct.pack("<d", 1)
    exemplar = field(3, exemplar + b"\x18" + varint(millis))
    for more in ({"__replica__": "b"}, {"prometheus_replica": "x"}, {"a.b": "é"}, {"le": "1"}):
        stored(client.samples(series(labels | more | {"__name__": "up"}, [(millis, 1)], exemplar)))
    stored(client.samples(series({"__name__": "bare", "only": "exemplars"}, [], exemplar)))
    point = {"startTimeUnixNano": str(nanos - 99), "timeUnixNano": str(nanos + 7), "asInt": "3"}
    delta = {"aggregationTemporality": 1, "isMonotonic": True, "dataPoints": [point]}
    metrics = [{"metrics": [{"name": f"calls{hour}", "description": "Calls", "sum": delta}]}]
    own = {
        "resource": {"attributes": attributes({"service.name": "otlp"})},
        "scopeMetrics": metrics,
    }
    stored(client.post("/v1/metrics", {"resourceMetrics": [own]}))
    if hour % 2:
        stored(client.lines(labels, [[str(nanos), "a line"]]))
        stored(client.spans(f"s{hour}", [span(1, hour, nanos, 5)]))


def answers(cluster: Processes) -> dict[str, Any]:
    times: dict[str, Any] = {"start": START, "end": START + 4 * 3600}
    paths = [
        "/api/v1/labels",
        "/api/v1/metadata",
        "/api/v1/label/pod/values",
        "/loki/api/v1/labels",
        "/api/traces/1",
        "/api/search/tag/service.name/values",
        "/jaeger/api/services",
    ]
    asked = [(path, times) for path in paths]
    for own in [*SELECTORS, '{only="exemplars"}']:
        asked.append(("/api/v1/query", {"query": f"{own}[4h]", "time": times["end"]}))
        asked.append(("/api/v1/query_exemplars", times | {"query": own}))
        asked += [(f"/api/v1/{path}", times | {"match": own}) for path in ("series", "labels")]
    # Tempo's `metrics` say what was read, which may change.
    return {
        f"{tenant} {path} {more}": cluster.client(0, tenant).json(path, **more) | {"metrics": None}
        for tenant in ("shop", "shop|bank")
        for path, more in asked
    }


def panel(cluster: Processes) -> list[str]:
    query, client = 'sum(count_over_time({job="j"}[1h]))', cluster.client(0, "late")
    reply = client.json(
        "/loki/api/v1/query_range", query=query, start=START, end=START + 7200, step=3600
    )
    return [value for _, value in reply["data"]["result"][0]["values"]]


def main() -> bool:
    args, differences = arguments(__doc__).parse_args(), list[str]()
    with Processes(args, "--memory 1GiB --quiet-after 8s --flush-interval 2s") as cluster:

        def compare(when: str) -> None:
            found = answers(cluster)
            own = [
                f"{key}: {found[key]}, not {old}"
                for key, old in wanted.items()
                if found[key] != old
            ]
            print(f"{when}: {len(own)} of {len(wanted)} differ", *own[:5], sep="\n  ", flush=True)
            differences.extend(own)

        def archived() -> int:
            return json.dumps(cluster.client(0, "any").json("/admin/status")).count('"archived": {')

        starts = (time.gmtime(START + 3600 * hour) for hour in (0, 1, 2, 3, 4.1, 4.2, 4.3))
        ranges = [2, 2, 2, 2, 256, 256, 2]
        layout = [time.strftime(f"--history=%FT%TZ={n}", at) for n, at in zip(ranges, starts)]
        assert cluster.run("init", "--store", cluster.store(), *layout)[0] == 0
        cluster.flags += ["--log-interval", "10ms", "--query-timeout", "5s"]
        cluster.start(0)
        for tenant, hour in [("bank", 1), *(("shop", hour) for hour in range(4))]:
            fill(cluster, tenant, hour)
        stored(cluster.client(0, "late").lines({"job": "j"}, [[str(T0 + 1), "early"]]))
        wanted = answers(cluster)
        assert archived() == 0, "the first answers came too late"
        wait_for("the archive", lambda: archived() == 4, 120)
        # A panel is cached, and is next asked for when its epoch has been woken and archived again.
        assert [panel(cluster), panel(cluster)] == [["1"]] * 2
        stored(cluster.client(0, "late").lines({"job": "j"}, [[str(T0 + 2), "late"]]))
        wait_for("the waking", lambda: archived() < 4, 10)
        wait_for("the archive", lambda: archived() == 4, 120)
        assert panel(cluster) == ["2"], "a cached result is stale"
        compare("archived")
        for path in cluster.objects("archive"):
            cluster.remove(path)
        compare("with no volume")
        for command in (["fsck"], ["serve", "--listen", cluster.url(1)[7:]]):
            code, text = cluster.run(*command, "--store", cluster.store())
            print(command[0], text[-300:])
            assert code != 0 and "archive/" in text
        took = wait_for("the node to store them again", lambda: cluster.objects("archive"), 100)
        print(f"the volumes were back after {took:.0f} s")
        cluster.kill(0)
        cluster.start(0)
        compare("restarted")
    return not differences


if __name__ == "__main__":
    sys.exit(not main())
