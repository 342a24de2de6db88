#!/usr/bin/env python3
"""Checks the record.jsonl in a directory, and lists the errors that its commands returned."""

import json
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Json = dict[str, Any]
UNKNOWN_OUTCOMES = ("killed", "timeout", "crash", "in_doubt")


def get_message(command: Json) -> str:
    return str(command["output"].get("error", {}).get("message", command["stderr"]))


def get_outcome(command: Json) -> str:
    """Returns "applied", "refused" or "unknown" for the write of a command."""
    code, message = command["code"], get_message(command)
    if code == "ok" or (
        "--sync" in command["arguments"] and re.search(r"\b[Cc]ommit(ted)? [0-9a-f]{8}", message)
    ):
        return "applied"
    may_have_applied = code == "unavailable" and re.search("may have|in doubt", message)
    return "unknown" if code in UNKNOWN_OUTCOMES or may_have_applied else "refused"


class History:
    """The events of one database."""

    def __init__(self, events: list[Json], final: Json) -> None:
        self.sides = {
            it["agent"]: it["side"]
            for it in events
            if it["kind"] == "agent" and it["url"] == final["url"]
        }
        self.events = [
            it for it in events if it.get("agent") in self.sides or it.get("url") == final["url"]
        ]
        self.final = final
        self.rows = {row["id"]: row for row in final["rows"]}
        self.commands = self.list_events("command")
        self.observations = self.list_events("observation")
        self.writes = {it["operation"]: it for it in self.commands if "operation" in it}
        undoing = [it for it in self.commands if get_outcome(it) != "refused"]
        self.undone = {it[key]: it for it in undoing for key in ("reverts", "resets") if key in it}
        self.acknowledgement_times = self.compute_acknowledgement_times()

    def list_events(self, kind: str) -> list[Json]:
        return [event for event in self.events if event["kind"] == kind]

    def compute_acknowledgement_times(self) -> dict[int, float]:
        times: dict[int, float] = {}
        pending: dict[str, list[int]] = defaultdict(list)
        for command in self.commands:
            if "operation" in command and get_outcome(command) == "applied":
                pending[command["agent"]].append(command["operation"])
            if command["code"] == "ok" and (
                command.get("delivers") or command.get("action") in ("claim", "script")
            ):
                end_time: float = command["time"]
                operations = pending[command["agent"]]
                # The uncommitted changes of a dirty clone are its last operation.
                count = len(operations) - bool(operations and command["output"].get("dirty"))
                times |= dict.fromkeys(operations[:count], end_time)
                del operations[:count]
        return times

    def check_reads(self) -> Iterator[str]:
        """Reads are complete, current after a pull, monotonic, and include the clone's own writes."""
        required: dict[str, set[int]] = defaultdict(set)
        notes: dict[str, set[int]] = defaultdict(set)
        for event in self.events:
            agent = event.get("agent", "")
            if event["kind"] == "command" and get_outcome(event) == "applied":
                required[agent] |= {event["operation"]} if "operation" in event else set()
                notes[agent] |= {event["note"]} if "note" in event else set()
            if event["kind"] == "restore":
                required[agent] = set()
            if event["kind"] != "observation":
                continue
            name, operations = f"{agent} at {event['time']}", set(event["operations"])
            if event["errors"]:
                yield f"invariant: {name} has {event['errors']}"
            if lost := required[agent] - operations - self.undone.keys() or notes[agent] - set(
                event["notes"]
            ):
                yield f"durable clone: {name} has lost {sorted(lost)[:5]}"
            required[agent], notes[agent] = operations, set(event["notes"])
            if extra := operations - self.rows.keys() - self.undone.keys():
                yield f"no loss: {name} has {sorted(extra)[:5]}, which the final rows lack"
            if start := event["current_as_of"]:
                expected = {key for key, time in self.acknowledgement_times.items() if time < start}
                if missing := expected - operations - self.undone.keys():
                    yield f"current pull: {name} lacks the acknowledged {sorted(missing)[:5]}"
                if any(
                    it["time"] < start and it["version"] > event["version"]
                    for it in self.list_events("switch")
                ):
                    yield f"version: {name} has synced at version {event['version']}"

    def check_outcomes(self) -> Iterator[str]:
        """A write takes effect as its command reports, and never after its command has ended."""
        for operation, command in self.writes.items():
            outcome, is_present = get_outcome(command), operation in self.rows
            undoing = self.undone.get(operation)
            if outcome == "applied" and not is_present and not undoing:
                yield f"no loss: operation {operation} is absent"
            if is_present and (
                outcome == "refused"
                or (undoing and "reverts" in undoing and undoing["code"] == "ok")
            ):
                yield f"no effect: operation {operation} is present after {command['code']}: {get_message(command)}"
            is_local = command["action"] not in ("claim", "script")
            is_reset = undoing is not None and "resets" in undoing and undoing["code"] == "ok"
            if is_present and ((outcome == "unknown" and is_local) or is_reset):
                end = (undoing if undoing and is_reset else command)["time"]
                for read in self.observations:
                    if (
                        read["agent"] == command["agent"]
                        and (read["current_as_of" if is_reset else "begin"] or 0) > end
                    ):
                        if operation not in read["operations"]:
                            yield f"late effect: operation {operation} appeared after the read at {read['time']}"
                        break
            acknowledgement_time = self.acknowledgement_times.get(operation, float("inf"))
            if undoing and is_reset and not is_present and acknowledgement_time < undoing["begin"]:
                yield f"no loss: reset removed the acknowledged operation {operation}"
        for command in self.commands:
            if command.get("is_unauthorized") and command["code"] == "ok":
                yield f"token: {command['agent']} pushed with a read token at {command['time']}"

    def check_claims(self) -> Iterator[str]:
        tickets = sorted((row["ticket"], key) for key, row in self.rows.items() if row["ticket"])
        if [ticket for ticket, _ in tickets] != list(range(1, len(tickets) + 1)):
            yield "claim: the tickets are not consecutive"
        latest_begin = 0.0
        for _, operation in tickets:
            if self.acknowledgement_times.get(operation, latest_begin) < latest_begin:
                yield f"claim: the ticket of operation {operation} is out of real-time order"
            latest_begin = max(latest_begin, self.writes[operation]["begin"])

    def check_log(self) -> Iterator[str]:
        commits = {commit["id"]: commit for commit in self.final["commits"]}
        if len(commits) != len(self.final["commits"]):
            yield "applied once: the log repeats a commit"
        for command in self.commands:
            for commit_id in command["output"].get("acknowledged_commits", []):
                if commit_id not in commits:
                    yield f"no loss: the log lacks the acknowledged commit {commit_id}"
                elif commits[commit_id]["author"] != command["agent"]:
                    yield f"author: {command['agent']} pushed {commits[commit_id]}"
        token_ids = defaultdict(set)
        for commit in commits.values():
            token_ids[commit["author"]].add(commit["token_id"])
            match = re.fullmatch(r"operation (\d+)", commit["message"])
            if match and self.writes[int(match[1])]["agent"] != commit["author"]:
                yield f"author: {commit}"
        if any(len(identifiers) > 1 for identifiers in token_ids.values()):
            yield f"token: an author has several token IDs: {dict(token_ids)}"
        if len(set(self.final["roots"])) != 1:
            yield f"convergence: the roots are {self.final['roots']}"

    def check_resolutions(self) -> Iterator[str]:
        """A write of a cell is final, overwritten by an author who read it, or listed by the side that discarded it."""
        operations = {
            commit["id"]: int(commit["message"].split()[1])
            for commit in self.final["commits"]
            if commit["message"].startswith("operation ")
        }
        discarded = set()
        for command in self.commands:
            for write in command["output"].get("discarded_writes", []):
                discarded.add(operations.get(write["commit"]))
                if write["table"] != "cells":
                    yield f"resolution: {command['agent']} at {command['time']} discarded {write}"
        final_values = set(self.observations[-1]["cells"])
        overwritten = {row["previous"] for row in self.rows.values()}
        # These commands may have resolved a conflict without printing the list.
        silent = [
            it
            for it in self.commands
            if it["code"] in UNKNOWN_OUTCOMES or "discard" in get_message(it)
        ]
        cell_writes = [it for key, it in self.writes.items() if it["cell"] and key in self.rows]

        def has_silent_command(write: Json, after: float) -> bool:
            end = self.acknowledgement_times.get(write["operation"], float("inf"))
            return any(
                it["agent"] == write["agent"]
                and max(write["begin"], after) <= it["time"]
                and it["begin"] < end
                for it in silent
            )

        for write in cell_writes:
            operation = write["operation"]
            if operation in final_values or operation in overwritten or operation in discarded:
                continue
            rivals = [
                it
                for it in cell_writes
                if it["cell"] == write["cell"] and self.sides[it["agent"]] == "ours"
            ]
            if not any(has_silent_command(it, write["begin"]) for it in [write, *rivals]):
                yield f"silent loss: nothing lists or overwrites the cell of operation {operation}"
        for command in self.commands:
            writes = command["output"].get("discarded_writes", [])
            pushed_ids = set(command["output"].get("acknowledged_commits", []))
            is_ours = self.sides[command["agent"]] == "ours"
            if is_ours and any(write["commit"] in pushed_ids for write in writes):
                yield f"side: {command['agent']} at {command['time']} discarded a write of the side that it chose"
        for read in self.observations:
            for cell, value in enumerate(read["cells"], 1):
                if value and (
                    value not in read["operations"] or self.writes[value]["cell"] != cell
                ):
                    yield f"resolution: cell {cell} of {read['agent']} at {read['time']} is {value}"
        for write in cell_writes:
            yield from self.check_side(write)

    def check_side(self, write: Json) -> Iterator[str]:
        """If `sql --sync` met an acknowledged write that it had not read, its side decides the cell."""
        if write["code"] != "ok" or "--sync" not in write["arguments"]:
            return
        reads = [it for it in self.observations if it["agent"] == write["agent"]]
        read = next(
            (it for it in reads if it["current_as_of"] and it["begin"] >= write["time"]), None
        )
        if read is None or read["current_as_of"] > write["begin"]:
            return
        value, operation = read["cells"][write["cell"] - 1], write["operation"]
        is_older = self.acknowledgement_times.get(value, float("inf")) < write["begin"] or not value
        if self.sides[write["agent"]] == "ours" and is_older:
            yield f"side: operation {operation} chose ours, but its cell is {value}"
        discarded_ids = {it["commit"] for it in write["output"].get("discarded_writes", [])}
        if value == operation and write["output"]["commit"] in discarded_ids:
            yield f"side: the discarded operation {operation} is the value of its cell"


