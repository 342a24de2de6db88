"""The recorded events of one database, with the outcome and acknowledgement of each write."""

import json
import re
from collections import defaultdict
from collections.abc import Iterator
from itertools import takewhile
from pathlib import Path
from typing import Any

Json = dict[str, Any]
UNKNOWN_OUTCOMES = ("killed", "timeout", "crash", "in_doubt")


def read_events(directory: Path) -> list[Json]:
    return [json.loads(line) for line in (directory / "record.jsonl").read_text().splitlines()]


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
        self.rows = {row["id"]: row for row in final["tables"]["ledger"]}
        self.commands = self.list_events("command")
        self.commands_by_agent = {
            agent: [it for it in self.commands if it["agent"] == agent] for agent in self.sides
        }
        self.clone_events: dict[str, list[Json]] = defaultdict(list)
        for event in self.events:
            if event["kind"] in ("observation", "replace"):
                self.clone_events[event["agent"]].append(event)
        self.can_roots_expire = any("root_" in limit for limit in events[0]["node_limits"])
        self.faults = [it for it in events if it["kind"] == "fault"]
        self.watcher_exits = [it for it in events if it["kind"] == "watcher_exit"]
        self.switches = self.list_events("switch")
        # The time at which a watcher first showed each operation.
        self.feed_times = {
            change["key"]["id"]: event["time"]
            for event in reversed(self.list_events("feed"))
            for change in event["line"]["changes"]
            if change["table"] == "ledger"
        }
        self.observations = self.list_events("observation")
        self.writes = {it["operation"]: it for it in self.commands if "operation" in it}
        undoing = [it for it in self.commands if get_outcome(it) != "refused"]
        self.undone = {it[key]: it for it in undoing for key in ("reverts", "resets") if key in it}
        self.acknowledgement_times = self.compute_acknowledgement_times()

    def list_events(self, kind: str) -> list[Json]:
        return [event for event in self.events if event["kind"] == kind]

    def list_observations(self, agent: str, time: float) -> Iterator[Json]:
        """Yields the later observations of the clone that the agent had at `time`."""
        later = (event for event in self.clone_events[agent] if event["time"] >= time)
        return takewhile(lambda event: event["kind"] == "observation", later)

    def find_observation(self, write: Json, time: float) -> Json | None:
        """Returns the first observation from `time` on of the clone that made `write`."""
        reads = self.list_observations(write["agent"], write["begin"])
        return next((read for read in reads if read["begin"] >= time), None)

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
