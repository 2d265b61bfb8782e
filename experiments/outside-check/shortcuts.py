"""Checks the shortcuts of writes and reads against models, while nodes fail and epochs are cut.

Each workload of `workloads.py` has a tenant, and resends a write until it is acknowledged. So every
answer has one right value. Requests, faults and verdicts go to FOLDER/history.jsonl.
Exits with 1 if an answer was wrong or a failure was not retryable.
"""

import random
import signal
import sys
import threading
import time
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from processes import Processes, arguments
from workloads import BEGAN, WORKLOADS, History, Workload

LIMITS = "overrides:\n  rivals:\n    drop_labels: [source]\n"
FAULTS = ["kill", "kill two", "pause", "no store", "stop", "late PUTs", "join or leave"]


class Faults:
    def __init__(self, cluster: Processes, history: History, args: Namespace) -> None:
        self.cluster, self.history, self.args = cluster, history, args
        self.dice = random.Random(args.seed)

    def set_store(self, *rules: dict[str, Any]) -> None:
        self.cluster.faults(*rules, {"fault": {"latency": self.args.latency}})

    def scale(self) -> None:
        ranges = self.dice.choice(self.args.ranges)
        code, text = self.cluster.run("scale", ranges, "--url", self.cluster.url(0))
        self.history.note("scale" if code == 0 else "failed scale", said=text)

    def strike(self) -> None:
        cluster, kind = self.cluster, self.dice.choice(FAULTS)
        node, other = self.dice.sample(sorted(cluster.nodes), 2)
        seconds = self.dice.choice([0.5, 2, 5, 9])
        self.history.note(f"fault: {kind}", node=node, seconds=seconds)
        if kind == "pause":
            cluster.nodes[node].send_signal(signal.SIGSTOP)
            time.sleep(seconds)
            cluster.nodes[node].send_signal(signal.SIGCONT)
        elif kind == "no store":
            self.set_store({"fault": "black_hole", "key_id": f"node-{node}"})
            time.sleep(seconds)
        elif kind == "join or leave":
            self.join_or_leave()
        elif kind == "stop":
            cluster.nodes[node].terminate()
            cluster.nodes[node].wait()
            cluster.start(node)
        else:
            if kind == "late PUTs":
                late = {"fault": {"late_write": "100ms..4s"}, "operations": ["put"]}
                self.set_store(late | {"key_id": f"node-{node}"})
                time.sleep(0.5)
            victims = [node, other] if kind == "kill two" else [node]
            cluster.kill(*victims)
            self.set_store()
            time.sleep(seconds)
            cluster.start(*victims)
        self.set_store()

    def join_or_leave(self) -> None:
        if 3 not in self.cluster.nodes:
            self.cluster.start(3, 4)
            return
        leavers = [self.cluster.nodes.pop(node) for node in (3, 4)]
        for leaver in leavers:
            leaver.terminate()
        for leaver in leavers:
            leaver.wait()

    def until(self, deadline: float) -> None:
        scaled = 0.0
        while time.time() < deadline:
            time.sleep(self.dice.uniform(5, 12))
            if time.time() > scaled + self.args.scale_every:
                self.scale()
                scaled = time.time()
            self.strike()


def main() -> bool:
    parser = arguments(__doc__)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--flush-interval", default="40s")
    parser.add_argument("--latency", default="20ms..170ms", help="added to the store's 2 to 30 ms")
    parser.add_argument("--ranges", nargs="+", default=["1", "3", "5", "8", "13"])
    parser.add_argument("--scale-every", type=int, default=40, help="seconds")
    parser.add_argument("--bulk", type=int, default=1, help="multiplies large writes' sizes")
    parser.add_argument("--only", nargs="+", default=list(WORKLOADS), choices=list(WORKLOADS))
    parser.add_argument("--doctor", action="store_true", help="leave a tenth of writes unsent")
    args = parser.parse_args()
    flags = f"--memory 1GiB --flush-interval {args.flush_interval} --quiet-after 5s"
    with Processes(args, flags) as cluster:
        history = History(args.folder / "history.jsonl", args.doctor)
        layout = [
            time.strftime(f"--history=%FT%TZ={ranges}", time.gmtime(BEGAN - age))
            for age, ranges in [(7200, 2), (3600, 3), (600, 4)]
        ]
        assert cluster.run("init", "--store", cluster.store(), *layout)[0] == 0
        cluster.start(0, 1, 2)
        (args.folder / "limits.yaml").write_text(LIMITS)
        outcome = cluster.run("limits", str(args.folder / "limits.yaml"), "--url", cluster.url(0))
        assert outcome[0] == 0, outcome
        faults = Faults(cluster, history, args)
        faults.set_store()
        workloads = [WORKLOADS[name](name, cluster, history, args) for name in args.only]
        has_ended = threading.Event()

        def play(workload: Workload) -> None:
            while not has_ended.is_set():
                workload.step()

        with ThreadPoolExecutor(len(workloads)) as pool:
            list(pool.map(lambda workload: workload.begin(), workloads))
            played = pool.map(play, workloads)
            try:
                faults.until(time.time() + args.seconds)
            finally:
                has_ended.set()
            list(played)
            list(pool.map(lambda workload: workload.audit(), workloads))
            history.note("fault: kill all")
            cluster.kill(*cluster.nodes)
            cluster.start(*cluster.nodes)
            list(pool.map(lambda workload: workload.audit(), workloads))
        status = cluster.client(0, "any").json("/admin/status")
        starts = [epoch["start"] or 0 for epoch in status["epochs"]]
        history.note("epochs", starts=starts)
        history.tally["cutovers"] = sum(BEGAN * 10**9 < start < status["time"] for start in starts)
        code, text = cluster.run("fsck", "--store", cluster.store())
        history.judge("fsck", text, code, 0)
    print(*(f"{count:9} {name}" for name, count in sorted(history.tally.items())), sep="\n")
    return not history.tally["WRONG"]


if __name__ == "__main__":
    sys.exit(not main())
