"""The workloads of `shortcuts.py`. Each keeps a model of what its tenant has had acknowledged."""

import base64
import hashlib
import json
import random
import re
import threading
import time
import uuid
from argparse import Namespace
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from moving import STALE
from processes import Client, Labels, Processes, Reply, attributes, series, span
from teams_and_keys import essence, is_alike

BEGAN = int(time.time()) // 15 * 15
Matcher = tuple[str, str, str]


class History:
    def __init__(self, path: Path, is_doctored: bool) -> None:
        self.file, self.is_doctored = path.open("w", buffering=1), is_doctored
        self.lock = threading.Lock()
        self.tally: Counter[str] = Counter()

    def note(self, kind: str, count: int = 1, **facts: Any) -> None:
        with self.lock:
            self.tally[kind] += count
            self.file.write(json.dumps({"at": time.time(), "kind": kind} | facts) + "\n")

    def judge(self, kind: str, question: Any, got: Any, wanted: Any) -> None:
        if is_alike(got, wanted):
            digest = hashlib.sha1(str(got).encode()).hexdigest()
            self.note(f"right: {kind}" + ("" if got else ", empty"), question=question, got=digest)
            return
        self.note("WRONG", of=kind, question=question, got=str(got), wanted=str(wanted))
        print(time.strftime("%T"), f"WRONG {kind}: {question}"[:400], flush=True)


def text_of(matchers: list[Matcher]) -> str:
    parts = (name + sign + json.dumps(value, ensure_ascii=False) for name, sign, value in matchers)
    return "{" + ",".join(parts) + "}"


def matches(labels: Labels, matchers: list[Matcher]) -> bool:
    def holds(name: str, sign: str, value: str) -> bool:
        found = labels.get(name, "")
        is_equal = bool(re.fullmatch(value, found)) if "~" in sign else found == value
        return is_equal != sign.startswith("!")

    return all(holds(*matcher) for matcher in matchers)


class Workload:
    def __init__(self, tenant: str, cluster: Processes, history: History, args: Namespace) -> None:
        self.tenant, self.cluster, self.history = tenant, cluster, history
        self.dice = random.Random(f"{tenant} {args.seed}")
        self.bulk = args.bulk

    def begin(self) -> None:
        self.step()

    def step(self) -> None:
        raise NotImplementedError

    def audit(self) -> None:
        raise NotImplementedError

    def insist(self, request: Callable[[Client], Reply]) -> Reply:
        deadline = time.time() + 150
        while True:
            node, sent = random.choice(list(self.cluster.nodes)), time.time()
            status, body = request(self.cluster.client(node, self.tenant, 15))
            said = "" if status // 100 == 2 else repr(body[:300])
            self.history.note(f"status {status}", by=self.tenant, node=node, sent=sent, said=said)
            if status not in (0, 503) or time.time() > deadline:
                return status, body
            time.sleep(0.2)

    def write(self, records: int, request: Callable[[Client], Reply]) -> None:
        if self.history.is_doctored and random.random() < 0.1:
            return
        for _ in range(self.dice.choice([1, 1, 1, 2])):
            status, body = self.insist(request)
            refusal = None if status // 100 == 2 else [status, body]
            self.history.judge("write", self.tenant, refusal, None)
        self.history.note(f"records of {self.tenant}", records)

    def read(self, path: str, is_cold: bool = False, **parameters: Any) -> Any:
        def ask(client: Client) -> Reply:
            client.headers |= {"Cache-Control": "no-store"} if is_cold else {}
            return client.ask(path, **parameters)

        status, body = self.insist(ask)
        assert status == 200, (self.tenant, path, parameters, status, body)
        return json.loads(body)