def list_violations(events: list[Json]) -> Iterator[str]:
    yield from (event["message"] for event in events if event["kind"] == "violation")
    finals = [event for event in events if event["kind"] == "final"]
    if not finals:
        yield "the run has no final state"
    for final in finals:
        history = History(events, final)
        yield from history.check_reads()
        yield from history.check_outcomes()
        yield from history.check_claims()
        yield from history.check_log()
        yield from history.check_resolutions()


def check_run(directory: Path) -> int:
    events = [json.loads(line) for line in (directory / "record.jsonl").read_text().splitlines()]
    commands = [event for event in events if event["kind"] == "command"]
    faults = [event for event in events if event["kind"] == "fault"]
    print("events", dict(Counter(event["kind"] for event in events)))
    print("faults", dict(Counter(fault["fault"] for fault in faults)))
    print("codes", dict(Counter(command["code"] for command in commands)))
    print("discarded writes", sum(len(it["output"].get("discarded_writes", [])) for it in commands))
    errors = defaultdict(list)
    for command in commands:
        is_during_disk_fault = any(
            fault["fault"] in ("power_loss", "full_disk")
            and fault["begin"] < command["time"]
            and command["begin"] < fault["time"]
            and fault["host"] in command["arguments"][1]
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
    print("violation count", len(violations))
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(check_run(Path(sys.argv[1])))
