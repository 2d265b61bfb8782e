#!/usr/bin/env python3
"""Prints a run's figures, and where its time went, as Markdown, from all machines' folders."""

import argparse
import json
import pathlib
import re
import statistics
import subprocess

from plan import SCHEDULES, Incident
from readings import Machine, Totals, added

Phases = dict[str, range]


def print_table(title: str, rows: dict[str, dict[str, str]], corner: str = "Phase") -> None:
    columns = list(dict.fromkeys(column for row in rows.values() for column in row))
    print(f"\n### {title}\n")
    for cells in [[corner, *columns], ["---"] * (1 + len(columns))]:
        print(f"| {' | '.join(cells)} |")
    for name, row in rows.items():
        print(f"| {name} | {' | '.join(row.get(column, '') for column in columns)} |")


def print_numbers(title: str, rows: dict[str, Totals], digits: int, least: float) -> None:
    """Leaves out the columns that never reach `least`."""
    shown = {column for row in rows.values() for column, value in row.items() if value >= least}
    cells = {
        name: {column: f"{value:,.{digits}f}" for column, value in row.items() if column in shown}
        for name, row in rows.items()
    }
    print_table(title, cells)


def bench_figures(treering: str, folder: pathlib.Path, phases: Phases, history: int) -> dict:
    figures = folder / "figures.json"
    named = ",".join(
        f"{name}={history + seconds.start}s..{history + seconds.stop}s"
        for name, seconds in phases.items()
    )
    command: list[str | pathlib.Path] = [
        treering,
        "bench",
        "--phase",
        named,
        "--json",
        figures,
        "--timeline",
        folder / "timeline.csv",
    ]
    # It exits with an error if a query failed, which the figures show.
    subprocess.run(
        [*command, "--report", *folder.rglob("record.jsonl")],
        stdout=subprocess.DEVNULL,
        check=False,
    )
    return json.loads(figures.read_text())


def print_requests(figures: dict, phases: Phases) -> None:
    def times(summary: dict | None) -> str:
        return "; ".join(f"{summary[key]:,.0f}" for key in ("p50", "p99", "max")) if summary else ""

    rows = {}
    for name in phases:
        prefix = f"{name}: "
        queries = figures.get(f"{prefix}dashboards", {})
        limits = [
            kind
            for kind in ("generator", "store")
            if figures.get(prefix + kind, {}).get("is_a_limit")
        ]
        missed = figures.get(f"{prefix}latency limits", {}).get("missed") or ""
        late_queries = re.search(r"([\d.]+)% of dashboards", missed)
        rows[name] = {
            "Acknowledgments": times(figures.get(f"{prefix}all writes", {}).get("ack_ms")),
            "Late writes, %": f"{figures.get(f'{prefix}late writes', {}).get('percent') or 0:.2f}",
            "Queries": times(queries.get("ms")),
            "Late queries, %": late_queries[1] if late_queries else "up to 1",
            **{
                verdict: f"{queries.get(verdict) or 0:,}"
                for verdict in ("right", "unchecked", "failed", "wrong")
            },
            "Cores": f"{figures.get(f'{prefix}use', {}).get('cores', 0):.1f}",
            "Limited by": ", ".join(limits),
        }
    print_table("Requests: p50, p99 and longest, in ms", rows)
    print()
    for name, audit in figures.items():
        if name.startswith("audit"):
            print(f"- {name}: {audit.get('found_exactly') or 0:,} of {audit['expected']:,}")


def shares_of_time(use: Totals) -> Totals:
    """A machine's CPU time, in percent. Other programs and interrupts include its virtual network."""
    states = added([use], "cpu:")
    node = use["process:user"] + use["process:system"]
    busy = sum(states[state] for state in ("user", "nice", "system", "irq", "softirq"))
    parts = {
        "Node computing": use["process:user"],
        "Node in the kernel": use["process:system"],
        "Other programs, interrupts": max(0, busy - node),
        "Disk": states["iowait"],
        "Stolen": states["steal"],
        "Idle": states["idle"],
    }
    return {name: 100 * seconds / sum(parts.values()) for name, seconds in parts.items()}


