#!/usr/bin/env python3
"""Corrupts the record of a clean run once for each check, and fails unless that check reports it."""

import json
import sys
from collections.abc import Callable
from pathlib import Path

from check_record import History, Json, get_outcome, list_violations


def find_write(history: History, condition: Callable[[Json], object]) -> Json:
    writes = [
        it
        for key, it in history.writes.items()
        if key in history.rows and key not in history.undone
    ]
    return next(it for it in writes if get_outcome(it) == "applied" and condition(it))


def remove_final_row(history: History) -> None:
    history.final["rows"].remove(history.rows[find_write(history, bool)["operation"]])


def report_late_write(history: History) -> None:
    write = find_write(history, lambda it: it["action"] == "commit")
    write.update(code="killed", output={})
    for read in history.observations:
        if read["agent"] == write["agent"] and read["begin"] > write["time"]:
            read["operations"].remove(write["operation"])
            return


def swap_tickets(history: History) -> None:
    first, *_, last = (
        row
        for key, row in history.rows.items()
        if row["ticket"] and history.writes[key]["code"] == "ok"
    )
    first["ticket"], last["ticket"] = last["ticket"], first["ticket"]


def remove_discarded_writes(history: History) -> None:
    for command in history.commands:
        command["output"].pop("discarded_writes", None)


CORRUPTIONS: dict[str, Callable[[History], object]] = {
    "invariant": lambda it: it.observations[-1].update(errors={"counter_error": 1}),
    "durable clone": lambda it: it.observations[-1]["operations"].pop(0),
    "current pull": lambda it: it.observations[-1].update(operations=[]),
    "version": lambda it: it.observations[-1].update(version=1),
    "no loss": remove_final_row,
    "no effect": lambda it: find_write(it, bool).update(code="disk_full", output={}),
    "late effect": report_late_write,
    "claim": swap_tickets,
    "applied once": lambda it: it.final["commits"].append(it.final["commits"][0]),
    "author": lambda it: [commit.update(author="other") for commit in it.final["commits"]],
    "token": lambda it: [
        command.update(code="ok") for command in it.commands if "is_unauthorized" in command
    ],
    "convergence": lambda it: it.final["roots"].append("other"),
    "silent loss": remove_discarded_writes,
    "resolution": lambda it: it.observations[-1].update(cells=[-1]),
    "side": lambda it: [event.update(side="ours") for event in it.list_events("agent")],
}


def is_detected(lines: list[str], name: str) -> bool:
    events = [json.loads(line) for line in lines]
    history = History(events, next(event for event in events if event["kind"] == "final"))
    CORRUPTIONS[name](history)
    return any(violation.startswith(f"{name}:") for violation in list_violations(events))


if __name__ == "__main__":
    record_lines = (Path(sys.argv[1]) / "record.jsonl").read_text().splitlines()
    missed_names = [name for name in CORRUPTIONS if not is_detected(record_lines, name)]
    print(f"{len(CORRUPTIONS)} corruptions; not detected: {missed_names}")
    sys.exit(bool(missed_names))
