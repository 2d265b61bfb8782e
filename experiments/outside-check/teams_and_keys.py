"""A confined reader of a shared tenant must get what a tenant of only its records gives.

The shared tenant lies in many ranges of three nodes, which are killed in turn. The others lie in one
range of one node of --reference, so a fault of keys, caches or shortcuts shows as a difference too.
"""

import copy
import json
import math
import random
import re
import struct
import sys
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from moving import STALE
from processes import Client, Labels, Processes, arguments, attributes, field, series, span, varint

END = int(time.time()) // 60 * 60 - 60
HOURS = 5
START = END - HOURS * 3600
SCRAPE = 30
JOBS = ["", "api", "API", "a.b", "a|b", "db", "ns/api", "日本", "web-1", "web-2"]
NAMES = ["up", "calls_total", "wait_bucket", "wait_count", "wait_sum", "size"]
READERS: dict[str, tuple[list[str], Callable[[Labels], bool]]] = {
    "everything": ([], lambda _: True),
    "cart": (['{team="cart"}'], lambda labels: labels.get("team") == "cart"),
    "either": (
        ['{team="pay"}', '{tier="back", team=~"c.*"}'],
        lambda labels: (
            labels.get("team") == "pay"
            or (labels.get("tier"), labels.get("team")) == ("back", "cart")
        ),
    ),
    "no-bank": (['{team!="bank"}'], lambda labels: labels.get("team") != "bank"),
    "unowned": (['{team=""}'], lambda labels: "team" not in labels),
}
JOB_MATCHERS = [
    *(f'job="{job}"' for job in JOBS),
    *(f'job=~"{text}"' for text in ["api|db", "api|", "(?i)api", "a.b", "a|b", "web-[12]", ".*"]),
    *(f'job=~"{text}"' for text in ["(api)?", "web-.+", "a\\\\|b", "^api$", "(?i:DB)|日本", ""]),
    *['job!="api"', 'job!~"api|db"', 'job!=""', 'job=~"api|db",job="db"', 'job=~"db|",job!=""'],
    *['treering_zone="eu-1a"', 'instance="i3"', 'pod=~"p1|p2"', 'team="bank"', 'tier!="none"'],
    *['__replica__="b"', 'job="db",__replica__=~".+"'],
]


def make_targets() -> list[Labels]:
    def target(number: int) -> Labels:
        labels = {
            "team": ["cart", "pay", "bank", ""][number % 4],
            "tier": random.choice(["front", "back"]),
            "job": random.choice(JOBS),
            "instance": random.choice(["", f"i{number}", "i3"]),
            "pod": random.choice(["", f"p{number}"]),
            "treering_zone": random.choice(["", "eu-1a", "eu-1b", "odd"]),
            "n": str(number),
        }
        return {name: value for name, value in labels.items() if value}

    return [target(number) for number in range(32)]


def double(number: int, value: float) -> bytes:
    return bytes([number << 3 | 1]) + struct.pack("<d", value)


def native_histogram(millis: int, count: int) -> bytes:
    buckets = field(11, b"\x08\x00\x10\x02") + field(12, varint(2 * count) + varint(0))
    totals = b"\x08" + varint(2 * count) + double(3, count * 1.5)
    return field(4, totals + buckets + b"\x78" + varint(millis))


