"""The checks of reads, writes and resolutions. Each violation starts with the name of its check."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from history import History, Json, get_message, get_outcome


def check_reads(history: History) -> Iterator[str]:
    """Reads are complete, current after a pull, monotonic, and include the clone's own writes."""
    required: dict[str, set[int]] = defaultdict(set)
    notes: dict[str, set[int]] = defaultdict(set)
    for event in history.events:
        agent = event.get("agent", "")
        if event["kind"] == "command" and get_outcome(event) == "applied":
            required[agent] |= {event["operation"]} if "operation" in event else set()
            notes[agent] |= {event["note"]} if "note" in event else set()
        if event["kind"] == "restore":
            required[agent] = set()
        if event["kind"] == "replace":
            required[agent], notes[agent] = set(), set()
        if event["kind"] != "observation":
            continue
        name, operations = f"{agent} at {event['time']}", set(event["operations"])
        if event["errors"]:
            yield f"invariant: {name} has {event['errors']}"
        if lost := required[agent] - operations - history.undone.keys() or notes[agent] - set(
            event["notes"]
        ):
            yield f"durable clone: {name} has lost {sorted(lost)[:5]}"
        required[agent], notes[agent] = operations, set(event["notes"])
        if extra := operations - history.rows.keys() - history.undone.keys():
            yield f"no loss: {name} has {sorted(extra)[:5]}, which the final rows lack"
        if start := event["current_as_of"]:
            expected = {key for key, time in history.acknowledgement_times.items() if time < start}
            if missing := expected - operations - history.undone.keys():
                yield f"current pull: {name} lacks the acknowledged {sorted(missing)[:5]}"
            if any(
                it["time"] < start and it["version"] > event["version"] for it in history.switches
            ):
                yield f"version: {name} has synced at version {event['version']}"


def check_old_pushes(history: History) -> Iterator[str]:
    """The remote accepts no write from a clone whose next read is still at an older version."""
    for write in history.writes.values():
        if write["operation"] not in history.rows:
            continue
        versions = [it["version"] for it in history.switches if it["time"] < write["begin"]]
        accepted_time = history.feed_times.get(write["operation"], float("inf"))
        read = history.find_observation(write, accepted_time)
        if read and read["version"] < max(versions, default=0):
            yield f"old push: operation {write['operation']} arrived from version {read['version']}"


def check_outcomes(history: History) -> Iterator[str]:
    """A write takes effect as its command reports, and never after its command has ended."""
    for operation, command in history.writes.items():
        outcome, is_present = get_outcome(command), operation in history.rows
        undoing = history.undone.get(operation)
        if outcome == "applied" and not is_present and not undoing:
            yield f"no loss: operation {operation} is absent"
        if is_present and (
            outcome == "refused" or (undoing and "reverts" in undoing and undoing["code"] == "ok")
        ):
            yield f"no effect: operation {operation} is present after {command['code']}: {get_message(command)}"
        is_local = command["action"] not in ("claim", "script")
        is_reset = undoing is not None and "resets" in undoing and undoing["code"] == "ok"
        if is_present and ((outcome == "unknown" and is_local) or is_reset):
            end = (undoing if undoing and is_reset else command)["time"]
            for read in history.list_observations(command["agent"], end):
                if (read["current_as_of" if is_reset else "begin"] or 0) > end:
                    if operation not in read["operations"]:
                        yield f"late effect: operation {operation} appeared after the read at {read['time']}"
                    break
        acknowledgement_time = history.acknowledgement_times.get(operation, float("inf"))
        if undoing and is_reset and not is_present and acknowledgement_time < undoing["begin"]:
            yield f"no loss: reset removed the acknowledged operation {operation}"
    for command in history.commands:
        is_statement = (
            command["arguments"][2] in ("sql", "revert") and get_outcome(command) != "applied"
        )
        if command["code"] == "root_expired" and not (is_statement and history.can_roots_expire):
            yield f"expired root: {command['arguments']} failed at {command['time']}"
        if command.get("is_unauthorized") and command["code"] == "ok":
            yield f"token: {command['agent']} pushed with a read token at {command['time']}"


