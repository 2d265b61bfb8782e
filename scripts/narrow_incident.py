"""The incident on one machine, behind a link to the store that the surge fills.

12 writers become 48, the load triples and the queries rise fivefold. At the peak an epoch begins, a
writer is killed and another is paused for 40 s. Then the load falls back. Senders never give up.

It passes if senders catch up within 30 s plus the time that their backlog needs on the link, no
answer is wrong, no node exits, and the audit is exact. DIR keeps the logs and the timeline.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

USUAL_NODES, PEAK_NODES, RANGES = 12, 48, 48
# In seconds from the start. The new epoch begins a little over two minutes after it is asked for.
ASK_FOR_EPOCH_AT, SURGE_AT, JOIN_AT, RAMP = 35, 50, 60, 90
KILL_AT, PAUSE_AT, RESUME_AT, CALM_AT = 170, 175, 215, 215
OVER_AT = CALM_AT + 20
USUAL = range(25, SURGE_AT)
GRACE = 30
# Senders have caught up while no request has waited longer than a write's deadline.
CAUGHT_UP = 4.5
# After the load has ended, for the backlog and the audit.
OVERTIME = 200
# What a record takes in the log, roughly. Only the ratios matter.
WEIGHTS = {"samples": 4, "lines": 70, "spans": 110}
STORE, LINK, FIRST_NODE = 0, 1, 2

Timeline = dict[int, dict[str, float]]


class Incident:
    def __init__(self, options: argparse.Namespace):
        self.options, self.folder = options, Path(options.dir)
        self.tools: str = options.tools or options.treering
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.start = 0

    def address(self, offset: int) -> str:
        return f"127.0.0.1:{self.options.port + offset}"

    def spawn(self, name: str, *command: object) -> None:
        env = {
            "PATH": os.environ["PATH"],
            "NO_COLOR": "1",
            "AWS_ENDPOINT": f"http://{self.address(LINK)}",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": name,
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
        }
        with open(self.folder / f"{name}.log", "wb") as log:
            words = [str(word) for word in command]
            self.processes[name] = subprocess.Popen(words, env=env, stdout=log, stderr=log)

    def wait_for(self, offset: int, path: str) -> None:
        for _ in range(300):
            try:
                urllib.request.urlopen(f"http://{self.address(offset)}{path}", timeout=2).close()
                return
            except OSError:
                time.sleep(0.2)
        raise TimeoutError(f"{self.address(offset)} is not ready")

    def start_nodes(self, numbers: range) -> None:
        """Caches shrink with the load. Flushes come by time, since no table fills one."""
        cache = f"--cache-size={round(2048 * self.options.scale)}MiB"
        flags = ["--cores=1", "--memory=2GiB", "--flush-interval=60s", cache]
        pin = ["taskset", "--cpu-list", self.options.cpus] if self.options.cpus else []
        for number in numbers:
            place = ["--store=s3://treering/c", f"--listen={self.address(FIRST_NODE + number)}"]
            self.spawn(f"node-{number}", *pin, self.options.treering, "serve", *place, *flags)

    def start_cluster(self) -> None:
        options, link = self.options, Path(__file__).with_name("narrow_link.py")
        place = [f"--dir={self.folder}/bucket", f"--listen={self.address(STORE)}"]
        self.spawn("store", self.tools, "store", *place, "--latency=20ms..200ms")
        speeds = [round(options.up * 1e6), round(options.down * 1e6)]
        self.spawn("link", sys.executable, link, options.port + LINK, options.port + STORE, *speeds)
        self.wait_for(LINK, "/_stats")
        self.start_nodes(range(USUAL_NODES))
        for number in range(USUAL_NODES):
            self.wait_for(FIRST_NODE + number, "/ready")

    def start_load(self) -> None:
        options, self.start = self.options, int(time.time()) + 5
        flags = {
            "url": ",".join(f"http://{self.address(FIRST_NODE + n)}" for n in range(PEAK_NODES)),
            "store-url": f"http://{self.address(STORE)}",
            "start": time.strftime("%FT%TZ", time.gmtime(self.start)),
            "scale": options.scale,
            "seed": options.seed,
            "dashboards": options.queries,
            "duration": f"{options.seconds}s",
            "incident": f"{SURGE_AT}s",
            "ramp": f"{RAMP}s",
            "calm-at": f"{CALM_AT}s",
            "give-up": "1day",
            "settle": "1s",
            "steps": "send,audit",
            "record": self.folder / "record.jsonl",
        }
        self.spawn("bench", self.tools, "bench", *(f"--{k}={v}" for k, v in flags.items()))

    def sleep_until(self, second: int) -> None:
        time.sleep(max(0, self.start + second - time.time()))

    def run(self) -> list[str]:
        """Returns the nodes that exited by themselves."""
        self.start_cluster()
        self.start_load()
        self.sleep_until(ASK_FOR_EPOCH_AT)
        url = f"--url=http://{self.address(FIRST_NODE)}"
        self.spawn("scale", self.options.treering, "scale", RANGES, url)
        self.sleep_until(JOIN_AT)
        self.start_nodes(range(USUAL_NODES, PEAK_NODES))
        killed, paused = (f"node-{USUAL_NODES + self.options.seed + n}" for n in range(2))
        for second, name, what in [
            (KILL_AT, killed, signal.SIGKILL),
            (PAUSE_AT, paused, signal.SIGSTOP),
            (RESUME_AT, paused, signal.SIGCONT),
        ]:
            self.sleep_until(second)
            self.processes[name].send_signal(what)
        deadline = self.start + self.options.seconds + OVERTIME
        while self.processes["bench"].poll() is None and time.time() < deadline:
            time.sleep(1)
        ended = (name for name, process in self.processes.items() if process.poll() is not None)
        return [name for name in ended if name.startswith("node") and name != killed]

    def stop(self) -> None:
        for process in reversed(self.processes.values()):
            process.kill()
            process.wait()
        shutil.rmtree(self.folder / "bucket", ignore_errors=True)

    def read_results(self) -> tuple[Timeline, dict[str, dict[str, float]]]:
        """The benchmark's timeline with the link's use, and its figures, also of a stopped run."""
        record, timeline, figures = (
            self.folder / name for name in ["record.jsonl", "timeline.csv", "figures.json"]
        )
        report = ["bench", f"--report={record}", f"--timeline={timeline}", f"--json={figures}"]
        subprocess.run([self.tools, *report], capture_output=True, check=False)
        rows = csv.DictReader(timeline.read_text().splitlines())
        seconds = {int(row["second"]): {k: float(v) for k, v in row.items()} for row in rows}
        last_up, last_down = 0, 0
        for line in (self.folder / "link.log").read_text().splitlines():
            unix_s, up, down, connections = map(int, line.split())
            use = {"up": (up - last_up) / 1e6, "down": (down - last_down) / 1e6}
            seconds.get(unix_s - 1 - self.start, {}).update(use, connections=connections)
            last_up, last_down = up, down
        return seconds, json.loads(figures.read_text())


def mean(timeline: Timeline, seconds: range, column: str) -> float:
    return sum(timeline.get(second, {}).get(column, 0) for second in seconds) / len(seconds)


def print_timeline(timeline: Timeline) -> None:
    columns = [*WEIGHTS, "retries", "behind_s", "dashboards", "dashboards_failed", "cores"]
    columns += ["puts", "gets", "up", "down", "connections"]
    print("second", *(f"{name[-9:]:>9}" for name in columns))
    for first in range(0, max(timeline), 10):
        values = (mean(timeline, range(first, first + 10), name) for name in columns)
        print(f"{first:6}", *(f"{value:9.1f}" for value in values))


def backlog_seconds(timeline: Timeline, options: argparse.Namespace) -> float:
    """How long the records that were overdue as the surge ended need, beside the usual load."""

    def load(seconds: range) -> float:
        return sum(weight * mean(timeline, seconds, name) for name, weight in WEIGHTS.items())

    rest, usual_use = range(OVER_AT, max(timeline) + 1), mean(timeline, USUAL, "up")
    loaded_for = options.seconds - OVER_AT
    backlog = max(0.0, load(rest) * len(rest) / load(USUAL) - loaded_for) * usual_use
    # The usual load may end first, and leave it the whole link.
    return min(backlog / (options.up - usual_use), (backlog + loaded_for * usual_use) / options.up)


def judge(incident: Incident, exited: list[str]) -> list[str]:
    """Prints the run, and returns why it failed."""
    timeline, figures = incident.read_results()
    print_timeline(timeline)
    faults = [f"{name} exited" for name in exited]
    if wrong := sum(row["dashboards_wrong"] for row in timeline.values()):
        faults.append(f"{wrong:.0f} answers were wrong")
    audits = [figures.get(f"audit of {name}", {}) for name in WEIGHTS]
    print("Audited:", *(audit.get("found_exactly") for audit in audits))
    if not all(audit and not {"wrong", "failed"} & audit.keys() for audit in audits):
        faults.append("the audit is missing or not exact")
    behind_at = max((at for at, row in timeline.items() if row["behind_s"] > CAUGHT_UP), default=0)
    if not any(audits):
        return [*faults, f"senders were behind until {behind_at} s of {max(timeline)}"]
    took, backlog = behind_at + 1 - OVER_AT, backlog_seconds(timeline, incident.options)
    print(f"Senders caught up {took} s after the surge. Their backlog needed {backlog:.0f} s.")
    return faults + ["senders caught up too late"] * (took > GRACE + backlog)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("treering", help="the binary of the nodes")
    parser.add_argument("dir", help="a new folder")
    parser.add_argument("--tools", help="another binary for the store and the benchmark")
    parser.add_argument("--port", type=int, default=9400, help="the first of 50")
    parser.add_argument("--seed", type=int, default=1, choices=range(35), metavar="0..34")
    parser.add_argument("--scale", type=float, default=0.02, help="the share of Larkspur")
    parser.add_argument("--queries", type=int, default=10, help="a second, before the surge")
    parser.add_argument("--up", type=float, default=7.0, help="MB/s to the store")
    parser.add_argument("--down", type=float, default=7.0, help="MB/s from it")
    parser.add_argument("--cpus", help="confine all nodes to these, such as 0,1")
    parser.add_argument("--seconds", type=int, default=300, help="of load")
    incident = Incident(parser.parse_args())
    incident.folder.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    try:
        exited = incident.run()
    finally:
        incident.stop()
    if faults := judge(incident, exited):
        sys.exit("FAILED: " + "; ".join(faults))
    print("RECOVERED")


if __name__ == "__main__":
    main()
