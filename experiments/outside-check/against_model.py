"""Dense lines and spans come in order, late and again, and some are deleted.

After each step, queries that summaries and templates serve must equal a calculation in Python.
"""

import collections
import json
import random
import re
import sys
import time
import uuid
from typing import Any

from moving import SECOND, START, T0, stored
from processes import Client, Processes, arguments, span

MINUTES, SERVICES = 120, ["cart", "shop", "mail"]
Case = tuple[str, Any, Any]


def random_line() -> str:
    took, code = random.randrange(10 ** random.randint(1, 5)), random.choice([200, 200, 404, 503])
    user = random.choice(["ann", "bob", "naïve", "status", f"u{took}", "日本語"])
    key, clock = random.randbytes(16).hex(), f"2027-01-08T10:{took % 60:02}:07.{took * 7919:09}Z"
    forms = [
        f"ts={clock} level=info status={code} took={took} user={user} trace={key}",
        f"level=warn took={took / 100} status={code} retry status={code + 1} id={uuid.UUID(key)}",
        f"level=info took=-{took} status={code}{user} peer=10.0.{took % 256}.7:{took}",
        json.dumps({"status": code, "took": took, "user": user, "span": key[:16].upper()}),
        f'10.1.2.{took % 256} - "GET /items/{took}/{key[:7]} HTTP/1.1" {code} 0{took} {took}ms',
        " ".join(f"k{n}={took + n}" for n in range(300)) + f" status={code} failed after {took}ms",
    ]
    return random.choices(forms, [100, 100, 30, 100, 100, 1])[0]


def pattern_like(line: str) -> str:
    """A stretch of the line as it is, between classes that match what stands around it."""

    def loosely(text: str) -> str:
        classes = (
            f"[{c}7]" if c.isdigit() else random.choice([".", ".", "[^#]", ".?"]) for c in text
        )
        return "".join(classes)

    first = random.randrange(len(line) - 3)
    last = first + random.randint(3, 9)
    before, after = line[:first][-random.randint(1, 8) :], line[last : last + random.randint(0, 8)]
    return loosely(before) + re.escape(line[first:last]).replace("\\ ", " ") + loosely(after)