class NewSeries(Workload):
    """Targets bring families of series that share labels, also late into sleeping databases."""

    def begin(self) -> None:
        self.stored: dict[str, tuple[Labels, dict[int, float]]] = {}
        self.targets: list[Labels] = []
        self.step()

    def new_target(self) -> Labels:
        dice, number = self.dice, len(self.targets)
        labels = {
            "job": dice.choice(["", "api", "api2", "db", "日本", f"j{number}"]),
            "instance": dice.choice(["", "i1", f"i{number}"]),
            "pod": f"p{number}",
            "Az": dice.choice(["", "", "a", "ab"]),
            f"only_{number % 17}": dice.choice(["", "x", "y" * 127, "y" * 128, "z" * 300]),
            "zz": dice.choice(["", "1", "api"]),
        }
        self.targets.append({name: value for name, value in labels.items() if value})
        return self.targets[-1]

    def step(self) -> None:
        dice, encoded = self.dice, []
        age = dice.choice([0] * 14 + [30, 100, 300, 1000, 5000])
        at = int((time.time() - age) * 1000)
        for _ in range(3):
            is_new = not self.targets or dice.random() < 0.4
            target = self.new_target() if is_new else dice.choice(self.targets)
            replicas = ["a", "b"] if int(target["pod"][1:]) % 4 == 0 else [""]
            for name in dice.sample(["up", "w_bucket", "w_sum", "c_total", f"m{at % 23}"], 3):
                for code in dice.sample(["", "200", "2000", "404", "5"], 3):
                    more = {dice.choice(["code", "le", "A"]): code} if code else {}
                    labels = target | more | {"__name__": name}
                    key = json.dumps(labels, sort_keys=True)
                    points = self.stored.setdefault(key, (labels, {}))[1]
                    value = points.setdefault(at, float(dice.randrange(10**9)))
                    for replica in replicas:
                        named = labels | ({"__replica__": replica} if replica else {})
                        encoded.append(series(named, [(at, value)]))
        if dice.random() < 0.3:
            dice.shuffle(encoded)
        self.write(len(encoded), lambda client: client.samples(b"".join(encoded)))
        for _ in range(4):
            self.look_up(dice.choice([at, at, int(time.time() * 1000) - dice.randrange(200_000)]))
        self.list_samples([("pod", "=", target["pod"])])

    def look_up(self, around: int) -> None:
        dice, target = self.dice, self.dice.choice(self.targets)
        first = around - dice.choice([0, 3000, 40_000, 7_000_000])
        last = around + dice.choice([0, 3000, 40_000])
        choices: list[list[Matcher]] = [
            *[[]] * 4,
            [("__name__", "=", "up")],
            [("__name__", "=", "w_sum"), ("job", "=", target.get("job", ""))],
            [("__name__", "=~", "w_.*|m1"), ("Az", "=", "")],
            [("job", "=~", "api|db"), ("code", "!=", "200")],
            [("pod", "=", target["pod"])],
            [("zz", "!=", ""), ("le", "!~", "2.*")],
        ]
        matchers = dice.choice(choices)
        found = [
            labels
            for labels, points in self.stored.values()
            if any(first <= at <= last for at in points) and matches(labels, matchers)
        ]
        asked: dict[str, Any] = {"start": first / 1000, "end": last / 1000}
        asked |= {"match": text_of(matchers)} if matchers else {}
        name = dice.choice(["", "", "__name__", "job", "pod", "Az", "code", "only_3", "instance"])
        path = f"/api/v1/label/{name}/values" if name else "/api/v1/labels"
        wanted: list[Any] = sorted({text for labels in found for text in labels})
        if name:
            wanted = sorted({labels[name] for labels in found if name in labels})
        elif matchers and dice.random() < 0.5:
            path, wanted = "/api/v1/series", found
        got = [text for text in self.read(path, **asked)["data"] if text != "__replica__"]
        self.history.judge("look-up", [path, asked], essence(got), essence(wanted))

    def list_samples(self, matchers: list[Matcher]) -> None:
        query = text_of(matchers) + "[3h]"
        rows = self.read("/api/v1/query", query=query, time=time.time() + 1)["data"]["result"]
        got = [
            (json.dumps(row["metric"], sort_keys=True), round(at * 1000), float(value))
            for row in rows
            for at, value in row["values"]
        ]
        wanted = [
            (key, *point)
            for key, (labels, points) in self.stored.items()
            if matches(labels, matchers)
            for point in points.items()
        ]
        self.history.judge("samples", query, sorted(got), sorted(wanted))

    def audit(self) -> None:
        self.list_samples([("pod", "!=", "")])


