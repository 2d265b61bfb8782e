"""Writes, reads and deletes in 40 archived epochs and the current one, while nodes fail.

Every request and reply goes to FOLDER/history.jsonl, which `judge.py` checks. Exits with 1 if a
promise is broken.
"""

import collections
import itertools
import json
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from judge import Event, report
from processes import Client, Processes, Reply, arguments, attributes, series, span, wait_for

NODES, EPOCHS, HOUR = range(4), 40, 3600
TENANTS, SIGNALS, SERVICES = ["shop", "bank"], ["metrics", "logs", "traces"], ["a", "b", "c", "d"]
NOW = int(time.time()) // HOUR * HOUR
FIRST = NOW - (EPOCHS + 3) * HOUR
LAST = FIRST + EPOCHS * HOUR


def send(client: Client, record: Event) -> Reply:
    number, service, nanos = record["id"], record["service"], record["time"] * 10**9 + 123457
    labels = {"job": "all", "pod": str(number)}
    if record["signal"] == "metrics":
        return client.samples(series(labels | {"__name__": service}, [(nanos // 10**6, number)]))
    if record["signal"] == "logs":
        return client.lines(labels | {"service_name": service}, [[str(nanos), f"line {number}"]])
    return client.spans(service, [span(number, 1, nanos, 1000, attributes=attributes(labels))])


def selector(scope: Event) -> str:
    names = {"metrics": "__name__", "logs": "service_name", "traces": "resource.service.name"}
    prefix, joint = ("span.", " && ") if scope["signal"] == "traces" else ("", ",")
    pods = "|".join(map(str, scope.get("ids", [])))
    terms = [f'{prefix}pod=~"{pods}"' if pods else f'{prefix}job="all"']
    terms += [f'{names[scope["signal"]]}="{scope["service"]}"'] if "service" in scope else []
    return "{" + joint.join(terms) + "}"


def query(client: Client, scope: Event) -> Reply:
    """A listing, or a panel of counts, whose steps the nodes may have cached."""
    chosen, times = selector(scope), {"start": scope["start"], "end": scope["end"]}
    root = "/loki/api/v1" if scope["signal"] == "logs" else "/api/v1"
    match scope["signal"], scope["is_panel"]:
        case "traces", True:
            text = f"{chosen} | count_over_time() by (span.pod)"
            if scope.get("by_name"):
                text = (
                    f'{{resource.service.name="{scope["service"]}"}} | count_over_time() by (name)'
                )
            return client.ask("/api/metrics/query_range", q=text, step="1h", exemplars=0, **times)
        case "traces", False:
            return client.ask("/api/search", q=chosen, limit=5000, **times)
        case "logs", False:
            return client.ask(f"{root}/query_range", query=chosen, limit=5000, **times)
        case "metrics", False:
            text = f"{chosen}[{scope['end'] - scope['start']}s]"
            return client.ask(f"{root}/query", query=text, time=scope["end"])
    text, times["start"] = f"sum by (pod) (count_over_time({chosen}[1h]))", scope["start"] + HOUR
    return client.ask(f"{root}/query_range", query=text, step=HOUR, **times)


def numbers(answer: Any, is_panel: bool, size: int) -> Event:
    """A record of `size` entries is partly found if it lacks any, and twice if it has more."""
    found = collections.Counter[int]()
    for own in answer.get("traces", []):
        found[int(own["traceID"], 16)] += sum(spans["matched"] for spans in own["spanSets"])
    for own in answer.get("series", []):
        labels = {label["key"]: label["value"].get("stringValue") for label in own["labels"]}
        pod = labels.get("span.pod") or labels["name"]
        found[int(pod)] += int(sum(sample.get("value", 0) for sample in own["samples"]))
    for own in answer.get("data", {}).get("result", []):
        pod = (own.get("metric") or own["stream"])["pod"]
        found[int(pod)] += sum(int(value[1]) if is_panel else 1 for value in own["values"])
    return {
        "found": [n for n, count in found.items() for least in (size, size + 1) if count >= least],
        "partly": [n for n, count in found.items() if 0 < count < size],
    }


def erase(client: Client, scope: Event) -> Reply:
    times = {"start": scope["start"], "end": scope["end"]}
    if scope["signal"] == "traces":
        return client.ask("/api/delete_traces", "POST", id=[f"{n:032x}" for n in scope["ids"]])
    if scope["signal"] == "logs":
        return client.ask("/loki/api/v1/delete", "POST", query=selector(scope), **times)
    return client.ask("/api/v1/admin/tsdb/delete_series", "POST", match=selector(scope), **times)


class Run:
    def __init__(self, cluster: Processes, seed: int) -> None:
        self.cluster, self.dice = cluster, random.Random(seed)
        self.history: list[Event] = []
        self.records: list[Event] = []
        self.ids, self.stop = itertools.count(1), threading.Event()
        self.archived, self.tally = set[int](), collections.Counter[str]()
        self.coordinator = 0

    def say(self, text: object) -> None:
        print(time.strftime("%T"), f"[{len(self.archived)} archived]", text, flush=True)

    def node_for(self, _kind: str) -> int:
        return random.choice(NODES)

    def note(self, kind: str, action: Callable[[Client, Event], Reply], what: Event) -> int:
        node, began = self.node_for(kind), time.time()
        status, body = action(self.cluster.client(node, what["tenant"], 15), what)
        event = what | {"kind": kind, "node": node, "began": began, "ended": time.time()}
        if kind == "read" and status == 200:
            event |= numbers(json.loads(body), what["is_panel"], what.get("size", 1))
        else:
            event["reply"] = body[:300].decode(errors="replace")
        self.history.append(event | {"status": status})
        return status

    def read(self, scope: Event) -> int:
        whole = {"start": FIRST, "end": NOW, "is_panel": random.random() < 0.6}
        return self.note("read", query, whole | scope)

    def write(self, hour: int, reads: int = 1) -> None:
        """Asks before and after, so that a stale filter or result would show."""
        scope: Event = {"tenant": random.choice(TENANTS), "signal": random.choice(SIGNALS)}
        number, service = next(self.ids), random.choice(SERVICES)
        record = scope | {"id": number, "service": service, "time": hour + random.randint(1, 3598)}
        scope |= random.choice([{}, {"service": service}, {"ids": [number]}])
        scope |= {"start": hour} if hour > LAST else {}
        for _ in range(reads):
            self.read(scope)
        self.records.append(record)
        for _ in range(3):
            if self.note("write", send, record) not in (0, 503):
                break
            time.sleep(0.3)
        for _ in range(2 * reads):
            self.read(scope)

    def reread(self) -> None:
        old = random.choice([own for own in self.history[-2000:] if own["kind"] != "delete"])
        keys = ("tenant", "signal", "service", "ids", "start", "is_panel")
        self.read({key: old[key] for key in keys if key in old})

    def delete(self) -> None:
        record = random.choice(self.records)
        # A deletion of traces wakes every epoch, which leaves no archive to test for a minute.
        if record["signal"] == "traces" and random.random() < 0.85:
            return
        hour = record["time"] // HOUR * HOUR
        scope = {key: record[key] for key in ("tenant", "signal", "service")}
        scope |= {"ids": [record["id"]]} if record["signal"] == "traces" or hour > LAST else {}
        self.note("delete", erase, scope | {"start": hour, "end": hour + HOUR})
        self.note("write", send, record)

    def watch(self) -> int:
        status = self.cluster.client(random.choice(NODES), "any", 3).json("/admin/status")
        if status.get("coordinator") and status["generation"] >= self.tally["generation"]:
            self.tally["generation"] = status["generation"]
            self.coordinator = int(status["coordinator"].split(":")[-1]) - self.cluster.port - 1
            now = {epoch["id"] for epoch in status["epochs"] if epoch.get("archived")}
            self.tally.update(archived=len(now - self.archived), woken=len(self.archived - now))
            self.archived = now
        return len(self.archived)

    def jobs(self) -> list[tuple[float, Callable[[], object]]]:
        """Each client's mean pause, and its work."""
        return [
            *[(1.5, lambda: self.write(random.randrange(FIRST, LAST, HOUR)))] * 2,
            *[(0.2, lambda: self.write(NOW - HOUR))] * 5,
            (3, lambda: self.note("write", send, random.choice(self.records))),
            *[(0.2, self.reread)] * 3,
            (12, self.delete),
            (0.5, self.watch),
        ]

    def under_load(self, action: Callable[[], object]) -> None:
        def repeat(gap: float, work: Callable[[], object]) -> None:
            while not self.stop.wait(random.uniform(0, 2 * gap)):
                work()

        self.stop.clear()
        jobs = self.jobs()
        with ThreadPoolExecutor(len(jobs)) as pool:
            futures = [pool.submit(repeat, *job) for job in jobs]
            try:
                action()
            finally:
                self.stop.set()
        for future in futures:
            future.result()

    def strike(self) -> None:
        cluster, dice = self.cluster, self.dice
        kind = dice.choice(["kill"] * 3 + ["pause"] * 3 + ["store", "lose", "stop", "two", "all"])
        folder, other = dice.choice(["archive", "summaries"]), dice.choice(NODES)
        # Just after an object of the archive is stored, and so before the map names it.
        before, until = set(cluster.objects(folder)), time.time() + 5
        while set(cluster.objects(folder)) <= before and time.time() < until:
            time.sleep(0.02)
        node = dice.choice([self.coordinator, other])
        self.say(f"{kind}: node {node}, after {folder}")
        self.tally["faults"] += 1
        if kind == "pause":
            cluster.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(dice.choice([0.7, 2, 8, 20]))
            cluster.nodes[node].send_signal(signal.SIGCONT)
        elif kind == "store":
            faults = [{"late_write": "2s..15s"}, "lose_reply", "internal_error"]
            key = dice.choice([folder, "/map", "spare"])
            cluster.faults(*({"fault": f, "key_contains": key, "probability": 0.3} for f in faults))
            time.sleep(8)
            cluster.faults()
        elif kind == "lose":
            for path in cluster.objects("summaries"):
                cluster.remove(path)
        elif kind == "stop":
            cluster.nodes[node].terminate()
            cluster.nodes[node].wait(120)
            cluster.start(node)
        else:
            nodes = {"kill": {node}, "two": {node, (node + 1) % 4}, "all": set(NODES)}[kind]
            cluster.kill(*nodes)
            time.sleep(dice.uniform(0, 4))
            cluster.start(*nodes)
        time.sleep(dice.uniform(3, 10))

    def shorten_retention(self) -> None:
        began, hours = time.time(), EPOCHS - 3
        flags = ["--retention", f"{hours}h", "--delete-older", "--url", self.cluster.url(0)]
        wait_for("the new retention", lambda: self.cluster.run("settings", *flags)[0] == 0, 60)
        event = {"kind": "delete", "start": 0, "began": began, "ended": time.time() + 10}
        # The floor moves on, so the half hour above it may go.
        for status, beyond in ((200, -30), (0, 1800)):
            self.history.append(event | {"status": status, "end": began - hours * HOUR + beyond})

    def audit(self, when: str) -> None:
        for tenant, own, is_panel in itertools.product(TENANTS, SIGNALS, [False, True]):
            scope = {"tenant": tenant, "signal": own, "is_panel": is_panel}
            wait_for(f"an answer {when}", lambda scope=scope: self.read(scope) == 200, 90)
        code, text = self.cluster.run("fsck", "--store", self.cluster.store())
        self.say(f"audited {when}; fsck: {text[-600:].strip()}")
        self.tally["failed fsck"] += code != 0

    def verdict(self) -> bool:
        (self.cluster.folder / "history.jsonl").write_text("\n".join(map(json.dumps, self.history)))
        self.say(dict(self.tally))
        return report(self.history) and not self.tally["failed fsck"]

    def are_purged(self) -> bool:
        lists = (self.cluster.client(0, tenant).ask("/api/v1/deletions") for tenant in TENANTS)
        return all(status == 200 and b"received" not in body for status, body in lists)

    def play(self, old_binary: str | None, seconds: int) -> None:
        cluster, binary = self.cluster, self.cluster.binary
        cluster.binary = old_binary or binary
        # The map keeps the newest 512 databases, so two wide epochs push all others out.
        ranges = [self.dice.randint(1, 4) for _ in range(EPOCHS)] + [256, 256, 8]
        starts = (time.gmtime(FIRST + n * HOUR) for n in itertools.count())
        layout = [time.strftime(f"--history=%FT%TZ={n}", at) for n, at in zip(ranges, starts)]
        assert cluster.run("init", "--store", cluster.store(), *layout)[0] == 0
        cluster.start(*NODES)
        with ThreadPoolExecutor(16) as pool:
            for hour in [*range(FIRST, LAST, HOUR)] * 4:
                pool.submit(self.write, hour, 0)
            if old_binary:
                wait_for("some writes", lambda: len(self.history) > 100, 120)
                cluster.kill(*NODES)
                cluster.binary = binary
                cluster.start(*NODES)
        wait_for("the archive", lambda: self.watch() > EPOCHS // 2, 180)

        def strike_for_half() -> None:
            until = time.time() + seconds / 2
            while time.time() < until:
                self.strike()

        self.under_load(strike_for_half)
        self.shorten_retention()
        self.under_load(strike_for_half)
        self.audit("after the faults")
        wait_for("the purges", self.are_purged, 300)
        wait_for("the archive", lambda: self.watch() >= EPOCHS - 9, 120)
        self.audit("at rest")
        cluster.kill(*NODES)
        for path in cluster.objects("archive"):
            if path.stem.endswith("-a") and path.with_stem(path.stem[:-1] + "b").exists():
                cluster.remove(path)
        cluster.start(*NODES)
        wait_for("the copies", lambda: cluster.run("fsck", "--store", cluster.store())[0] == 0, 200)
        self.audit("after the loss of all nodes, and of one copy of each volume")
        code, text = cluster.run("backup", cluster.store(), "s3://treering/second")
        assert code == 0, text
        cluster.kill(*NODES)
        cluster.prefix = "second"
        cluster.start(*NODES)
        self.under_load(self.strike)
        self.audit("in a backup")


def main() -> bool:
    parser = arguments(__doc__)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--flush-interval", default="3s")
    parser.add_argument("--old-binary", type=os.path.abspath, help="begins, and is killed")
    args = parser.parse_args()
    flags = "--memory 1GiB --quiet-after 2s --query-timeout 12s --flush-interval"
    with Processes(args, f"{flags} {args.flush_interval}") as cluster:
        run = Run(cluster, args.seed)
        try:
            run.play(args.old_binary, args.seconds)
        finally:
            has_held = run.verdict()
    return has_held


if __name__ == "__main__":
    sys.exit(not main())
