#!/usr/bin/env python3
"""Plays one machine's whole part in the full incident: a store, a writer or a generator.

Give every machine the same arguments but for --me. Each then acts by its clock alone.
The stores and writers let anyone in, so use a private network.
"""

import argparse
import contextlib
import datetime
import gzip
import json
import os
import pathlib
import random
import shlex
import signal
import subprocess
import sys
import threading
import time

import gauges
from plan import SCHEDULES, Cast, Incident, Scene

STORES_START_AT = -10
FOUNDERS_START_AT = -9
GENERATORS_START_AT = -5
METRICS_EVERY_S = 5
STATUS_EVERY_S = 15
READ_BACKS_A_SECOND = 60
SLOW_STORE = "300ms"
# A host takes a guest's cores in slices, which are so long on average.
STOLEN_SLICE_S = 0.04
RESTART_AFTER_S = 5
# So long that a scene's writes hardly grow while its queries surge.
SCENE_RAMP = "10m"


def parse_arguments() -> argparse.Namespace:
    def addresses(text: str) -> list[str]:
        return text.split(",")

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("treering", help="the binary")
    parser.add_argument(
        "folder", type=pathlib.Path, help="gets this machine's logs and measurements"
    )
    parser.add_argument(
        "--me", required=True, help="this machine's HOST:PORT, from one of the three lists"
    )
    parser.add_argument(
        "--writers", type=addresses, required=True, help="at the peak. A quarter found the cluster"
    )
    parser.add_argument("--stores", type=addresses, required=True)
    parser.add_argument("--generators", type=addresses, required=True)
    parser.add_argument(
        "--start",
        type=int,
        required=True,
        help="when the load begins: Unix seconds, over 10 s and --backfill ahead",
    )
    parser.add_argument(
        "--schedule",
        choices=SCHEDULES,
        default="full",
        help="zone-loss has no incident: all writers found the cluster, and one of --zones is killed."
        " Those of scene.py are short",
    )
    parser.add_argument("--scale", default="1")
    parser.add_argument(
        "--seed", type=int, default=1, help="of the data, and of which writers fail"
    )
    parser.add_argument(
        "--ranges", type=int, help="ask for an epoch of this many ranges, which begins in the ramp"
    )
    parser.add_argument(
        "--bind", default="0.0.0.0", help="the address on which stores and writers listen"
    )
    parser.add_argument("--gentle", action="store_true", help="no bursts, resends or read-backs")
    parser.add_argument(
        "--history", type=int, default=0, help="seconds of earlier records, at the usual density"
    )
    parser.add_argument(
        "--backfill", type=int, default=0, help="seconds before --start in which to send those"
    )
    parser.add_argument("--bench", help="another binary for the stores and generators")
    parser.add_argument(
        "--zones", type=int, default=1, help="deals the writers and the agents in turn to so many"
    )
    parser.add_argument("--serve-flags", type=shlex.split, default="--memory 12GiB")
    parser.add_argument("--bench-flags", type=shlex.split, default="")
    parser.add_argument(
        "--linger", type=int, default=420, help="seconds for which the cluster waits for the audit"
    )
    arguments = parser.parse_args()
    if arguments.schedule == "zone-loss" and arguments.zones < 2:
        parser.error("--schedule zone-loss needs --zones of 2 or more")
    return arguments


