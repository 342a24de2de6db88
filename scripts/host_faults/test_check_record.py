#!/usr/bin/env python3
"""Corrupts a sample record once for each check, and fails unless that check reports it."""

import argparse
import json
import lzma
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

from check_clones import is_sync
from check_record import list_violations
from history import History, Json, read_events

# A fixed record, because a random run can lack the events that a corruption needs.
SAMPLE = Path(__file__).with_name("sample_record.jsonl.xz")


def list_writes(history: History, *actions: str) -> list[Json]:
    """Returns the successful writes with one of `actions` whose rows are final."""
    return [
        write
        for operation, write in history.writes.items()
        if operation in history.rows and operation not in history.undone
        if write["code"] == "ok" and write["action"] in actions
    ]


def get_first_commit(history: History) -> Json:
    return list_writes(history, "commit")[0]


def get_last_pull(history: History) -> Json:
    return [read for read in history.observations if read["current_as_of"]][-1]


def list_lines(history: History) -> list[Json]:
    """Returns the first watcher's lines that insert into the ledger."""
    return [
        event["line"]
        for event in history.list_events("feed")
        if event["watcher"] == "watcher0"
        if any(
            it["table"] == "ledger" and it["kind"] == "insert" for it in event["line"]["changes"]
        )
    ]


def remove_final_row(history: History) -> None:
    history.final["tables"]["ledger"].remove(history.rows[get_first_commit(history)["operation"]])


def report_late_writes(history: History, action: str) -> None:
    """Makes the outcome of writes unknown, and hides them from all reads. Not every write has a read."""
    for write in list_writes(history, action)[:5]:
        write.update(code="killed", output={})
        for read in history.observations:
            if write["operation"] in read["operations"]:
                read["operations"].remove(write["operation"])


def report_late_write(history: History, action: str) -> None:
    """Makes the outcome of one write unknown, and hides it from one read."""
    write, read = next(
        (write, read)
        for write in list_writes(history, action)
        if (read := find_deciding_read(history, write))
    )
    write.update(code="killed", output={})
    read["operations"].remove(write["operation"])


def find_deciding_read(history: History, write: Json) -> Json | None:
    """Returns the first read that must show `write` if it ever takes effect."""
    if write["action"] != "script":
        return history.find_observation(write, write["time"])
    commands = history.commands_by_agent[write["agent"]]
    syncs = (it for it in commands if it["time"] > write["time"] and it["code"] == "ok")
    return history.find_observation(write, next(filter(is_sync, syncs))["time"])


def remove_observed_operation(history: History) -> None:
    """Removes the oldest operation from the last pull's read."""
    operations = get_last_pull(history)["operations"]
    operations.remove(min(set(operations) - history.undone.keys()))


def hide_script_result(history: History) -> None:
    write = list_writes(history, "script")[0]
    write.update(code="killed", output={})


def swap_tickets(history: History) -> None:
    first, *_, last = (history.rows[it["operation"]] for it in list_writes(history, "script"))
    first["ticket"], last["ticket"] = last["ticket"], first["ticket"]


def remove_discarded_writes(history: History) -> None:
    for command in history.commands:
        command["output"].pop("discarded_writes", None)


def kill_resolving_commands(history: History) -> None:
    for command in history.commands:
        if "discarded_writes" in command["output"]:
            command.update(code="killed", output={})


def swap_lines(history: History) -> None:
    """Exchanges the same two lines for all watchers, so that only their times show it."""
    first, *_, last = (line["id"] for line in list_lines(history))
    for name in ("watcher0", "watcher1"):
        events = {
            it["line"]["id"]: it for it in history.list_events("feed") if it["watcher"] == name
        }
        events[first]["line"], events[last]["line"] = events[last]["line"], events[first]["line"]


def report_empty_wait(history: History, wait_s: float) -> None:
    """Reports a `pull --wait` that lasted for the whole run and brought nothing."""
    command = history.commands[-1]
    command.update(begin=0, wait_s=command["time"] + wait_s, output={"pulled_commit_count": 0})
    for fault in history.faults:
        fault.update(begin=-9, time=-9)