class Model:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.lines: list[tuple[int, str, str]] = []
        self.spans: list[tuple[int, str, int, int, int, str]] = []

    def send(self, lines: list[Any], spans: list[Any]) -> None:
        # Only a file of over 512 streams has more than one partition, and so a use for its set of ids.
        values = collections.defaultdict(list)
        for at, service, text in lines:
            values[service, str(at % 200)].append([str(at), text])
        streams = [
            {"stream": {"service_name": s, "pod": p}, "values": v} for (s, p), v in values.items()
        ]
        status, reply = self.client.post("/loki/api/v1/push", {"streams": streams})
        assert status // 100 == 2 or b"repeat" in reply, reply
        for service in SERVICES:
            chosen = (own for own in spans if own[1] == service)
            encoded = [
                span(trace, n, at, took, name=name) for at, _, trace, n, took, name in chosen
            ]
            stored(self.client.spans(service, encoded))

    def add(self, first: int, last: int, count: int) -> None:
        times = sorted(
            T0 + random.randrange(first * 60 * SECOND, last * 60 * SECOND) for _ in range(count)
        )
        lines, spans = [(at, random.choice(SERVICES), random_line()) for at in times], []
        for at in [T0 + first * 60 * SECOND, *times]:
            is_long, is_far = (
                random.random() < 5 / count,
                self.spans and random.random() < 5 / count,
            )
            trace = random.choice(self.spans)[2] if is_far else random.getrandbits(128)
            took = random.choice(
                [2**28, 2**30, SECOND, 64 * SECOND] if is_long else [2 * 10**6, 8 * 10**6]
            )
            ids, took = (trace, random.getrandbits(64)), took + random.randint(-1, 1)
            spans.append((at, random.choice(SERVICES), *ids, took, random.choice(["get", "put"])))
        self.send(lines, spans)
        self.lines += lines
        self.spans += spans

    def delete(self) -> None:
        gone = {own[2] for own in self.spans if own[4] > SECOND and random.random() < 0.3}
        gone |= {own[2] for own in random.sample(self.spans, 400)}
        stored(self.client.ask("/api/delete_traces", "POST", id=[f"{n:032x}" for n in gone]))
        query, end = '{service_name="cart"} |= "404"', START + 1000
        stored(self.client.ask("/loki/api/v1/delete", "POST", query=query, start=START, end=end))
        self.spans = [own for own in self.spans if own[2] not in gone]
        self.lines = [
            own
            for own in self.lines
            if own[0] > end * SECOND or own[1] != "cart" or "404" not in own[2]
        ]

    def of_lines(self, start: int, end: int, step: int) -> Case:
        line = random.choice(self.lines)[2]
        chosen = [own for own in self.lines if (start - step) * SECOND < own[0] <= end * SECOND]
        pattern, part = (
            pattern_like(line),
            line[random.randrange(len(line)) :][: random.randint(3, 33)],
        )
        whole_id = (re.findall("[0-9a-f-]{32,}", line) or [part])[0]
        unwrap = '|= `level=` | logfmt | status!="404" | unwrap took'
        stage, test = random.choice(
            [
                *[(f"|~ `{pattern}`", pattern)] * 4,
                (f"!~ `{pattern}`", f"^(?!.*{pattern})"),
                *((f"|= `{text}`", re.escape(text)) for text in (part, whole_id)),
                (unwrap, r"^(?=.*level=)(?!.* status=404 ).*took=(\S+)"),
                *[("", "")] * 2,
            ]
        )
        function, search = "sum" if stage == unwrap else "count", re.compile(test).search
        sums = collections.defaultdict[Any, float](float)
        for at, service, text in chosen:
            if match := search(text):
                sums[service, -(-at // (step * SECOND)) * step] += (
                    float(match[1]) if match.groups() else 1
                )
        query = f'sum by (service_name) ({function}_over_time({{service_name=~".+"}} {stage} [{step}s]))'
        reply = self.client.json(
            "/loki/api/v1/query_range", query=query, start=start, end=end, step=step
        )
        found = {
            (own["metric"]["service_name"], at): round(float(value), 2)
            for own in reply["data"]["result"]
            for at, value in own["values"]
        }
        return query, found, {key: round(value, 2) for key, value in sums.items()}

    def of_spans(self, start: int, end: int, step: int) -> Case:
        least, service = random.choice([0, 0, 0, 0, 2, 8]), random.choice(SERVICES)
        test = f"&& duration > {least}ms" if least else ""
        by = random.choice(["name", "resource.service.name"])
        query = f'{{resource.service.name="{service}" {test}}} | count_over_time() by ({by})'
        query += random.choice(["", " with (exemplars=0)"])
        reply = self.client.json(
            "/api/metrics/query_range", q=query, start=start, end=end, step=f"{step}s"
        )
        wanted = collections.Counter(
            (name if by == "name" else own, -(-at // (step * SECOND)) * step)
            for at, own, _, _, took, name in self.spans
            if own == service and took > least * 10**6 and start * SECOND < at <= end * SECOND
        )
        found = {
            (own["labels"][0]["value"]["stringValue"], int(sample["timestampMs"]) // 1000): sample[
                "value"
            ]
            for own in reply["series"]
            for sample in own["samples"]
            if sample.get("value")
        }
        return query, {key: value for key, value in found.items() if key[1] > start}, wanted

    def of_traces(self, start: int, end: int, _step: int) -> Case:
        least = random.choice([2**28, 2**30 - 1, SECOND, 64 * SECOND, 1800 * SECOND])
        first, last = dict[int, int](), dict[int, int]()
        for at, _, trace, _, took, _ in self.spans:
            first[trace], last[trace] = (
                min(at, first.get(trace, at)),
                max(at + took, last.get(trace, 0)),
            )
        within = (own[2] for own in self.spans if start * SECOND <= own[0] < end * SECOND + SECOND)
        query = f"{{trace:duration > {least}ns}}"
        reply = self.client.json("/api/search", q=query, start=start, end=end + 1, limit=5000)
        found = {int(own["traceID"], 16): 1 for own in reply["traces"]}
        return query, found, {own: 1 for own in within if last[own] - first[own] > least}

    def check(self, when: str) -> int:
        wrong, cases = 0, [self.of_lines] * 70 + [self.of_spans] * 20 + [self.of_traces] * 10
        for case in random.sample(cases, len(cases)):
            step = random.choice([60, 600, 600, 3600])
            start, end = sorted(random.sample(range(START, START + MINUTES * 60 + 1, step), 2))
            query, found, wanted = case(start, end, step)
            if differences := found.items() ^ wanted.items():
                wrong += 1
                print(query, start, end, step, len(found), len(wanted), sorted(differences)[:4])
        print(f"{when}: {wrong} of {len(cases)} answers are wrong", flush=True)
        return wrong


def main() -> int:
    parser = arguments(__doc__)
    parser.add_argument("--quiet-after", default="3s", help="with 1h, files of resends stay apart")
    args = parser.parse_args()
    random.seed(args.seed)
    flags = "--memory 2GiB --flush-interval 2s --log-interval 20ms --query-timeout 20s"
    with Processes(args, f"{flags} --quiet-after {args.quiet_after}") as cluster:
        layout = [time.strftime("--history=%FT%TZ=1", time.gmtime(START + at)) for at in (0, 4321)]
        assert cluster.run("init", "--store", cluster.store(), *layout)[0] == 0
        cluster.start(0)
        model = Model(cluster.client(0, "shop"))
        for minute in range(0, MINUTES, 2):
            model.add(minute, minute + 2, 2000)
            if minute % 14 == 0:
                again = slice(first := random.randrange(len(model.lines) - 300), first + 300)
                model.send(model.lines[again], model.spans[again])
            time.sleep(1)

        def delete() -> None:
            """While no file can be stored, none is purged, and readers must hide the records."""
            rule = {"fault": "internal_error", "operations": ["put"], "key_contains": "/segments/"}
            cluster.faults(rule)
            model.delete()

        wrong = 0
        for name, change in [
            ("as sent", lambda: None),
            ("resent", lambda: model.send(model.lines[9000:12000], model.spans[9000:12000])),
            ("late", lambda: model.add(60, 80, 3000)),
            ("deleted", delete),
        ]:
            change()
            wrong += model.check(name)
            cluster.faults()
            time.sleep(12)
            wrong += model.check(f"{name}, and compacted")
    return wrong


if __name__ == "__main__":
    sys.exit(main() > 0)