def scrapes(target: Labels, first: int, last: int) -> bytes:
    """Series of one target share their times, but for holes. Every fifth target has two scrapers."""
    number = int(target["n"])
    encoded = []
    for replica in ["a", "b"] if number % 5 == 0 else [""]:
        labels = target | ({"__replica__": replica} if replica else {})
        offset = number * 377 + 9000 * (replica == "b")
        times = [
            at * 1000 + offset + random.choice([0, 0, 0, 3]) for at in range(first, last, SCRAPE)
        ]
        times = [at for at in times if (at // 600_000 + number + ord(replica or "c")) % 9]
        for name in NAMES:
            for place, bound in enumerate(["0.1", "1", "+Inf"] if name == "wait_bucket" else [""]):
                life = 3_000_000 + number * 100_000
                points = [(at, at % life // 1000 * (place + 1.0)) for at in times]
                if random.random() < 0.3:
                    points = [point for point in points if random.random() < 0.95]
                if points and random.random() < 0.2:
                    points[-1] = (points[-1][0], STALE)
                exemplar = b""
                if points and name == "calls_total" and replica != "b":
                    trace = field(1, field(1, b"trace_id") + field(2, f"t{number}".encode()))
                    exemplar = field(3, trace + double(2, number) + b"\x18" + varint(points[0][0]))
                more = {"__name__": name} | ({"le": bound} if bound else {})
                encoded.append(series(labels | more, points, exemplar))
        histograms = (native_histogram(at, at // 1000 % 5000) for at in times)
        encoded.append(series(labels | {"__name__": "native"}, [], b"".join(histograms)))
        encoded.append(series(labels | {"__name__": f"of_{number}"}, [(at, 1) for at in times[:1]]))
    return b"".join(encoded)


def stream(target: Labels, first: int, last: int) -> Any:
    number = int(target["n"])
    values = [
        [
            str(at * 10**9 + number * 1000 + 1),
            (
                f"level={random.choice(['info', 'error'])} who=w{number} took={random.randrange(900)}"
                f" order={random.randrange(10**7, 10**7 + 3000)}"
            ),
            {"user": f"u{number % 7}"},
        ]
        for at in range(first, last, 10)
    ]
    return {"stream": target | {"service_name": f"s{number % 6}"}, "values": values}


def spans(target: Labels, first: int, last: int) -> Any:
    number = int(target["n"])
    resource = target | {"service.name": f"s{number % 6}"}
    parent = {"parentSpanId": f"{number // 2:016x}"} if number else {}
    made = [
        span(at, number + 1, at * 10**9 + number * 10**6, random.randrange(10**9), **parent)
        | {"name": f"op{number}", "kind": 2 + number % 2, "status": {"code": random.choice([0, 2])}}
        | {"attributes": attributes({"who": f"w{number}"})}
        for at in range(first, last, 120)
    ]
    return {"resource": {"attributes": attributes(resource)}, "scopeSpans": [{"spans": made}]}


def random_selector() -> str:
    name = random.choice(NAMES)
    return f"{name}{{{random.choice(JOB_MATCHERS)}}}"


def random_question() -> tuple[str, dict[str, Any]]:
    first = random.choice([START, START, END - 3600, random.randrange(START, END - 600, 60)])
    span_of_time = {"start": first, "end": END}
    graph = span_of_time | {"step": random.choice([15, 60, 300, 3600])}
    moment = {"time": random.choice([END, END, random.randrange(START, END)])}
    window = random.choice(["2m", "5m", "1h", "4h"])
    selector, matchers = random_selector(), random.choice(JOB_MATCHERS)
    function = random.choice(["rate", "increase", "irate", "delta", "resets", "count_over_time"])
    promql = random.choice([
        selector,
        f"count({selector})",
        f"sum by (team) ({function}({selector}[{window}]))",
        f"sum by (job, le) (rate({selector}[{window}]))",
        f"sum(rate({selector}[5m]))",
        f"max(max_over_time({selector}[{window}]))",
        f"{function}({selector}[{window}])",
        f'count by (__name__) ({{__name__=~"wait_bucket|up|calls_total",{matchers}}})',
        f'count by (team) ({{__name__=~"wait_.*",{matchers}}})',
        f"histogram_quantile(0.5, sum by (le) (rate(wait_bucket{{{matchers}}}[{window}])))",
        f"histogram_count(sum(rate(native{{{matchers}}}[{window}])))",
        f"sum(rate(wait_sum{{{matchers}}}[5m]) / rate(wait_count{{{matchers}}}[5m]))",
        f"absent({selector})",
    ])  # fmt: skip
    streams = random.choice(['{tier=~".+"}', '{service_name="s1"}', '{service_name=~"s[23]"}'])
    streams = random.choice([streams, '{tier="back",team!="pay"}', '{pod="p2"}', '{team="bank"}'])
    stage = random.choice(["", '|= "error"', '| user="u2"', "| logfmt | took > 800", '|= "w2 "'])
    stage = random.choice([stage, stage, f'|= "{random.randrange(10**7, 10**7 + 3000)}"'])
    logql = random.choice([
        f"sum by (team) (count_over_time({streams} {stage} [{window}]))",
        f"sum(bytes_over_time({streams} {stage} [{window}]))",
        f"sum by (detected_level) (count_over_time({streams} [1h]))",
        f"sum by (who) (sum_over_time({streams} | logfmt | unwrap took [{window}]))",
    ])  # fmt: skip
    search = random.choice(["{}", "{status=error}", '{span.who="w2"}', '{resource.tier="back"}'])
    trace = START + 120 * random.randrange(HOURS * 30)
    recent = {"start": END - 600, "end": END, "limit": 100, "spss": 100}
    structure = ['{} > {resource.tier="back"}', "{nestedSetParent<0}", '{rootName="op0"}']
    structure += ["{} | count() > 10", '{rootServiceName="s0"}', "{traceDuration>950ms}"]
    span_metric = random.choice(["spanmetrics_calls_total", "service_graph_request_total"])
    span_metric = random.choice([span_metric, "spanmetrics_latency_bucket"])
    metrics: list[tuple[str, dict[str, Any]]] = [
        ("/api/v1/query", {"query": promql} | moment),
        ("/api/v1/query_range", {"query": promql} | graph),
    ]
    return random.choice([
        *metrics * 6,
        ("/api/v1/series", {"match": selector} | span_of_time),
        ("/api/v1/label/n/values", {"match": selector} | span_of_time),
        ("/api/v1/label/__name__/values", span_of_time),
        ("/api/v1/label/job/values", {"match": random.choice(NAMES)} | span_of_time),
        ("/api/v1/query_exemplars", {"query": f"calls_total{{{matchers}}}"} | span_of_time),
        ("/loki/api/v1/query", {"query": logql} | moment),
        ("/loki/api/v1/query_range", {"query": logql} | graph),
        ("/loki/api/v1/query_range", {"query": logql} | graph),
        ("/loki/api/v1/query_range", {"query": f"{streams} {stage}", "limit": 40} | span_of_time),
        ("/loki/api/v1/label/n/values", span_of_time),
        ("/loki/api/v1/series", {"match": streams} | span_of_time),
        (f"/api/v2/traces/{trace:x}", {}),
        ("/api/search", {"q": random.choice([search, *structure])} | recent),
        ("/api/v2/search/tag/span.who/values", span_of_time),
        ("/api/v2/search/tag/resource.n/values", {"q": search} | span_of_time),
        ("/api/metrics/query_range", {"q": f"{search} | count_over_time() by (name)", "exemplars": 0} | graph),
        ("/span-metrics/api/v1/query", {"query": f"sum(increase(traces_{span_metric}[{window}]))"} | moment),
    ])  # fmt: skip


def essence(value: Any) -> Any:
    """A reply without its order or its figures of cost, and with its numbers parsed."""
    if isinstance(value, dict):
        kept = sorted(set(value) - {"stats", "metrics", "infos", "warnings"})
        return {name: essence(value[name]) for name in kept}
    if isinstance(value, list):
        items = [essence(item) for item in value]
        is_point = len(value) == 2 and isinstance(value[0], int | float)
        return [value[0], float(value[1])] if is_point else sorted(items, key=str)
    return value


def is_alike(got: Any, wanted: Any) -> bool:
    if isinstance(got, dict) and isinstance(wanted, dict):
        return got.keys() == wanted.keys() and all(is_alike(got[key], wanted[key]) for key in got)
    if isinstance(got, list) and isinstance(wanted, list):
        return len(got) == len(wanted) and all(map(is_alike, got, wanted))
    if isinstance(got, float) and isinstance(wanted, float):
        return str(got) == str(wanted) or math.isclose(got, wanted, rel_tol=1e-9, abs_tol=1e-9)
    return bool(got == wanted)


def insist(request: Callable[[], tuple[int, bytes]]) -> tuple[int, bytes]:
    for _ in range(60):
        status, body = request()
        if status not in (0, 503):
            break
        time.sleep(1)
    return status, body


class Comparison:
    def __init__(self, subject: Processes, reference: Processes) -> None:
        self.subject, self.reference = subject, reference
        self.targets = make_targets()
        self.dashboard = [random_question() for _ in range(25)]

    def shared(self, token: str) -> Client:
        client = self.subject.client(random.randrange(3), "shared", 60)
        client.headers["Authorization"] = f"Bearer {token}"
        return client

    def write(self, first: int, last: int) -> None:
        records = [
            (target, scrapes(target, first, last), stream(target, first, last), spans(target, first, last))
            for target in self.targets
        ]  # fmt: skip

        def send(client: Client, sees: Callable[[Labels], bool]) -> None:
            _, samples, streams, resources = zip(*(each for each in records if sees(each[0])))
            for status, body in [
                insist(lambda: client.samples(b"".join(samples))),
                insist(lambda: client.post("/loki/api/v1/push", {"streams": streams})),
                insist(lambda: client.post("/v1/traces", {"resourceSpans": resources})),
            ]:
                assert status // 100 == 2 and b"rejected" not in body, (status, body)

        send(self.shared("operator"), lambda _: True)
        for name, (_, sees) in READERS.items():
            send(self.reference.client(0, name), sees)

    def delete(self) -> None:
        times = {"start": START + 2000, "end": END - 5000}
        for client in [
            self.shared("operator"),
            *(self.reference.client(0, name) for name in READERS),
        ]:
            for path, what in [
                ("/api/v1/admin/tsdb/delete_series", {"match": 'wait_bucket{job=~"api|db"}'}),
                ("/api/v1/admin/tsdb/delete_series", {"match": 'calls_total{job=""}'}),
                ("/loki/api/v1/delete", {"query": '{tier="back"} |= "error"'}),
            ]:
                status, body = client.ask(path, "POST", **what, **times)
                assert status == 204, (status, body)

    def differences(self, question: tuple[str, dict[str, Any]]) -> int:
        path, parameters = question
        count = 0
        for name in random.sample(list(READERS), len(READERS)):
            replies = [
                insist(lambda: self.shared(name).ask(path, **parameters)),  # noqa: B023
                insist(lambda: self.reference.client(0, name).ask(path, **parameters)),  # noqa: B023
            ]
            got, wanted = (
                essence(json.loads(body)) if code == 200 else code for code, body in replies
            )
            if isinstance(wanted, int) and wanted != 404:
                print(f"no reference for {question}: {replies[1]}")
                return 0
            if not is_alike(got, wanted):
                count += 1
                texts = [re.sub(r"(\.\d{5})\d+", r"\1", str(reply)) for reply in (got, wanted)]
                same = next((at for at, (a, b) in enumerate(zip(*texts)) if a != b), 0)
                print(f"WRONG for {name}: {path}?{urllib.parse.unquote(str(parameters))}")
                print(*(f"    {text[max(0, same - 150) : same + 150]}" for text in texts), sep="\n")
        return count

    def check(self, step: str, seconds: float) -> int:
        deadline, asked, wrong = time.monotonic() + seconds, 0, 0
        with ThreadPoolExecutor(4) as pool:
            while time.monotonic() < deadline:
                questions = random.sample(self.dashboard, 8) + [
                    random_question() for _ in range(16)
                ]
                wrong += sum(pool.map(self.differences, questions))
                asked += len(questions) * len(READERS)
        print(f"{step}: {wrong} of {asked} answers differ", flush=True)
        return wrong


def credentials() -> str:
    entry = '[[credential]]\ntoken = "{}"\ntenants = ["*"]\nrights = {}\n'
    text = entry.format("operator", ["read", "write", "delete", "admin"])
    for name, (selectors, _) in READERS.items():
        text += entry.format(name, ["read"]) + (f"selectors = {selectors}\n" if selectors else "")
    return text


def main() -> int:
    parser = arguments(__doc__)
    parser.add_argument("--reference", help="another build, for the tenants of their own")
    parser.add_argument("--keys", default="by-job")
    parser.add_argument("--seconds", type=float, default=20, help="of queries after each step")
    args = parser.parse_args()
    random.seed(args.seed)
    second = copy.copy(args)
    second.binary = args.reference or args.binary
    second.folder, second.port = args.folder / "reference", args.port + 10
    file = args.folder / "credentials.toml"
    flags = f"--memory 2GiB --flush-interval 25s --quiet-after 10s --credentials {file}"
    with (
        Processes(args, f"{flags} --log-interval 50ms") as subject,
        Processes(second, "--memory 3GiB --log-interval 20ms --flush-interval 1h") as reference,
    ):
        file.write_text(credentials())
        for cluster, epochs, keys in [
            (subject, {0: 5, 7000: 23, 14000: 12}, [f"--keys={args.keys}"]),
            (reference, {0: 1}, []),
        ]:
            layout = [
                time.strftime(f"--history=%FT%TZ={ranges}", time.gmtime(START + at))
                for at, ranges in epochs.items()
            ]
            assert cluster.run("init", "--store", cluster.store(), *layout, *keys)[0] == 0
        subject.start(0, 1, 2)
        reference.start(0)
        comparison = Comparison(subject, reference)
        parts = [(first, first + 1800) for first in range(START, END, 1800)]
        late = [parts.pop(at) for at in (8, 2)]

        def write(parts: list[tuple[int, int]]) -> None:
            for part in parts:
                comparison.write(*part)

        def restart(*nodes: int) -> None:
            subject.kill(*nodes)
            subject.start(*nodes)

        def write_and_fail_over() -> None:
            write(late[1:])
            restart(random.randrange(3))

        wrong = 0
        for step, change in [
            ("as sent", lambda: write(parts)),
            ("late", lambda: write(late[:1])),
            ("late, and a node killed", write_and_fail_over),
            ("deleted", comparison.delete),
            ("all nodes killed", lambda: restart(0, 1, 2)),
        ]:
            change()
            wrong += comparison.check(step, args.seconds)
    return wrong


if __name__ == "__main__":
    sys.exit(main() > 0)
