"""Six writers in three zones and two query-only nodes, with wrong clocks, lose a zone at a time.

Meanwhile epochs are opened, heavy queries push reads to followers, batches are deleted, one tenant's
retention is shortened and lengthened, and backups are made or killed. The last one is restored.
"""

import os
import random
import re
import signal
import sys
import time
from collections.abc import Callable

from backlogs import Backlogs, send
from judge import Event
from late_records import erase
from processes import Client, Labels, Processes, Reply, arguments, series, wait_for

WRITERS, QUERIERS, ALL = range(6), range(6, 8), range(8)
BACKUP = "s3://treering/backup"
RETENTIONS = ["retention_period", "block_retention", "compactor_blocks_retention_period"]
COUNTERS = re.compile(rb"^treering_(follower_reads|promotions)_total (\d+)", re.MULTILINE)
# A record may go this many seconds before its retention ends, and must have gone so many after.
EARLY, LATE = 5, 30
# Otherwise a purge ends before its deletion's reply, and a follower is hardly ever behind.
NO_FILES = {"fault": "internal_error", "operations": ["put"], "key_contains": "/segments/"}
SLOW_SLOTS = {"fault": {"latency": "150ms..350ms"}, "operations": ["get"], "key_contains": "/log/"}


def erase_batch(client: Client, scope: Event) -> Reply:
    traces = [number * 16 + n for number in scope.get("ids", []) for n in range(16)]
    return erase(client, scope | {"ids": traces} if scope["signal"] == "traces" else scope)


class Zones(Backlogs):
    def __init__(self, cluster: Processes, seed: int) -> None:
        super().__init__(cluster, seed)
        self.is_old, self.is_hot = False, False
        self.counters: dict[tuple[int, str], int] = {}
        self.deck: list[str] = []

    def node_for(self, kind: str) -> int:
        return random.choice(ALL if kind == "read" else WRITERS)

    def reread(self) -> None:
        if self.records:
            batch = random.choice(self.records[-20:])
            scope = {key: batch[key] for key in ("tenant", "signal", "service")}
            self.read(scope | {"by_name": True})

    def delete(self) -> None:
        """One batch, or a service's 20 seconds. A deletion reaches only into the past."""
        batches = [own for own in self.records if own["time"] < time.time() - 20]
        if self.is_old or not batches:
            return
        batch = random.choice(batches)
        scope = {key: batch[key] for key in ("tenant", "signal", "service")}
        ids = {"ids": [batch["id"]]} if batch["signal"] == "traces" or batch["id"] % 2 else {}
        times = {"start": batch["time"] - 9, "end": batch["time"] + 11}
        self.note("delete", erase_batch, scope | ids | times)
        self.read(scope | {"by_name": True})
        self.note("write", send, batch)
        self.read(scope)

    def count(self) -> None:
        node = random.choice(ALL)
        process, client = self.cluster.nodes[node].pid, self.cluster.client(node, "any", 1)
        for name, value in COUNTERS.findall(client.ask("/metrics")[1]):
            name = name.decode() + (" on queriers" if node in QUERIERS else "")
            self.tally[name] += int(value) - self.counters.get((process, name), 0)
            self.counters[process, name] = int(value)

    def heat(self) -> None:
        """Makes one metric's owner so busy that it leaves queries to its followers."""
        now, self.is_hot = int(time.time()) * 1000, True
        samples = [(now - 10 * n, float(n)) for n in reversed(range(300))]
        each = (series({"__name__": "hot", "n": str(n)}, samples) for n in range(1000))
        self.cluster.client(self.node_for("write"), "busy").samples(b"".join(each))

    def ask_much(self) -> None:
        client = self.cluster.client(self.node_for("read"), "busy", 5)
        client.headers["Cache-Control"] = "no-store"
        query, now = "sum(quantile_over_time(0.5, hot[2m]))", int(time.time())
        client.ask("/api/v1/query_range", query=query, start=now - 30, end=now + 30, step=1)

    def jobs(self) -> list[tuple[float, Callable[[], object]]]:
        return [
            *[(0.1, self.send_one)] * 12,
            *[(0.2, self.reread)] * 4,
            *[(0.05, self.ask_much)] * (24 if self.is_hot else 0),
            (3, self.delete),
            (0.2, self.count),
        ]

    def strike(self) -> None:
        cluster, dice = self.cluster, self.dice
        kinds = ["kill", "kill", "pause", "pause", "stop", "no store", "late PUTs", "and another"]
        self.deck = self.deck or dice.sample(kinds, len(kinds))
        kind, zone = self.deck.pop(), ALL[dice.randrange(3) :: 3]
        other = dice.choice([node for node in WRITERS if node not in zone])
        if dice.random() < 0.35:
            code, _ = cluster.run(
                "scale", str(dice.choice([1, 1, 2, 5, 9])), "--url", cluster.url(other)
            )
            self.tally["scalings"] += code == 0
        cluster.faults(*[SLOW_SLOTS] * self.is_hot, *[NO_FILES] * (self.tally["faults"] % 3 == 1))
        time.sleep(dice.uniform(6, 14))
        cluster.faults()
        self.say(f"{kind}: nodes {list(zone)}")
        self.tally["faults"] += 1
        backup = cluster.spawn("backup", "backup", cluster.store(), BACKUP + cluster.prefix)
        keys = [{"key_id": f"node-{node}"} for node in zone]
        if kind == "pause":
            for which, seconds in (signal.SIGSTOP, dice.choice([0.6, 2, 9])), (signal.SIGCONT, 0):
                for node in zone:
                    cluster.nodes[node].send_signal(which)
                time.sleep(seconds)
        elif kind == "no store":
            cluster.faults(*(key | {"fault": "black_hole"} for key in keys))
            time.sleep(dice.uniform(2, 9))
        elif kind == "stop":
            for node in zone:
                cluster.nodes[node].terminate()
            assert not any(cluster.nodes[node].wait(120) for node in zone)
        else:
            if kind == "late PUTs":
                late: Event = {"fault": {"late_write": "100ms..4s"}, "operations": ["put"]}
                cluster.faults(*(late | key for key in keys))
                time.sleep(0.5)
            cluster.kill(*zone)
            time.sleep(dice.uniform(0, 0.3))
            cluster.kill(*[other] if kind == "and another" else [])
            if dice.random() < 0.5 and backup.poll() is None:
                backup.kill()
            time.sleep(dice.uniform(1, 6))
        cluster.faults()
        if kind not in ("pause", "no store"):
            cluster.start(*zone, *[other] if kind == "and another" else [])
        self.tally[{0: "backups", -9: "killed backups"}.get(backup.wait(), "failed backups")] += 1
        time.sleep(3)

    def strike_for(self, seconds: float) -> None:
        until = time.time() + seconds
        while time.time() < until:
            if self.dice.random() < 0.5:
                self.heat()
            self.under_load(self.strike)
            self.is_hot = False

    def set_retention(self, seconds: int) -> None:
        path = self.cluster.folder / "limits.yaml"
        periods = ", ".join(f"{name}: {seconds}s" for name in RETENTIONS)
        path.write_text(f"overrides: {{bank: {{{periods}}}}}")
        words = ["limits", str(path), "--delete-older", "--url", self.cluster.url(0)]
        wait_for("the limits", lambda: self.cluster.run(*words)[0] == 0, 60)

    def with_retention(self, seconds: int, action: Callable[[], None]) -> None:
        """To the judge, its moving edge is a deletion every five seconds."""
        began = time.time()
        self.cluster.faults(NO_FILES)
        self.set_retention(seconds)
        in_force = time.time()
        self.under_load(lambda: time.sleep(3))
        action()
        last = time.time()
        self.set_retention(0)
        for at in range(int(began), int(time.time()) + 1, 5):
            event = {"kind": "delete", "tenant": "bank", "start": 0, "is_retention": True}
            event |= {"began": at, "ended": max(at, in_force)}
            self.history.append(event | {"status": 0, "end": at + 5 - seconds + EARLY})
            self.history.append(event | {"status": 200, "end": min(at, last) - seconds - LATE})

    def restore(self, flush_seconds: int) -> None:
        """What was acknowledged after the last sure flush may be there or not."""
        cluster, flushed = self.cluster, time.time()
        backup = BACKUP + cluster.prefix

        def copy(*words: str) -> None:
            code, text = cluster.run(*words)
            assert code == 0, text

        self.under_load(lambda: time.sleep(flush_seconds + 15))
        owed = {"write": flushed, "delete": time.time()}
        self.under_load(lambda: copy("backup", cluster.store(), backup))
        self.audit("after the faults")
        cluster.kill(*ALL)
        cluster.start(*ALL)
        self.audit("after the loss of all nodes")
        cluster.kill(*ALL)
        self.tally["broken before the restore"] += not self.verdict()
        (cluster.folder / "history.jsonl").rename(cluster.folder / "history-before.jsonl")
        self.history = [
            event if event["ended"] < owed[event["kind"]] else event | {"status": 0}
            for event in self.history
            if event["kind"] in owed
        ]
        cluster.prefix = "second"
        copy("restore", backup, cluster.store())
        cluster.start(*ALL)


