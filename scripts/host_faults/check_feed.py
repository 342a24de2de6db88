"""The checks of `watch` and `pull --wait`. Each violation starts with the name of its check."""

import signal
from collections import Counter
from collections.abc import Iterator

from history import History, Json

UNAVAILABLE_STATUS = 5
# The time within which `pull --wait` must notice an acknowledged commit if nothing fails.
WAKE_UP_TIMEOUT_S = 1.5


def check_changes(history: History, lines: list[Json]) -> Iterator[str]:
    """Each change starts from the result of the previous one, and they add up to the final rows."""
    tables: dict[str, dict[int, Json]] = {"ledger": {}, "counters": {}, "tickets": {}, "cells": {}}
    events: Counter[int] = Counter()
    view_count = 0
    for change in (change for line in lines for change in line["changes"]):
        table, before, after = change["table"], change["before"] or {}, change["after"] or {}
        if table == "events":
            events[before.get("operation", 0)] -= 1
            events[after.get("operation", 0)] += 1
        elif table == "issues":
            view_count += after.get("views", 0) - before.get("views", 0)
        elif table in tables:
            row = tables[table].pop(change["key"]["id"], {})
            is_continuous = all(row.get(key, value) == value for key, value in before.items())
            if not is_continuous or bool(row) == (change["kind"] == "insert"):
                yield f"feed changes: {change} follows {row}"
            if change["kind"] != "delete":
                tables[table][change["key"]["id"]] = row | after
    for table, rows in tables.items():
        final_rows = history.final["tables"][table]
        if len(rows) != len(final_rows) or not all(
            row.items() <= rows.get(row["id"], {}).items() for row in final_rows
        ):
            yield f"feed changes: the changes of {table} do not add up to its final rows"
    operations = Counter({key: count for key, count in events.items() if key > 0})
    if operations != Counter(history.rows.keys()) or view_count != len(history.rows):
        yield "feed changes: the changes of events or issues do not add up to their final rows"


def check_order(history: History, lines: list[Json]) -> Iterator[str]:
    """A commit that was acknowledged before another one was written precedes it."""
    latest_begin = 0.0
    for change in (change for line in lines for change in line["changes"]):
        if change["table"] == "ledger" and change["kind"] == "insert":
            operation = change["key"]["id"]
            if history.acknowledgement_times.get(operation, latest_begin) < latest_begin:
                yield f"feed order: operation {operation} follows one that was written after it"
            latest_begin = max(latest_begin, history.writes[operation]["begin"])


def check_watchers(history: History) -> Iterator[str]:
    expected_ids = Counter(commit["id"] for commit in history.final["commits"])
    first_lines = None
    for name in (event["watcher"] for event in history.list_events("watcher")):
        lines = [it["line"] for it in history.list_events("feed") if it["watcher"] == name]
        actual_ids = Counter(line["id"] for line in lines if not line["part"])
        if missing := list(expected_ids - actual_ids):
            yield f"feed misses: {name} lacks {len(missing)} commits, such as {missing[0]}"
        if extra := list(actual_ids - expected_ids):
            yield f"feed repeats: {name} has {len(extra)} further commits, such as {extra[0]}"
        first_lines = first_lines or lines
        if lines != first_lines:
            yield f"feed order: the lines of {name} differ from those of the first watcher"
        yield from check_order(history, lines)
        yield from check_changes(history, lines)
        for event in history.watcher_exits:
            is_expected = event["status"] in (-signal.SIGKILL, UNAVAILABLE_STATUS)
            if event["watcher"] == name and not is_expected:
                yield f"feed exit: {name} exited with status {event['status']} at {event['time']}"


def check_waits(history: History) -> Iterator[str]:
    """`pull --wait` returns no commit only after its whole duration, and if there was none."""
    for command in history.commands:
        if "wait_s" not in command or command["output"].get("pulled_commit_count") != 0:
            continue
        name, begin = f"{command['agent']} at {command['time']}", command["begin"]
        if command["time"] - begin < command["wait_s"]:
            yield f"wait: {name} returned no commit before its timeout"
        if any(it["begin"] < command["time"] and begin < it["time"] + 2 for it in history.faults):
            continue
        deadline = begin + command["wait_s"] - WAKE_UP_TIMEOUT_S
        for operation, time in history.acknowledgement_times.items():
            if begin < history.writes[operation]["begin"] and time < deadline:
                yield f"wait: {name} missed operation {operation}"
