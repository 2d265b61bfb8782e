"""Promotes standbys that hold a long unflushed backlog, while large batches come late and again.

A batch is one record of the history, and is counted as soon as it is acknowledged.
"""

import random
import re
import signal
import sys
import time
from collections.abc import Callable

from judge import Event
from late_records import HOUR, NODES, NOW, SERVICES, SIGNALS, TENANTS, Run, query
from processes import Client, Processes, Reply, arguments, attributes, series, span

SIZE = 300


def send(client: Client, batch: Event) -> Reply:
    """In one request or two, which each resend cuts anew."""
    number, service, nanos = batch["id"], batch["service"], batch["time"] * 10**9
    labels, cut = {"job": "all", "pod": str(number)}, random.choice([0, random.randrange(SIZE)])
    if batch["signal"] == "logs" and number % 3 == 0:
        twins = [[str(nanos), f"GET /{n % 7}"] for n in range(SIZE)]
        return client.lines(labels | {"service_name": service}, twins)
    for part in filter(None, [range(cut, SIZE), range(cut)]):
        if batch["signal"] == "metrics":
            names = (labels | {"__name__": service, "n": str(n % 30)} for n in part)
            each = (series(own, [(nanos // 10**6 + n, n)]) for own, n in zip(names, part))
            status, reply = client.samples(b"".join(each))
        elif batch["signal"] == "logs":
            lines = [[str(nanos + n + 1), f"line {n} {'text ' * 60}"] for n in part]
            status, reply = client.lines(labels | {"service_name": service}, lines)
            status = 204 if re.match(rb"\d+ refused as (a )?repeat", reply) else status
        else:
            more = {"name": str(number), "attributes": attributes(labels)}
            spans = [span(number * 16 + n % 16, n + 1, nanos + n, 9, **more) for n in part]
            status, reply = client.spans(service, spans)
        if status // 100 != 2:
            break
    return status, reply


class Backlogs(Run):
    def read(self, scope: Event) -> int:
        whole = {"start": NOW - 3 * HOUR, "end": NOW + 2 * HOUR, "is_panel": True, "size": SIZE}
        return self.note("read", query, scope | whole)

    def send_one(self) -> None:
        batch: Event = {"tenant": random.choice(TENANTS), "signal": random.choice(SIGNALS)}
        second = int(time.time()) - random.choice([0, 0, random.randrange(2 * HOUR)]) | 1
        batch |= {"id": next(self.ids), "service": random.choice(SERVICES), "time": second}
        if self.records and random.random() < 0.4:
            batch = random.choice(self.records[-random.choice([8, 10000]) :])
        self.records.append(batch)
        self.note("write", send, batch)
        scope = {key: batch[key] for key in ("tenant", "signal", "service")}
        self.read(scope | random.choice([{}, {"ids": [batch["id"]]}]))

    def jobs(self) -> list[tuple[float, Callable[[], object]]]:
        return [(0.05, self.send_one)] * 12

    def strike(self) -> None:
        time.sleep(self.dice.uniform(6, 18))
        cluster, node = self.cluster, self.dice.choice(NODES)
        kind = self.dice.choice(["kill", "kill", "pause", "pause", "in turn", "stop", "scale"])
        self.tally[kind] += 1
        if kind == "scale":
            cluster.run("scale", str(self.dice.randint(2, 9)), "--url", cluster.url(node))
        elif kind == "pause":
            cluster.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(self.dice.choice([0.6, 1.5, 7]))
            cluster.nodes[node].send_signal(signal.SIGCONT)
        elif kind == "stop":
            cluster.nodes[node].terminate()
            cluster.nodes[node].wait(120)
            cluster.start(node)
        else:
            nodes = self.dice.sample(NODES, 1 if kind == "kill" else 3)
            for node in nodes:
                cluster.kill(node)
                time.sleep(self.dice.uniform(0.1, 2))
            cluster.start(*nodes)
        time.sleep(3)


def main() -> bool:
    parser = arguments(__doc__)
    parser.add_argument("--faults", type=int, default=14)
    parser.add_argument("--flush-interval", default="5m")
    args = parser.parse_args()
    flags = f"--memory 1GiB --max-future 10s --flush-interval {args.flush_interval}"
    with Processes(args, flags) as cluster:
        run = Backlogs(cluster, args.seed)
        try:
            cluster.start(*NODES)
            for _ in range(args.faults):
                run.under_load(run.strike)
            run.audit("after the faults")
            cluster.kill(*NODES)
            cluster.start(*NODES)
            run.audit("after the loss of all nodes")
        finally:
            has_held = run.verdict()
    return has_held


if __name__ == "__main__":
    sys.exit(not main())