class Machine:
    def __init__(self, arguments: argparse.Namespace):
        self.arguments = arguments
        self.schedule = SCHEDULES[arguments.schedule]
        self.listen = f"{arguments.bind}:{arguments.me.rpartition(':')[2]}"
        self.store_urls = [f"http://{store}" for store in arguments.stores]
        self.child: subprocess.Popen[bytes] | None = None

    def now(self) -> float:
        return time.time() - self.arguments.start

    def wait_until(self, second: float) -> None:
        time.sleep(max(0, second - self.now()))

    def say(self, event: str) -> None:
        with (self.arguments.folder / "events.log").open("a") as events:
            print(f"{self.now():.1f} s: {self.arguments.me} {event}", file=events)

    def start(
        self, command: list[str], variables: dict[str, str] | None = None
    ) -> "subprocess.Popen[bytes]":
        with (self.arguments.folder / "process.log").open("a") as log:
            self.child = subprocess.Popen(
                command, stdout=log, stderr=log, env=os.environ | (variables or {})
            )
        return self.child

    def observe(self, is_writer: bool) -> None:
        """Keeps the machine's totals every second, and a writer's /metrics less often."""
        metrics_every_s = 2 if isinstance(self.schedule, Scene) else METRICS_EVERY_S
        with gzip.open(self.arguments.folder / "totals.jsonl.gz", "wt") as file:
            for second in range(self.schedule.end_at + 1):
                self.wait_until(second)
                totals = gauges.machine() | (gauges.process(self.child.pid) if self.child else {})
                reading = {
                    "second": second,
                    "totals": {name: round(value, 3) for name, value in totals.items()},
                }
                if is_writer and second % metrics_every_s == 0:
                    reading["metrics"] = gauges.node(self.arguments.me)
                print(json.dumps(reading), file=file, flush=True)

    def keep_statuses(self) -> None:
        with gzip.open(self.arguments.folder / "status.jsonl.gz", "wt") as file:
            for second in range(0, self.schedule.end_at + 1, STATUS_EVERY_S):
                self.wait_until(second)
                for writer in self.arguments.writers:
                    with contextlib.suppress(OSError):
                        status = json.loads(gauges.call(f"http://{writer}/admin/status"))
                        print(
                            json.dumps({"second": second, "status": status}), file=file, flush=True
                        )
                        break

    def play_store(self) -> None:
        self.wait_until(STORES_START_AT - self.arguments.backfill)
        binary = self.arguments.bench or self.arguments.treering
        self.start(
            [binary, "store", "--memory", "--latency", "20ms..200ms", "--listen", self.listen]
        )
        self.wait_until(self.schedule.end_at + self.arguments.linger)

    def play_writer(self) -> None:
        arguments = self.arguments
        schedule = self.schedule
        index = arguments.writers.index(arguments.me)
        if isinstance(schedule, Incident):
            node = self.ride_incident(index, schedule)
        elif isinstance(schedule, Scene):
            node = self.ride_scene(index, schedule)
        else:
            self.wait_until(FOUNDERS_START_AT - arguments.backfill)
            node = self.start_writer(index)
            if index % arguments.zones == arguments.zones - 1:
                self.wait_until(schedule.kill_at)
                node.kill()
                self.say("is killed with its zone")
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.say(f"ends: exit {node.wait(schedule.end_at + arguments.linger - self.now())}")

    def start_writer(self, index: int) -> "subprocess.Popen[bytes]":
        arguments = self.arguments
        variables = {
            "AWS_ENDPOINT": ",".join(self.store_urls),
            "AWS_ALLOW_HTTP": "true",
            "AWS_REGION": "us-east-1",
            "AWS_ACCESS_KEY_ID": f"node-{index}",
            "AWS_SECRET_ACCESS_KEY": "treering-dev-secret",
        }
        command = [
            arguments.treering,
            "serve",
            "--store",
            "s3://treering/incident",
            "--listen",
            self.listen,
        ]
        if arguments.zones > 1:
            command += ["--zone", "abcd"[index % arguments.zones]]
        return self.start(
            [*command, "--advertise", arguments.me, "--allow-anonymous", *arguments.serve_flags],
            variables,
        )

    def ride_incident(self, index: int, schedule: Incident) -> "subprocess.Popen[bytes]":
        arguments = self.arguments
        cast = Cast.draw(len(arguments.writers), arguments.seed)
        self.wait_until(
            FOUNDERS_START_AT - arguments.backfill if index in cast.founders else schedule.join_at
        )
        node = self.start_writer(index)
        if index == 0 and arguments.ranges:
            self.wait_until(schedule.scale_at)
            command = [
                arguments.treering,
                "scale",
                str(arguments.ranges),
                "--url",
                f"http://{arguments.me}",
            ]
            self.say(
                f"asks for {arguments.ranges} ranges: exit {subprocess.run(command, check=False).returncode}"
            )
        if index == cast.slow:
            self.wait_until(schedule.slow_at)
            self.be_slow(node, f"node-{index}", schedule.slow_until)
        if index == cast.killed:
            self.wait_until(schedule.kill_at)
            node.kill()
            self.say("is killed")
        if index == cast.paused:
            self.wait_until(schedule.pause_at)
            self.be_paused(node, schedule.pause_until)
        if index in cast.leavers:
            self.wait_until(schedule.leave_at)
            node.terminate()
        return node

    def ride_scene(self, index: int, scene: Scene) -> "subprocess.Popen[bytes]":
        arguments = self.arguments
        writers = len(arguments.writers)
        cast = Cast.draw(writers, arguments.seed)
        join = scene.times_of("join")
        is_added = join and index >= writers // 2
        self.wait_until(join.start if join and is_added else FOUNDERS_START_AT - arguments.backfill)
        node = self.start_writer(index)
        for spell in scene.spells(writers, arguments.seed):
            if spell.writer == index:
                self.wait_until(spell.start)
                self.be_robbed(node, spell.stolen, spell.end)
        if (slow := scene.times_of("slow")) and index == cast.slow:
            self.wait_until(slow.start)
            self.be_slow(node, f"node-{index}", slow.stop - RESTART_AFTER_S)
        if (pause := scene.times_of("pause")) and index == cast.paused:
            self.wait_until(pause.start)
            self.be_paused(node, pause.start + RESTART_AFTER_S)
        if (kill := scene.times_of("kill")) and index == cast.killed:
            self.wait_until(kill.start)
            node.kill()
            self.say("is killed")
            self.wait_until(kill.start + RESTART_AFTER_S)
            node = self.start_writer(index)
        return node

    def be_paused(self, node: "subprocess.Popen[bytes]", until: int) -> None:
        node.send_signal(signal.SIGSTOP)
        self.say("is paused")
        self.wait_until(until)
        node.send_signal(signal.SIGCONT)
        self.say("wakes")

    def be_robbed(self, node: "subprocess.Popen[bytes]", stolen: float, until: float) -> None:
        """Stops the node for that share of its time. The kernel shows that as idle, not as stolen."""
        self.say(f"loses {stolen:.0%} of its time until {until:.1f} s")
        draws = random.Random(until)
        while self.now() < until:
            node.send_signal(signal.SIGSTOP)
            time.sleep(draws.expovariate(1 / STOLEN_SLICE_S))
            node.send_signal(signal.SIGCONT)
            time.sleep(draws.expovariate(stolen / (1 - stolen) / STOLEN_SLICE_S))

    def be_slow(self, node: "subprocess.Popen[bytes]", key_id: str, until: int) -> None:
        """Like a guest whose host is crowded, the node gets a third of its time, and a slow store."""
        self.say("turns slow")
        faults = json.dumps({"rules": [{"fault": {"latency": SLOW_STORE}, "key_id": key_id}]})
        for store in self.store_urls:
            gauges.call(f"{store}/_faults", "PUT", faults)
        while self.now() < until:
            node.send_signal(signal.SIGSTOP)
            time.sleep(0.06)
            node.send_signal(signal.SIGCONT)
            time.sleep(0.03)
        for store in self.store_urls:
            gauges.call(f"{store}/_faults", "DELETE")
        self.say("recovers")

    def play_generator(self) -> None:
        arguments = self.arguments
        schedule = self.schedule
        # Senders that start late catch up as fast as the cluster lets them.
        history = arguments.history
        flags = {
            "--url": ",".join(f"http://{writer}" for writer in arguments.writers),
            "--store-url": ",".join(self.store_urls),
            "--scale": arguments.scale,
            "--seed": str(arguments.seed),
            "--steps": "send,audit",
            "--start": datetime.datetime.fromtimestamp(
                arguments.start - history, datetime.UTC
            ).isoformat(),
            "--duration": f"{history + schedule.end_at}s",
            "--part": f"{arguments.generators.index(arguments.me) + 1}/{len(arguments.generators)}",
            "--meet": arguments.generators[0],
            "--record": str(arguments.folder / "record.jsonl"),
        }
        if isinstance(schedule, Incident):
            flags |= {
                "--incident": f"{history + schedule.surge_at}s",
                "--ramp": f"{schedule.peak_at - schedule.surge_at}s",
                "--calm-at": f"{history + schedule.calm_at}s",
            }
            if not arguments.gentle:
                flags["--bursts"] = "10"
        if isinstance(schedule, Scene) and (surge := schedule.times_of("surge")):
            flags |= {"--incident": f"{history + surge.start}s", "--ramp": SCENE_RAMP}
        if arguments.zones > 1:
            flags["--zones"] = str(arguments.zones)
        if not arguments.gentle:
            read_backs = max(
                0.01, READ_BACKS_A_SECOND * float(arguments.scale) / len(arguments.generators)
            )
            flags |= {"--resend": "0.01", "--read-backs": str(read_backs)}
        self.wait_until(GENERATORS_START_AT - arguments.backfill)
        command = [arguments.bench or arguments.treering, "bench"]
        bench = self.start(
            [
                *command,
                *(f"{flag}={value}" for flag, value in flags.items()),
                *arguments.bench_flags,
            ]
        )
        self.say(f"ends: exit {bench.wait()}")


def main() -> None:
    arguments = parse_arguments()
    machine = Machine(arguments)
    roles = {
        "writer": arguments.writers,
        "store": arguments.stores,
        "generator": arguments.generators,
    }
    role = next((role for role, members in roles.items() if arguments.me in members), None)
    if role is None:
        sys.exit(f"{arguments.me} is in none of --writers, --stores and --generators")
    if machine.now() > STORES_START_AT - arguments.backfill:
        sys.exit(f"--start must be at least {arguments.backfill - STORES_START_AT} s ahead")
    arguments.folder.mkdir(parents=True)
    part = {"role": role, "cores": len(os.sched_getaffinity(0))} | vars(arguments)
    (arguments.folder / "part.json").write_text(json.dumps(part, default=str))

    observer = threading.Thread(target=machine.observe, args=[role == "writer"], daemon=True)
    observer.start()
    if arguments.me == arguments.stores[0]:
        threading.Thread(target=machine.keep_statuses, daemon=True).start()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        {
            "writer": machine.play_writer,
            "store": machine.play_store,
            "generator": machine.play_generator,
        }[role]()
        observer.join()
    finally:
        if machine.child:
            machine.child.kill()


if __name__ == "__main__":
    main()
