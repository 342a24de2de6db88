"""Prints where the time of a `fleet --timing` run went, as Markdown tables.

The arguments are the output directories of the run's hosts, and directories with the files of
`monitor.py`.
"""

import argparse
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import mean, median
from typing import Any

Record = dict[str, Any]
Counters = dict[str, float]

PARTS = ["Late start", "Process", "Computing", "Remote", "Disk sync", "Lock", "Other"]
INTERVAL_COUNT = 20


@dataclass
class Sync:
    """A scheduled sync that succeeded. Durations are in milliseconds."""

    due_seconds: float
    latency: float
    host: int
    kind: str
    parts: list[float]
    timing: Record


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n{title}\n")
    print("| " + " | ".join(header) + " |\n" + "|---" * len(header) + "|")
    for row in rows:
        cells = (f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row)
        print("| " + " | ".join(cells) + " |")


def get_percentiles(values: Iterable[float], *percents: float) -> list[float]:
    ordered = sorted(values) or [math.nan]
    return [ordered[math.ceil(len(ordered) * percent / 100) - 1] for percent in percents]


def read_lines(path: Path) -> list[Any]:
    with path.open() as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def get_operation(record: Record, name: str) -> Any:
    """Returns the fields of the record's operation, if that is a successful `name`."""
    is_match = record["outcome"] == "success" and isinstance(record["operation"], dict)
    return record["operation"].get(name) if is_match else None


def convert_sync(record: Record, start_time: int) -> Sync | None:
    operation = get_operation(record, "sync")
    if not operation or operation["cause"] == "delivery" or "timing" not in operation["output"]:
        return None
    [(cause, due_time)] = operation["cause"].items()
    timing = operation["output"]["timing"]
    total = timing["total_microseconds"]
    known = [timing["cpu_microseconds"]]
    known += [timing[name]["microseconds"] for name in ("remote", "disk_sync", "lock")]
    outside = [record["start"] - due_time, record["end"] - record["start"] - total]
    parts = [part / 1000 for part in (*outside, *known, total - sum(known))]
    kind = "Conflict" if operation["output"]["resolved_conflict_count"] else "Plain"
    kind = "Own upgrade" if cause == "during_upgrade" else kind
    return Sync((due_time - start_time) / 1e6, sum(parts), record["host"], kind, parts, timing)


def print_phases(records: Sequence[Record], start_time: int) -> None:
    """Prints when the hosts finished each phase."""
    ends: dict[str, dict[int, int]] = defaultdict(dict)
    versions: dict[int, int] = defaultdict(lambda: 1)
    for record in sorted(records, key=lambda record: int(record["end"])):
        version, host, end = record["schema_version"], record["host"], record["end"]
        if record["operation"] == "switch" and record["outcome"] == "success":
            ends[f"`push --upgrade` to version {version} starts"][host] = record["start"]
            ends[f"The remote is at version {version}"][host] = end
        elif get_operation(record, "sync"):
            for reached in range(versions[record["clone"]] + 1, version + 1):
                ends[f"A host's first clone has synced at version {reached}"].setdefault(host, end)
                ends[f"All its clones have synced at version {reached}"][host] = end
            versions[record["clone"]] = version
        elif get_operation(record, "final_status"):
            ends["A host has converged and verified its rows"][host] = end
    phases = sorted(
        (get_percentiles(((it - start_time) / 1e6 for it in times.values()), 50, 90, 100), name)
        for name, times in ends.items()
    )
    rows = [(name, *seconds) for seconds, name in phases]
    print_table("Seconds until hosts finish a phase", ["Phase", "Half", "90%", "Last"], rows)