def check_claims(history: History) -> Iterator[str]:
    tickets = sorted((row["ticket"], key) for key, row in history.rows.items() if row["ticket"])
    if [ticket for ticket, _ in tickets] != list(range(1, len(tickets) + 1)):
        yield "claim: the tickets are not consecutive"
    latest_begin = 0.0
    for _, operation in tickets:
        if history.acknowledgement_times.get(operation, latest_begin) < latest_begin:
            yield f"claim: the ticket of operation {operation} is out of real-time order"
        latest_begin = max(latest_begin, history.writes[operation]["begin"])


def check_log(history: History) -> Iterator[str]:
    commits = {commit["id"]: commit for commit in history.final["commits"]}
    if len(commits) != len(history.final["commits"]):
        yield "applied once: the log repeats a commit"
    for command in history.commands:
        for commit_id in command["output"].get("acknowledged_commits", []):
            if commit_id not in commits:
                yield f"no loss: the log lacks the acknowledged commit {commit_id}"
            elif commits[commit_id]["author"] != command["agent"]:
                yield f"author: {command['agent']} pushed {commits[commit_id]}"
    token_ids = defaultdict(set)
    for commit in commits.values():
        token_ids[commit["author"]].add(commit["token_id"])
        match = re.fullmatch(r"operation (\d+)", commit["message"])
        if match and history.writes[int(match[1])]["agent"] != commit["author"]:
            yield f"author: {commit}"
    if any(len(identifiers) > 1 for identifiers in token_ids.values()):
        yield f"token: an author has several token IDs: {dict(token_ids)}"
    if len(set(history.final["roots"])) != 1:
        yield f"convergence: the roots are {history.final['roots']}"


def check_resolutions(history: History) -> Iterator[str]:
    """A write of a cell is final, overwritten by an author who read it, or listed by the side that discarded it."""
    operations = {
        commit["id"]: int(commit["message"].split()[1])
        for commit in history.final["commits"]
        if commit["message"].startswith("operation ")
    }
    operations_by_prefix = {key[:12]: operation for key, operation in operations.items()}
    discarded = set()
    for command in history.commands:
        for prefix in re.findall(r"it discarded [^;]* by commit (\w{12})", get_message(command)):
            discarded.add(operations_by_prefix.get(prefix))
        for write in command["output"].get("discarded_writes", []):
            discarded.add(operations.get(write["commit"]))
            if write["table"] != "cells":
                yield f"resolution: {command['agent']} at {command['time']} discarded {write}"
    final_values = {row["value"] for row in history.final["tables"]["cells"]}
    overwritten = {row["previous"] for row in history.rows.values()}
    cell_writes = [it for key, it in history.writes.items() if it["cell"] and key in history.rows]
    for write in cell_writes:
        operation = write["operation"]
        if not (operation in final_values or operation in overwritten or operation in discarded):
            yield f"silent loss: nothing lists or overwrites the cell of operation {operation}"
    for command in history.commands:
        writes = command["output"].get("discarded_writes", [])
        pushed_ids = set(command["output"].get("acknowledged_commits", []))
        is_ours = history.sides[command["agent"]] == "ours"
        if is_ours and any(write["commit"] in pushed_ids for write in writes):
            yield f"side: {command['agent']} at {command['time']} discarded a write of the side that it chose"
    for read in history.observations:
        for cell, value in enumerate(read["cells"], 1):
            if value and (value not in read["operations"] or history.writes[value]["cell"] != cell):
                yield f"resolution: cell {cell} of {read['agent']} at {read['time']} is {value}"
    for write in cell_writes:
        yield from check_side(history, write)