class Lines(Workload):
    """Lines are sought by ids, often enough that pages get sieves, and counted in moving graphs."""

    def begin(self) -> None:
        self.lines: list[tuple[int, Labels, str, str]] = []
        self.step()

    def step(self) -> None:
        dice, streams = self.dice, []
        now = int(time.time() - dice.choice([0] * 12 + [20, 200, 900, 5000]))
        for pod in dice.sample(range(len(self.lines) // 2000 + 8), 5):
            labels = {"service_name": f"s{pod % 3}", "namespace": f"n{pod % 2}", "pod": f"p{pod}"}
            values = []
            for _ in range(dice.choice([1, 7, 150 * self.bulk])):
                bits = dice.getrandbits(128)
                key = dice.choice([f"{bits:032x}", str(uuid.UUID(int=bits)), str(bits)[:12]])
                shape = dice.choice(["%s", "id=%s n=1", '{"id":"%s"}', "é%sé", "got x%s", "%s."])
                text = (shape % key) + dice.choice(["", " error", " " + "pad " * 150])
                at = (now - dice.randrange(3)) * 10**9 + dice.choice([-1, 1, 5 * 10**8])
                values.append([str(at), text])
                self.lines.append((at, labels, text, key))
            streams.append({"stream": labels, "values": values})
        count = sum(len(stream["values"]) for stream in streams)
        self.write(count, lambda client: client.post("/loki/api/v1/push", {"streams": streams}))
        for _ in range(8):
            self.search(dice.choice(self.lines[-dice.choice([1, count, 5000, 10**9]) :]))
        self.count()

    def search(self, line: tuple[int, Labels, str, str]) -> None:
        dice, (_, labels, _, key) = self.dice, line
        name = dice.choice(list(labels))
        needles = dice.choice([[key], [key], [key[1:-1]], [key, dice.choice(self.lines)[3]]])
        stage = dice.choice([
            "|= " + " or ".join(f'"{needle}"' for needle in needles),
            '|~ "' + "|".join(needles) + '"',
            '|~ "(?i)' + "|".join(needles).upper() + '"',
        ])  # fmt: skip
        query = f'{{{name}="{labels[name]}"}} {stage}'
        times = {"start": BEGAN - 7000, "end": int(time.time()) + 5}
        rows = self.read("/loki/api/v1/query_range", False, query=query, **times)["data"]["result"]
        got = [(int(value[0]), value[1]) for row in rows for value in row["values"]]
        wanted = {
            (at, text)
            for needle in needles
            for at, stream, text, _ in self.lines
            if needle in text and stream[name] == labels[name]
        }
        self.history.judge("search for an id", query, sorted(got), sorted(wanted))

    def count(self) -> None:
        dice = self.dice
        needle, window = dice.choice(["", "error"]), dice.choice([15, 60])
        query = f'sum by (namespace) (count_over_time({{pod=~".+"}} |= "{needle}" [{window}s]))'
        end = int(time.time()) + dice.randrange(15)
        asked: dict[str, Any] = {"query": query, "start": end - 1200, "end": end, "step": 15}
        seconds: Counter[tuple[str, int]] = Counter(
            (labels["namespace"], -(-at // 10**9))
            for at, labels, text, _ in self.lines
            if needle in text
        )
        wanted = {
            (namespace, at): float(total)
            for namespace in ("n0", "n1")
            for at in range(end - 1200, end + 1, 15)
            if (total := sum(seconds[namespace, at - back] for back in range(window)))
        }
        got = points_of(self.read("/loki/api/v1/query_range", **asked), "namespace")
        self.history.judge("graph of lines", asked, got, wanted)

    def audit(self) -> None:
        query = 'sum(bytes_over_time({pod=~".+"}[3h]))'
        reply = self.read("/loki/api/v1/query", query=query, time=int(time.time()) + 5)
        wanted = sum(len(text.encode()) for _, _, text, _ in self.lines)
        self.history.judge("all lines", query, int(reply["data"]["result"][0]["value"][1]), wanted)


def points_of(reply: Any, label: str) -> dict[tuple[str, int], float]:
    return {
        (row["metric"].get(label, ""), int(at)): float(value)
        for row in reply["data"]["result"]
        for at, value in row["values"]
    }


class Sums(Workload):
    """Graphs of large groups are asked in many phases, while holes are filled late."""

    SCRAPE = 10

    def begin(self) -> None:
        self.totals: dict[tuple[str, int], float] = {}
        self.holes: list[tuple[str, str, int]] = []
        self.next_scrape = BEGAN - 900
        self.step()

    def send(self, scrapes: list[tuple[str, str, int]]) -> None:
        times = defaultdict(list)
        for job, replica, at in scrapes:
            times[job, replica].append(at)
        encoded = []
        for (job, replica), seconds in times.items():
            labels = {"__name__": "c_total", "job": job, "instance": "i"}
            labels |= {"__replica__": replica} if replica else {}
            for number in range(150):
                points = [
                    (at * 1000 + 250 + 3000 * (replica == "b"), float(at % (700 + number)))
                    for at in sorted(seconds)
                ]
                encoded.append(series(labels | {"n": str(number)}, points))
                for millis, value in points if not replica else []:
                    key = (job, millis // 1000 + 1)
                    self.totals[key] = self.totals.get(key, 0) + value
        self.write(150 * len(scrapes), lambda client: client.samples(b"".join(encoded)))

    def step(self) -> None:
        dice = self.dice
        scrapes: list[tuple[str, str, int]] = []
        while self.next_scrape < time.time():
            for job, replica in [("one", ""), ("two", ""), ("pair", "a"), ("pair", "b")]:
                is_late = dice.random() < 0.2
                (self.holes if is_late else scrapes).append((job, replica, self.next_scrape))
            self.next_scrape += self.SCRAPE
        if self.holes and dice.random() < 0.4:
            scrapes.append(self.holes.pop(dice.choice([-1, dice.randrange(len(self.holes))])))
        if scrapes:
            self.send(scrapes)
        self.audit()

    def graph(self, query: str) -> dict[str, Any]:
        end = int(time.time()) - self.dice.randrange(15)
        return {"query": query, "start": end - 900, "end": end, "step": 15}

    def modelled_graph(self, window: int) -> tuple[dict[str, Any], dict[tuple[str, int], float]]:
        asked = self.graph(f'sum by (job) (sum_over_time(c_total{{job!="pair"}}[{window}s]))')
        wanted = {}
        for job in ("one", "two"):
            for at in range(asked["start"], asked["end"] + 1, 15):
                keys = [(job, at - back) for back in range(window)]
                if found := [self.totals[key] for key in keys if key in self.totals]:
                    wanted[job, at] = sum(found)
        return asked, wanted

    def audit(self) -> None:
        asked, wanted = self.modelled_graph(60)
        got = points_of(self.read("/api/v1/query_range", **asked), "job")
        self.history.judge("graph by the model", asked, got, wanted)
        queries = ["sum by (job) (rate(c_total[1m]))", 'sum(increase(c_total{job="pair"}[2m]))']
        asked = self.graph(self.dice.choice([*queries, "max by (job) (c_total)"]))
        kept = points_of(self.read("/api/v1/query_range", **asked), "job")
        cold = points_of(self.read("/api/v1/query_range", True, **asked), "job")
        self.history.judge("graph as if uncached", asked, kept, cold)
        time.sleep(0.2)


class Surge(Sums):
    """Hundreds of clients ask at once, and some leave. An answer is exact, or a retryable failure."""

    def step(self) -> None:
        super().step()
        graphs = [self.modelled_graph(self.dice.randrange(30, 200)) for _ in range(40)]

        def ask(number: int) -> None:
            asked, wanted = graphs[number % len(graphs)]
            node = random.choice(list(self.cluster.nodes))
            client = self.cluster.client(node, self.tenant, random.choice([0.3, 40, 40]))
            client.headers |= {"Cache-Control": "no-store"} if number % 2 else {}
            status, body = client.ask("/api/v1/query_range", **asked)
            self.history.note(f"status in a surge {status}", said=repr(body[:200]))
            if status not in (0, 503):
                got = points_of(json.loads(body), "job") if status == 200 else [status, body]
                self.history.judge("graph in a surge", asked, got, wanted)

        with ThreadPoolExecutor(300) as pool:
            list(pool.map(ask, range(900)))
        time.sleep(10)


class Spans(Workload):
    """A trace must come back with every field of each span, wherever its parts lie by then."""

    def begin(self) -> None:
        self.traces: dict[int, dict[int, tuple[str, Any]]] = {}
        self.step()

    def new_span(self, trace: int, at: int) -> Any:
        dice = self.dice
        values = [
            {"stringValue": dice.choice(["GET", "日本", "x" * 900, f"{dice.getrandbits(64):x}"])},
            {"intValue": str(dice.choice([1, -1, 2**63 - 1, dice.getrandbits(40)]))},
            {"doubleValue": dice.random()},
            {"boolValue": True},
            {"arrayValue": {"values": [{"stringValue": "a"}, {"intValue": str(at % 7 + 1)}]}},
        ]
        keys = dice.sample(["a", "b", "http.method", "db.statement", f"k{at % 40}"], 3)
        made = span(trace, dice.getrandbits(63) + 1, at, dice.randrange(1, 10**9))
        made["name"] = dice.choice(["get", "put", f"op{at % 50}"])
        made["attributes"] = [{"key": key, "value": dice.choice(values)} for key in keys]
        if dice.random() < 0.2:
            facts = attributes({"why": str(dice.random())})
            made["events"] = [{"timeUnixNano": str(at + 5), "name": "e", "attributes": facts}]
        return made

    def step(self) -> None:
        dice, service, spans = self.dice, f"s{self.dice.randrange(6)}", []
        now = time.time_ns() - 10**9 * dice.choice([0] * 12 + [20, 200, 900, 5000])
        earlier = dice.sample(list(self.traces), min(len(self.traces), 20))
        traces = [dice.getrandbits(127) + 1 for _ in range(40)] + earlier
        for trace in dice.choices(traces, k=dice.choice([5, 400 * self.bulk])):
            spans.append(self.new_span(trace, now - dice.randrange(10**9)))
            number = int(spans[-1]["spanId"], 16)
            self.traces.setdefault(trace, {})[number] = (service, spans[-1])
        self.write(len(spans), lambda client: client.spans(service, spans))
        self.fetch(trace)
        for trace in dice.choices(list(self.traces), k=4):
            self.fetch(trace)

    def fetch(self, trace: int) -> None:
        def fields(service: str, made: Any) -> Any:
            names = ["name", "startTimeUnixNano", "endTimeUnixNano", "attributes", "events"]
            return essence({"service": service} | {name: made.get(name) or [] for name in names})

        got = []
        for resource in self.read(f"/api/v2/traces/{trace:032x}")["trace"].get("resourceSpans", []):
            service = resource["resource"]["attributes"][0]["value"]["stringValue"]
            for made in (made for scope in resource["scopeSpans"] for made in scope["spans"]):
                number = int.from_bytes(base64.b64decode(made["spanId"]))
                got.append([str(number), fields(service, made)])
        wanted = [[str(number), fields(*sent)] for number, sent in self.traces[trace].items()]
        self.history.judge("trace", f"{trace:032x}", sorted(got, key=str), sorted(wanted, key=str))

    def audit(self) -> None:
        for trace in self.dice.choices(list(self.traces), k=15):
            self.fetch(trace)
        times = {"start": BEGAN - 7000, "end": int(time.time()) + 5}
        query = "{} | count_over_time() by (resource.service.name)"
        rows = self.read("/api/metrics/query", False, q=query, **times)["series"]
        got = {row["labels"][0]["value"]["stringValue"]: int(row["value"]) for row in rows}
        wanted = Counter(sent[0] for spans in self.traces.values() for sent in spans.values())
        self.history.judge("all spans", query, got, dict(wanted))


class Rivals(Workload):
    """A rule drops `source`. The first source keeps its series, and a successor is let in at once."""

    def begin(self) -> None:
        self.stored: dict[str, list[tuple[int, float]]] = defaultdict(list)
        self.round, self.successor = 0, 0
        self.offer(0)

    def samples(self, name: str, source: int, value: float, is_stored: bool) -> bytes:
        at, encoded = int(time.time() * 1000), []
        for number in range(20):
            labels = {"__name__": name, "job": f"j{number}", "instance": "i", "source": str(source)}
            encoded.append(series(labels, [(at, value)]))
            if is_stored:
                self.stored[f"{name} j{number}"].append((at, value))
        return b"".join(encoded)

    def offer(self, source: int) -> None:
        encoded = self.samples("contested", source, source * 1e6 + self.round, source == 0)
        if source == 0:
            self.write(20, lambda client: client.samples(encoded))
            return
        status, body = self.insist(lambda client: client.samples(encoded))
        self.history.judge("refusal", repr(body), [status, b"collision" in body], [400, True])

    def step(self) -> None:
        self.round += 1
        # The holder is often silent, so that rivals are the first to reach a new epoch or owner.
        for source in self.dice.sample([0, 1, 2, 3, 100 + self.round], 2):
            self.offer(source)
        if self.dice.random() < 0.3:
            marker = self.samples("replaced", self.successor, STALE, False)
            self.write(20, lambda client: client.samples(marker))
            self.successor += 1
            time.sleep(0.002)
        encoded = self.samples("replaced", self.successor, self.round, True)
        self.write(20, lambda client: client.samples(encoded))
        if self.round % 5 == 0:
            self.audit()

    def audit(self) -> None:
        query = '{instance="i"}[1h]'
        rows = self.read("/api/v1/query", query=query, time=time.time() + 1)["data"]["result"]
        got = {
            "{__name__} {job}".format(**row["metric"]): [
                (round(at * 1000), float(value)) for at, value in row["values"]
            ]
            for row in rows
        }
        self.history.judge("relabelled series", query, got, dict(self.stored))


WORKLOADS: dict[str, type[Workload]] = {
    "series": NewSeries,
    "lines": Lines,
    "sums": Sums,
    "surge": Surge,
    "spans": Spans,
    "rivals": Rivals,
}
