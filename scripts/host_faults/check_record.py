#!/usr/bin/env python3
"""Checks the record.jsonl in a directory, and lists the errors that its commands returned."""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

import check_clones
import check_feed
from history import History, Json, get_message, read_events

CHECKS = [
    check_clones.check_reads,
    check_clones.check_old_pushes,
    check_clones.check_outcomes,
    check_clones.check_claims,
    check_clones.check_scripts,
    check_clones.check_log,
    check_clones.check_resolutions,
    check_clones.check_final_rows,
    check_feed.check_watchers,
    check_feed.check_waits,
]


def list_violations(events: list[Json]) -> Iterator[str]:
    yield from (event["message"] for event in events if event["kind"] == "violation")
    finals = [event for event in events if event["kind"] == "final"]
    if not finals:
        yield "the run has no final state"
    for final in finals:
        history = History(events, final)
        for check in CHECKS:
            yield from check(history)
    for event in events:
        if event.get("code") in ("crash", "timeout", "internal", "corrupt", "history_mismatch"):
            yield f"typed error: {event['arguments']} at {event['time']}: {get_message(event)}"
        if event["kind"] == "mismatch":
            yield f"wrong replay: {event['path']} records a wrong tail"
        if "wrong rows" in event.get("stderr", ""):
            yield f"wrong replay: at {event['time']}: {event['stderr']}"


def check_run(directory: Path) -> int:
    events = read_events(directory)
    commands = [event for event in events if event["kind"] == "command"]
    faults = [event for event in events if event["kind"] == "fault"]
    print("events", dict(Counter(event["kind"] for event in events)))
    print("faults", dict(Counter(fault["fault"] for fault in faults)))
    print("codes", dict(Counter(command["code"] for command in commands)))
    print("discarded writes", sum(len(it["output"].get("discarded_writes", [])) for it in commands))
    lazy_agents = {it["agent"] for it in events if it["kind"] == "agent" and it["is_lazy"]}
    print("commands of lazy agents", sum(it.get("agent") in lazy_agents for it in commands))
    print("actions", dict(Counter(it["action"] for it in commands if "action" in it)))
    print("settled scripts", sum(len(it["output"].get("settled_scripts", [])) for it in commands))
    lines = [it["line"] for it in events if it.get("watcher") == "watcher0" and "line" in it]
    print("late commits", sum(it["schema_version"] < it["remote_schema_version"] for it in lines))
    metrics = {it["process_id"]: it["counts"] for it in events if it["kind"] == "metrics"}
    print("metrics of the leaders", dict(sum(map(Counter, metrics.values()), Counter[str]())))
    errors = defaultdict(list)
    for command in commands:
        is_during_disk_fault = any(
            fault["fault"] in ("power_loss", "full_disk")
            and fault["begin"] < command["time"]
            and command["begin"] < fault["time"]
            and any(fault["host"] in argument for argument in command["arguments"][1:5])
            and command["code"] in ("io", "disk_full", "in_doubt", "not_found")
            for fault in faults
        )
        if (
            command["code"] not in ("ok", "killed", "schema_version") or command["stderr"]
        ) and not is_during_disk_fault:
            message = re.sub(r"anabranch://\S+|/\S+|[0-9a-f]{8,}|\d+", "_", get_message(command))
            errors[command["code"], message[:200]].append((command.get("agent"), command["time"]))
    for (code, message), occurrences in sorted(errors.items()):
        print(" ", len(occurrences), *occurrences[0], code, message)
    violations = list(list_violations(events))
    for violation in violations[:20]:
        print("VIOLATION", violation[:900])
    print(
        "violation count", len(violations), *Counter(it.split(":")[0] for it in violations).items()
    )
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(check_run(Path(sys.argv[1])))