def check_side(history: History, write: Json) -> Iterator[str]:
    """If `sql --sync` met an acknowledged write that it had not read, its side decides the cell."""
    if write["code"] != "ok" or "--sync" not in write["arguments"]:
        return
    reads = [it for it in history.observations if it["agent"] == write["agent"]]
    read = next((it for it in reads if it["current_as_of"] and it["begin"] >= write["time"]), None)
    if read is None or read["current_as_of"] > write["begin"]:
        return
    value, operation = read["cells"][write["cell"] - 1], write["operation"]
    is_older = history.acknowledgement_times.get(value, float("inf")) < write["begin"] or not value
    if history.sides[write["agent"]] == "ours" and is_older:
        yield f"side: operation {operation} chose ours, but its cell is {value}"
    discarded_ids = {it["commit"] for it in write["output"].get("discarded_writes", [])}
    if value == operation and write["output"]["commit"] in discarded_ids:
        yield f"side: the discarded operation {operation} is the value of its cell"


def check_final_rows(history: History) -> Iterator[str]:
    """The final rows have the values that the agents wrote, and their sums."""
    tables = history.final["tables"]
    if unknown := history.rows.keys() - history.writes.keys():
        yield f"rows: no agent wrote the operations {sorted(unknown)[:5]}"
    values = {key: it["values"] for key, it in history.writes.items() if key in history.rows}
    sums: Counter[int] = Counter()
    for operation, expected in values.items():
        sums[expected["counter"]] += expected["delta"]
        if not expected.items() <= history.rows[operation].items():
            yield f"rows: {history.rows[operation]} was written as {expected}"
    if sums != Counter({row["id"]: row["n"] for row in tables["counters"]}):
        yield f"rows: the counters are {tables['counters']} instead of {dict(sums)}"
    views = Counter(it["issue"] for it in values.values())
    comments = sorted((key, it["issue"], views[it["issue"]]) for key, it in values.items())
    if comments != sorted((it["id"], it["number"], it["views"]) for it in tables["comments"]):
        yield "rows: the comments or the views of their issues differ from the writes"
    if sorted(values) != sorted(row["operation"] for row in tables["events"]):
        yield "rows: the events differ from the writes"


def check_scripts(history: History) -> Iterator[str]:
    """A claim or a script returns its own result, and the next sync decides one that is in doubt."""
    results = [(it, it["output"]) for it in history.writes.values() if it["code"] == "ok"]
    settled = [
        (history.writes[int(result["message"].split()[1])], result)
        for command in history.commands
        for field in ("settled_scripts", "settled_claims")
        for result in command["output"].get(field, [])
    ]
    for write, result in results + settled:
        row = history.rows.get(write["operation"])
        if "error" in result:
            if row and result["error"]["code"] != "in_doubt":
                yield f"script result: {row} is present after {result}"
        elif write["action"] in ("claim", "script") and (
            not row or result["rows"] != [{"ticket": row["ticket"]}]
        ):
            yield f"script result: operation {write['operation']} returned {result['rows']} for {row}"
    settled_operations = {write["operation"] for write, _ in settled}
    # A command can be killed after its output.
    settled_operations |= {key for key, it in history.writes.items() if "rows" in it["output"]}
    for operation, write in history.writes.items():
        is_in_doubt = write["action"] in ("claim", "script") and get_outcome(write) == "unknown"
        if not is_in_doubt or operation not in history.rows:
            continue
        later = [
            it for it in history.commands_by_agent[write["agent"]] if it["time"] > write["time"]
        ]
        sync = next((it for it in later if it["code"] == "ok" and is_sync(it)), None)
        if sync is None:
            continue
        read = history.find_observation(write, sync["time"])
        if read and operation not in read["operations"]:
            yield f"settlement: operation {operation} appeared after the sync at {sync['time']}"
        # The manual tells an agent to repeat a request for which no sync prints a result.
        if operation not in settled_operations:
            yield f"settlement: no command printed the result of operation {operation}"


def is_sync(command: Json) -> bool:
    return bool(command.get("delivers")) and "push" not in command["arguments"]
