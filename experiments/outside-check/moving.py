"""Imports awkward records into a second cluster, twice, and exports both. Needs `duckdb` and `promtool`.

Each case has a tenant of its own, and returns the rows that an export must have.
"""

import collections
import json
import math
import random
import struct
import subprocess
import sys
import time
from collections.abc import Callable
from typing import Any

from processes import Client, Processes, Reply, arguments, field, series, span, varint

SECOND = 10**9
START = int(time.time()) // 7200 * 7200 - 4 * 3600
T0 = START * SECOND
TEXTS = ["日本語 🙂", 'a"b\\c', "two\nlines\r", "\x00\x1b[31m", " ", '{"level":"warn"}', "\u2028"]
STALE = struct.unpack("<d", struct.pack("<Q", 0x7FF0000000000002))[0]
COLUMNS = {
    "metrics": "name, labels->>'k', coalesce(value::text, histogram->>'count')",
    "logs": "labels->>'k', line, metadata->>'m'",
    "traces": "trace_id, span_id, duration_ns, name",
}
Rows = list[tuple[Any, ...]]


def stored(reply: Reply) -> None:
    assert reply[0] // 100 == 2, reply


def push(client: Client, key: str, lines: list[tuple[int, str, str]], size: int = 500) -> Rows:
    values = [[str(nanos), text, {"m": more} if more else {}] for nanos, text, more in lines]
    for at in range(0, len(values), size):
        stored(client.lines({"k": key}, values[at : at + size]))
    return [(nanos, key, text, more or None) for nanos, text, more in lines]


def send_spans(client: Client, spans: list[tuple[int, int, int, int, str]]) -> Rows:
    for at in range(0, len(spans), 500):
        stored(
            client.spans(f"s{at}", [span(*own[:4], name=own[4]) for own in spans[at : at + 500]])
        )
    return [(at, f"{trace:032x}", f"{n:016x}", took, name) for trace, n, at, took, name in spans]


def metrics_odd(client: Client) -> Rows:
    rows: Rows = []
    values = [math.nan, -0.0, math.inf, STALE, 5e-324, 0.0, -math.inf]
    times = [START * 1000 + own for own in (0, 1, 7199999, 7200000, 7200001, 9000000, 14399999)]
    for name, key in zip(["up", "a.b", "a_b", "温度", "a:b", "x y", 'q"'], TEXTS):
        stored(client.samples(series({"__name__": name, "k": key}, list(zip(times, values)))))
        rows += [(t * 10**6, name, key, str(v)) for t, v in zip(times, values) if v is not STALE]
    return rows


def metrics_histograms(client: Client) -> Rows:
    def histogram(second: int, total: float, more: bytes = b"") -> bytes:
        buckets = b"\x08\x05" + field(11, b"\x10\x02") + field(12, b"\x04\x02")
        head = b"\x19" + struct.pack("<d", total) + b"\x78" + varint((START + second) * 1000)
        return field(4, head + (b"" if total is STALE else buckets) + more)

    custom = b"\x20\x69\x82\x01\x08" + struct.pack("<d", 0.5)
    every = [
        (1, 1.5, b""),
        (2, STALE, b""),
        (3, math.nan, b""),
        (4, 2, b"\x70\x03"),
        (5, 2, custom),
    ]
    more = b"".join(histogram(*own) for own in every)
    stored(client.samples(series({"__name__": "h"}, [(START * 1000, 5.0)], more)))
    return [(T0 + second * SECOND, "h", None, "5.0") for second in (0, 1, 3, 4, 5)]


def metrics_pair(client: Client) -> Rows:
    times = [(START + 7000 + 15 * step) * 1000 for step in range(60)]
    for replica, own in (("a", times[:20] + times[40:]), ("b", times[10:])):
        stored(
            client.samples(
                series({"__name__": "up", "__replica__": replica}, [(t, 1) for t in own])
            )
        )
    return [(millis * 10**6, "up", None, "1.0") for millis in times]


def metrics_deleted(client: Client) -> Rows:
    rows = metrics_odd(client)
    stored(client.ask("/api/v1/admin/tsdb/delete_series", "POST", match="up", end=START + 7200))
    return [row for row in rows if row[1] != "up" or row[0] > T0 + 7200 * SECOND]


def logs_odd(client: Client) -> Rows:
    times = [T0, T0 + 3600 * SECOND - 1, T0 + 3600 * SECOND, T0 + 14400 * SECOND - 1]
    lines = [(nanos, text, text) for nanos in times for text in ["", *TEXTS]]
    return [row for key in TEXTS for row in push(client, key, lines)]


def logs_deleted(client: Client) -> Rows:
    rows = logs_odd(client)
    stored(client.ask("/loki/api/v1/delete", "POST", query='{k=" "} |= "🙂"', start=START))
    return [row for row in rows if row[1] != " " or "🙂" not in row[2]]