Corruption = Callable[[History], object]
# Each name is the start of the expected violation.
CORRUPTIONS: list[tuple[str, Corruption]] = [
    ("invariant", lambda it: get_last_pull(it).update(errors={"counter_error": 1})),
    ("durable clone", lambda it: get_last_pull(it).update(operations=[])),
    ("durable clone", remove_observed_operation),
    ("current pull", remove_observed_operation),
    ("current pull", lambda it: get_last_pull(it).update(operations=[])),
    ("version", lambda it: get_last_pull(it).update(version=1)),
    ("old push", lambda it: [read.update(version=1) for read in it.observations]),
    ("no loss", remove_final_row),
    ("no effect", lambda it: get_first_commit(it).update(code="disk_full", output={})),
    (
        "no effect",
        lambda it: get_first_commit(it).update(code="not_cached", output={}, stderr="may have"),
    ),
    ("late effect", partial(report_late_write, action="commit")),
    ("late effect", partial(report_late_writes, action="commit")),
    ("claim", swap_tickets),
    ("script result", lambda it: list_writes(it, "script")[0]["output"].update(rows=[])),
    ("settlement: operation", partial(report_late_write, action="script")),
    ("settlement: operation", partial(report_late_writes, action="script")),
    ("settlement: no command", hide_script_result),
    ("applied once", lambda it: it.final["commits"].append(it.final["commits"][0])),
    ("author", lambda it: [commit.update(author="other") for commit in it.final["commits"]]),
    ("token", lambda it: get_first_commit(it).update(is_unauthorized=True)),
    ("convergence", lambda it: it.final["roots"].append("other")),
    ("silent loss", remove_discarded_writes),
    ("silent loss", kill_resolving_commands),
    ("resolution", lambda it: get_last_pull(it).update(cells=[-1])),
    ("side", lambda it: [event.update(side="ours") for event in it.list_events("agent")]),
    ("rows: {", lambda it: it.rows[get_first_commit(it)["operation"]].update(delta=0)),
    ("rows: the counters", lambda it: it.final["tables"]["counters"][0].update(n=-1)),
    ("rows: the comments", lambda it: it.final["tables"]["comments"][0].update(number=0)),
    ("rows: the events", lambda it: it.final["tables"]["events"].pop()),
    ("feed misses", lambda it: list_lines(it)[0].update(part=True)),
    ("feed repeats", lambda it: list_lines(it)[1].update(list_lines(it)[0])),
    ("feed order: the lines", lambda it: list_lines(it)[0].update(cursor="other")),
    ("feed order: operation", swap_lines),
    ("feed changes", lambda it: list_lines(it)[0].update(changes=[])),
    ("feed exit", lambda it: [event.update(status=1) for event in it.watcher_exits]),
    ("wait", partial(report_empty_wait, wait_s=1)),
    ("wait", partial(report_empty_wait, wait_s=-1)),
    ("expired root", lambda it: it.commands[-1].update(code="root_expired")),
    ("typed error", lambda it: it.commands[-1].update(code="crash")),
    ("wrong replay", lambda it: it.commands[-1].update(stderr="may have returned wrong rows")),
    ("wrong replay", lambda it: it.faults[-1].update(kind="mismatch", path="host0/store")),
]


def parse_events(text: str) -> list[Json]:
    return [json.loads(line) for line in text.splitlines()]


def is_detected(text: str, name: str, corrupt_history: Corruption) -> bool:
    events = parse_events(text)
    corrupt_history(History(events, next(event for event in events if event["kind"] == "final")))
    return any(violation.startswith(name) for violation in list_violations(events))


def shorten_record(directory: Path) -> str:
    """Returns the record without the run's path and tokens, and the initial rows that no check reads."""
    events = [it for it in read_events(directory) if "token" not in it.get("output", {})]
    for line in (event["line"] for event in events if event["kind"] == "feed"):
        if line["message"].startswith("seed"):
            line["changes"] = [
                it for it in line["changes"] if it["table"] not in ("events", "issues")
            ]
    return "\n".join(map(json.dumps, events)).replace(str(directory.absolute()), ".")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--update-sample",
        type=Path,
        metavar="DIRECTORY",
        help="test the record of this run instead, and make it the sample if it passes",
    )
    directory = parser.parse_args().update_sample
    text = shorten_record(directory) if directory else lzma.decompress(SAMPLE.read_bytes()).decode()
    if violation := next(list_violations(parse_events(text)), None):
        sys.exit(f"the record is not clean: {violation}")
    missed_names = [name for name, corrupt in CORRUPTIONS if not is_detected(text, name, corrupt)]
    print(f"{len(CORRUPTIONS)} corruptions; not detected: {missed_names}")
    if directory and not missed_names:
        SAMPLE.write_bytes(lzma.compress(text.encode()))
    return int(bool(missed_names))


if __name__ == "__main__":
    sys.exit(main())