def main() -> bool:
    parser = arguments(__doc__)
    parser.add_argument("--seconds", type=int, default=240)
    parser.add_argument("--flush-seconds", type=int, default=15)
    parser.add_argument("--active-zone", action="store_true")
    parser.add_argument("--old-binary", type=os.path.abspath, help="begins, and is killed")
    args = parser.parse_args()

    def variables_of(node: int) -> Labels:
        own = {"ZONE": "abc"[node % 3], "CLOCK_SKEW_SECS": random.choice(["-90", "0", "90"])}
        # A replica is appointed only if it would use a tenth of its cores.
        own |= {"ROLES": "querier", "CORES": "1"} if node in QUERIERS else {}
        own |= {"ACTIVE_ZONE": "a"} if args.active_zone else {}
        return {f"TREERING_{name}": value for name, value in own.items()}

    def upgrade() -> None:
        time.sleep(args.flush_seconds + 10)
        cluster.kill(*ALL)
        cluster.binary = args.binary
        cluster.start(*ALL)
        run.is_old = False

    flags = "--memory 1GiB --max-future 10s --quiet-after 5s --query-timeout 12s"
    with Processes(args, f"{flags} --flush-interval {args.flush_seconds}s") as cluster:
        run = Zones(cluster, args.seed)
        cluster.variables_of, cluster.binary = variables_of, args.old_binary or args.binary
        try:
            cluster.start(*ALL)
            if args.old_binary:
                run.is_old = True
                run.under_load(upgrade)
            run.strike_for(args.seconds / 3)
            run.with_retention(5000, lambda: run.strike_for(args.seconds / 3))
            run.strike_for(args.seconds / 3)
            run.restore(args.flush_seconds)
            run.audit("after the restore")
            run.strike_for(1)
            run.audit("at the end")
        finally:
            has_held = run.verdict()
    return has_held and not run.tally["broken before the restore"]


if __name__ == "__main__":
    sys.exit(not main())