def logs_whole_seconds(client: Client) -> Rows:
    return push(client, "web", [(T0 + n // 70 * SECOND, f"GET /{n % 3}", "") for n in range(12000)])


def logs_one_time(client: Client) -> Rows:
    return push(client, "job", [(T0 + 5, f"row {n}", "") for n in range(21000)])


def logs_twins(client: Client) -> Rows:
    lines = [(T0 + n // 4 * 10**6 + 10**6, "retrying", "") for n in range(12000)]
    return push(client, "storm", lines)


def logs_huge(client: Client) -> Rows:
    lines = [(T0 + n * 10**8 + 1, f"{n} " + "é" * 60000, "") for n in range(1500)]
    return push(client, "dump", lines, 20)


def traces_odd(client: Client) -> Rows:
    times = [T0, T0 + 3600 * SECOND - 1, T0 + 3600 * SECOND, T0 + 14400 * SECOND - 1]
    spans = [(n + 1, 1, nanos, 0, TEXTS[n]) for n, nanos in enumerate(times)]
    spans += [(2**128 - 1, n + 1, nanos, 5 * SECOND, "") for n, nanos in enumerate(times)]
    return send_spans(client, [*spans, (9, 1, T0, 4 * 3600 * SECOND, "a"), (9, 1, T0, 1, "b")])


def traces_deleted(client: Client) -> Rows:
    rows = traces_odd(client)
    stored(client.ask("/api/delete_traces", "POST", id="f" * 32))
    return [row for row in rows if row[1] != "f" * 32]


def traces_one_second(client: Client) -> Rows:
    return send_spans(client, [(random.getrandbits(128), 1, T0 + n, 5, "op") for n in range(5200)])


def traces_huge(client: Client) -> Rows:
    return send_spans(client, [(7, n + 1, T0 + n * 10**6, 5, "op") for n in range(120000)])


def check(cluster: Processes, case: Callable[[Client], Rows]) -> list[str]:
    tenant, problems = case.__name__, []
    signal, wanted = tenant.split("_")[0], collections.Counter(case(cluster.client(0, tenant)))

    def run(*words: str, node: int, start: float = 0, end: float = 14399.999) -> None:
        scope = f"--signal {signal} --tenant {tenant} --start {START + start} --end {START + end}"
        code, text = cluster.run(*words, *scope.split(), "--url", cluster.url(node))
        problems.extend([f"{words[0]} from {start} s: {text[-400:]}"] if code else [])

    # As if it had been stopped, and was then run again.
    run("import", cluster.url(0), node=1, end=3599.999)
    run("import", cluster.url(0), node=1)
    for node in (0, 1):
        folder = cluster.folder / f"export-{node}"
        run("export", str(folder), node=node, end=100)
        run("export", str(folder), node=node, start=100 * node)
        files = f"'{folder}/tenant={tenant}/{signal}/*.parquet'"
        command = [
            "duckdb",
            "-json",
            "-c",
            f"select epoch_ns(time), {COLUMNS[signal]} from {files}",
        ]
        rows = json.loads(subprocess.run(command, capture_output=True, check=False).stdout or "[]")
        found = collections.Counter(tuple(row.values()) for row in rows)
        for kind, own in (("lacks", wanted - found), ("adds", found - wanted)):
            problems += [f"cluster {node} {kind} {own.total()}: {str(own)[:300]}"] if own else []
    return problems


def federation(cluster: Processes) -> list[str]:
    client, now = cluster.client(0, "federated"), int(time.time() * 1000)
    for key, value in zip(TEXTS, [math.nan, -0.0, math.inf, STALE, 5e-324, 1e300, -math.inf]):
        stored(client.samples(series({"__name__": "a.b", "job": "j", "k.k": key}, [(now, value)])))
    for labels in (
        {"a.b": "1"},
        {"a_b": "1"},
        {"a.b": "1", "a_b": "2"},
        {"名前": "1", "場所": "2"},
    ):
        stored(client.samples(series({"__name__": "up", "job": "j"} | labels, [(now, 1)])))
    for name in ("温度", "湿度"):
        stored(client.samples(series({"__name__": name, "job": "j"}, [(now, ord(name[0]))])))
    status, text = client.ask("/federate", match='{job="j"}')
    lint = subprocess.run(
        ["promtool", "check", "metrics"], input=text, capture_output=True, check=False
    )
    is_sound = text.count(b'job="j"') == 12 and b"parsing error" not in lint.stderr
    return [] if is_sound else [f"{status} {text.decode()} {lint.stderr!r}"]


def main() -> bool:
    parser = arguments(__doc__)
    parser.add_argument("--only", default="")
    args, has_held = parser.parse_args(), True
    with Processes(args, "--memory 2GiB --flush-interval 5s --log-interval 20ms") as cluster:
        cluster.start(0)
        cluster.prefix = "second"
        cluster.start(1)
        for name, case in globals().items():
            if name.split("_")[0] in [*COLUMNS, "federation"] and args.only in name:
                problems = case(cluster) if case is federation else check(cluster, case)
                print(name, *problems or ["held"], sep="\n  ", flush=True)
                has_held &= not problems
    return has_held


if __name__ == "__main__":
    sys.exit(not main())