def print_machines(writers: list[Machine], phases: Phases) -> None:
    typical = {}
    busiest = {}
    for name, seconds in phases.items():
        uses = {writer.name: use for writer in writers if (use := writer.use(seconds))}
        if not uses:
            continue
        shares = {writer: shares_of_time(use) for writer, use in uses.items()}
        order = sorted(shares, key=lambda writer: -shares[writer]["Idle"])
        most = order[: (9 * len(order) + 9) // 10]
        typical[name] = {
            part: statistics.mean(shares[writer][part] for writer in most)
            for part in shares[most[0]]
        }
        typical[name]["Sent, MB/s"] = (
            statistics.mean(uses[writer]["net:sent"] for writer in most) / 1e6
        )
        busiest[f"{name}: {order[-1]}"] = shares[order[-1]] | {
            "Sent, MB/s": uses[order[-1]]["net:sent"] / 1e6
        }
    print_numbers(
        "The least busy 90% of writers' machines, in percent of their time", typical, 0, 0
    )
    print_numbers("The busiest one", busiest, 0, 0)
    for title, prefix in [
        ("Cores, by threads", "ran:"),
        ("Threads that were waiting for a core", "waited:"),
    ]:
        rows = {
            name: added([writer.use(seconds) for writer in writers], prefix)
            for name, seconds in phases.items()
        }
        print_numbers(title, rows, 1, 0.2)


def print_counters(writers: list[Machine], phases: Phases) -> None:
    counts = {
        name: [writer.counts(seconds) for writer in writers] for name, seconds in phases.items()
    }

    def of_phases(metric: str, factor: float = 1, per: str | None = None) -> dict[str, Totals]:
        rows = {}
        for name, all_counts in counts.items():
            divisor = sum(added(all_counts, per).values()) if per else 1
            if divisor > 0:
                rows[name] = {
                    key: factor * rate / divisor for key, rate in added(all_counts, metric).items()
                }
        return rows

    stages = of_phases("ack_stage_seconds_total", 1000, per="acks_total")
    print_numbers("What the mean write waited for, in ms", stages, 0, 1)
    late_stages = of_phases("late_ack_stage_seconds_total", 1000, per="late_acks_total")
    print_numbers("What the mean write of over 500 ms waited for", late_stages, 0, 1)
    print_numbers("Cores, by class of work", of_phases("class_cpu_seconds_total"), 1, 0.1)
    print_numbers("Cores of queries, by outcome", of_phases("query_cpu_seconds_sum"), 1, 0.1)
    print_numbers("Calls between nodes, a second", of_phases("peer_calls_total"), 0, 100)
    print_numbers("MB a second between nodes", of_phases("peer_sent_bytes_total", 1e-6), 0, 1)

    culprits = {}
    for name, all_counts in counts.items():
        late = added(all_counts, "late_acks_total")
        if sum(late.values()) > 0:
            worst = sorted(late, key=lambda writer: -late[writer])[:3]
            shares = (
                f"{writer.removeprefix('http://')} {late[writer] / sum(late.values()):.0%}"
                for writer in worst
            )
            culprits[name] = {
                "Late writes a second": f"{sum(late.values()):,.0f}",
                "Waited for": ", ".join(shares),
            }
    print_table("The owners that late writes waited for", culprits)


def print_tails(writers: list[Machine], schedule: Incident) -> None:
    def first_second(writer: Machine, since: int, has_finished) -> int:
        finished = (
            at for at, metrics in writer.metrics.items() if at > since and has_finished(at, metrics)
        )
        return next(finished, schedule.end_at) - since

    def caught_up(founder: Machine) -> int:
        """When under 1% of the writes that waited for this owner were late."""

        def is_in_time(at: int, _: Totals) -> bool:
            counts = [gateway.counts(range(at - 5, at)) for gateway in writers]
            owner = f"http://{founder.name}"
            return (
                added(counts, "late_acks_total").get(owner, 0)
                < added(counts, "acks_total").get(owner, 0) / 100
            )

        return first_second(founder, 0, is_in_time)

    def left(writer: Machine) -> int:
        return (
            max(at for at, totals in writer.totals.items() if totals.get("process:resident"))
            - schedule.leave_at
        )

    founders = [
        writer
        for writer in writers
        if min(writer.metrics, default=schedule.end_at) < schedule.join_at
    ]
    joiners = [writer for writer in writers if writer not in founders]
    steps = {
        "A founder acknowledges in time, after the cold start": {
            writer.name: caught_up(writer) for writer in founders
        },
        "An added writer logs, after its start": {
            writer.name: first_second(
                writer, schedule.join_at, lambda _, metrics: "log_bytes_total" in metrics
            )
            for writer in joiners
        },
        "A writer has left, after it was told to": {
            writer.name: left(writer)
            for writer in writers
            if 0 <= left(writer) < schedule.end_at - schedule.leave_at
        },
    }
    rows = {}
    for step, seconds in steps.items():
        if order := sorted(seconds, key=lambda writer: seconds[writer]):
            places = {"Half": (len(order) - 1) // 2, "90%": (9 * len(order) - 1) // 10, "Last": -1}
            rows[step] = {share: str(seconds[order[place]]) for share, place in places.items()} | {
                "Who": order[-1]
            }
    print_table(
        "Seconds until writers had finished. The first two are read every 5 s", rows, "Step"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("treering", help="the binary that the generators ran")
    parser.add_argument(
        "folder", type=pathlib.Path, help="has every machine's folder, at any depth"
    )
    arguments = parser.parse_args()
    machines = [Machine.load(part.parent) for part in sorted(arguments.folder.rglob("part.json"))]
    if not machines:
        parser.error(f"{arguments.folder} has no machine's folder")
    writers = [machine for machine in machines if machine.part["role"] == "writer"]
    schedule = SCHEDULES[machines[0].part["schedule"]]
    phases = schedule.phases()

    events = [
        line
        for log in arguments.folder.rglob("events.log")
        for line in log.read_text().splitlines()
    ]
    for event in sorted(events, key=lambda line: float(line.split()[0])):
        if not event.endswith("ends: exit 0"):
            print(f"- {event}")
    with_whole = phases | {
        "all": range(schedule.end_at),
        "warm": range(schedule.cold_until, schedule.end_at),
    }
    history = machines[0].part.get("history", 0)
    print_requests(
        bench_figures(arguments.treering, arguments.folder, with_whole, history), with_whole
    )
    if isinstance(schedule, Incident):
        print_tails(writers, schedule)
    print_machines(writers, phases)
    print_counters(writers, phases)


if __name__ == "__main__":
    main()