def print_syncs(syncs: Sequence[Sync]) -> None:
    """Prints the mean parts of groups of syncs, which are sorted by latency."""
    p90_index, p99_index = len(syncs) * 90 // 100, len(syncs) * 99 // 100
    groups = {
        "Fastest 90%": syncs[:p90_index],
        "Next 9%": syncs[p90_index:p99_index],
        "Slowest 1%": syncs[p99_index:],
    }
    for kind in ("Plain", "Conflict", "Own upgrade"):
        selected = [sync for sync in syncs if sync.kind == kind]
        groups[f"{kind}, fastest 90%"] = selected[: math.ceil(len(selected) * 0.9)]
    rows = [
        (
            name,
            len(group),
            mean(sync.latency for sync in group),
            *(mean(parts) for parts in zip(*(sync.parts for sync in group))),
            mean(sync.timing["run_queue_microseconds"] / 1000 for sync in group),
            *(
                mean(float(it.timing[key]["count"]) for it in group)
                for key in ("remote", "disk_sync")
            ),
            mean(sync.timing["disk_read_bytes"] / 1000 for sync in group),
        )
        for name, group in groups.items()
        if group
    ]
    counts = ["Of these, without a core", "Remote waits", "Disk syncs", "Read, kB"]
    print_table("Mean milliseconds of a sync", ["Syncs", "Count", "Total", *PARTS, *counts], rows)
    slowest = syncs[p99_index:]
    causes: dict[tuple[str, str], list[Sync]] = defaultdict(list)
    for sync in slowest:
        causes[sync.kind, PARTS[sync.parts.index(max(sync.parts))]].append(sync)
    print_table(
        "The slowest 1%",
        ["Kind", "Largest part", "Count", "Median, ms", "Hosts", "Most on one host", "Seconds"],
        (
            (
                *cause,
                len(group),
                median(sync.latency for sync in group),
                len({sync.host for sync in group}),
                max(Counter(sync.host for sync in group).values()),
                "{:.0f} to {:.0f}".format(
                    *get_percentiles((it.due_seconds for it in group), 10, 90)
                ),
            )
            for cause, group in sorted(causes.items(), key=lambda item: -len(item[1]))
        ),
    )


def compute_usage(samples: Sequence[Counters], start: float, end: float) -> list[float]:
    """Returns one machine's percentages and rates between two times."""
    first, last = (min(samples, key=lambda it: abs(it["time"] - time)) for time in (start, end))
    delta = {name: last[name] - first[name] for name in first}
    states = [delta[f"{name}_seconds"] for name in ("busy", "io_wait", "stolen", "idle")]
    seconds = delta["time"] or math.nan
    return [
        *(100 * state / (sum(states) or math.nan) for state in states),
        100 * delta["disk_seconds"] / seconds,
        delta["disk_requests"] / seconds,
        *(delta[f"{name}_bytes"] / 1e6 / seconds for name in ("read", "written", "sent")),
        *(
            max(it[name] for it in samples if first["time"] <= it["time"] <= last["time"]) / 1e9
            for name in ("used_disk_bytes", "used_memory_bytes")
        ),
    ]


def print_timeline(
    syncs: Sequence[Sync], machines: dict[str, list[list[Counters]]], start: float, duration: float
) -> None:
    """Prints latencies, and the usage of the median host and the busiest node, in each interval."""
    step = duration / INTERVAL_COUNT
    intervals = [(index * step, (index + 1) * step) for index in range(INTERVAL_COUNT)]
    intervals.append((0, duration))
    for role, samples in machines.items():
        select = median if role == "host" else max
        rows = []
        for first, last in intervals:
            latencies = [sync.latency for sync in syncs if first <= sync.due_seconds < last]
            usages = [compute_usage(it, start + first, start + last) for it in samples]
            usage = [float(select(column)) for column in zip(*usages)]
            rows.append([f"{first:.0f} to {last:.0f}", *get_percentiles(latencies, 50, 99), *usage])
        header = ["Seconds", "Sync p50", "Sync p99", "Computing, %", "Waiting for the disk, %"]
        header += ["Stolen, %", "Idle, %", "Disk busy, %", "Requests/s", "Read, MB/s"]
        header += ["Written, MB/s", "Sent, MB/s", "Peak disk use, GB", "Peak memory, GB"]
        print_table(f"The {select.__name__} of {len(samples)} {role}s", header, rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    paths = [path for it in parser.parse_args().directories for path in sorted(it.iterdir())]
    summary = json.loads(next(path for path in paths if path.suffix == ".summary").read_text())
    workload, start_time = summary["workload"], summary["start_time"]
    store_count = workload["store_count"] or math.ceil(workload["clone_count"] / 34)
    records = [
        record | {"host": record["clone"] % store_count % summary["host_count"]}
        for path in paths
        if path.suffix == ".jsonl"
        for record in read_lines(path)
        if record["clone"] < workload["clone_count"] or record["operation"] == "switch"
    ]
    syncs = [sync for record in records if (sync := convert_sync(record, start_time))]
    if not syncs:
        parser.error("no sync has a timing; run `fleet` with --timing")
    print_phases(records, start_time)
    print_syncs(sorted(syncs, key=lambda sync: sync.latency))
    machines = defaultdict(list)
    for path in paths:
        if path.suffix in (".host", ".node"):
            machines[path.suffix[1:]].append(read_lines(path))
    print_timeline(syncs, machines, start_time / 1e6, workload["duration_seconds"])


if __name__ == "__main__":
    main()
