"""The agents of `fleet queue --interface python`: the loop of `agents.rs`, in one thread for each."""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import anabranch

RECOVERY_TIMEOUT_SECONDS = 120
RECOVERABLE_CODES = ["schema_version", "unavailable", "in_doubt", "usage"]

settings = json.loads(sys.argv[1])
statements = settings["statements"]


def get_time() -> int:
    return time.time_ns() // 1000


def report_event(event: object) -> None:
    # A short write to a pipe is atomic. With a lock instead, most threads would be waiting for it.
    os.write(sys.stdout.fileno(), f"{json.dumps(event)}\n".encode())


def recover(database: anabranch.Connection, name: str, error: anabranch.Error) -> list[tuple[int, ...]]:
    """Migrates and syncs after `error`, and returns the issue that the agent has not closed."""
    if not statements["close"] or error.code not in RECOVERABLE_CODES:
        raise error
    report_event("failed_attempt")
    deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
    while True:
        try:
            database.sync(migrate=True)
            return database.execute(statements["find_own"], [name]).fetchall()
        except anabranch.Error:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def run_agent(index: int, name: str, database: anabranch.Connection) -> None:
    while True:
        start = get_time()
        try:
            rows = database.execute_on_remote(statements["take"], [name], "Take", expect_rows=1).fetchall()
        except anabranch.RowCountMismatchError:
            return
        except anabranch.Error as error:
            rows = recover(database, name, error)
        for (issue_id,) in rows:
            report_event({"claim": {"agent": index, "id": issue_id, "start": start, "end": get_time()}})
        while rows and statements["close"]:
            try:
                database.execute_on_remote(statements["close"], rows[0], "Close")
                break
            except anabranch.Error as error:
                rows = recover(database, name, error)


agents = [(index, name, anabranch.connect(settings["directory"])) for index, name in settings["agents"]]
with ThreadPoolExecutor(len(agents)) as executor:
    for future in [executor.submit(run_agent, *agent) for agent in agents]:
        future.result()
