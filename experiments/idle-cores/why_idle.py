"""Divides idle time by whether a thread was waiting for another of the same CPUs.

perf record -C CPUS -e sched:sched_switch,sched:sched_wakeup,sched:sched_migrate_task -- sleep 3
perf script -F cpu,time,event,trace | why_idle.py
"""

import collections
import re
import sys

running: dict[int, int] = {}
waiting: dict[int, tuple[str, str]] = {}
seconds: dict[str, float] = collections.defaultdict(float)
counts: dict[str, int] = collections.defaultdict(int)
first = last = 0.0
for line in sys.stdin:
    head = re.match(r"\s*\[(\d+)\]\s+([\d.]+):\s+sched:(\w+): (.*)", line)
    if not head:
        continue
    cpu, now, event, rest = int(head[1]), float(head[2]), head[3], head[4]
    first = first or now
    passed, last = now - (last or now), now
    idle = sum(thread == 0 for thread in running.values())
    seconds["idle"] += idle * passed
    seconds["idle beside a waiting thread"] += min(idle, len(waiting)) * passed
    for name, why in waiting.values():
        seconds[f"{name} {why} waits" + (" beside an idle CPU" if idle else "")] += passed
    fields = dict(re.findall(r"(\w+)=(\S+)", rest))
    if event == "sched_switch":
        running[cpu] = int(fields["next_pid"])
        waiting.pop(running[cpu], None)
        if fields["prev_pid"] != "0":
            counts[f"{fields['prev_comm']} stops as {fields['prev_state']}"] += 1
            if fields["prev_state"].startswith("R") and not fields["prev_comm"].startswith("perf"):
                waiting[int(fields["prev_pid"])] = fields["prev_comm"], "preempted"
    elif event == "sched_wakeup":
        target = int(fields["target_cpu"])
        if (
            target in running
            and "perf" not in fields["comm"]
            and int(fields["pid"]) not in running.values()
        ):
            waiting[int(fields["pid"])] = fields["comm"], "woken"
            place = (
                "an idle CPU"
                if running[target] == 0
                else "a busy CPU" + (", though one is idle" if idle else "")
            )
            counts[f"{fields['comm']} is woken on {place}"] += 1
    else:
        counts["migrations"] += 1
        if int(fields["dest_cpu"]) not in running:
            waiting.pop(int(fields["pid"]), None)
for name, value in sorted(seconds.items()):
    if value > 0.01 * (last - first):
        print(f"{value / (last - first):8.2f} cores  {name}")
for name, count in sorted(counts.items()):
    if count > 200 * (last - first):
        print(f"{count / (last - first):8.0f} /s     {name}")
