"""Runs SQLite or DoltLite in a process of its own, because DoltLite replaces `sqlite3`'s library.

peer.py ENGINE load DATABASE SCHEMA DIRECTORY   loads the CSV files and prints the seconds taken
peer.py ENGINE replay DATABASE                  speaks the protocol of the `replay` example
peer.py ENGINE commit DATABASE                  likewise, but opens and commits for each line
"""

import csv
import importlib
import itertools
import json
import re
import sys
import time
from pathlib import Path
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from sqlite3 import Connection

LOAD_BATCH_ROW_COUNT = 50_000
# DoltLite's manual advises a cache that holds the working set. The threads are for sorting.
BULK_PRAGMAS = "PRAGMA cache_size=-1048576; PRAGMA threads=8"


def open_database(engine: str, path: str | Path) -> "Connection":
    """Open `path` with fsync on every commit and a cache of 256 MiB, as Anabranch has."""
    if engine == "doltlite":
        importlib.import_module("doltlite")
    import sqlite3

    connection = sqlite3.connect(path, isolation_level=None, uri=True)
    if engine == "sqlite":
        connection.executescript("PRAGMA journal_mode=WAL; PRAGMA synchronous=FULL")
    connection.execute("PRAGMA cache_size=-262144")
    connection.create_function("regexp", 2, lambda pattern, text: bool(re.search(pattern, text)))
    return connection


def commit_version(engine: str, connection: "Connection") -> None:
    if engine == "doltlite":
        connection.execute("SELECT dolt_commit('-Am', 'benchmark')").fetchall()
    if connection.in_transaction:
        connection.execute("COMMIT")


def load_table(connection: "Connection", table: str, csv_path: Path) -> float:
    """Insert in key order, through a temporary table. Return the seconds, without parsing."""
    with csv_path.open(newline="") as file:
        records = csv.reader(file)
        header = next(records)
        columns, parameters = ", ".join(header), ", ".join("?" * len(header))
        connection.execute(f"CREATE TEMP TABLE staged ({columns})")
        rows = ([cell or None for cell in record] for record in records)
        seconds = 0.0
        while batch := list(itertools.islice(rows, LOAD_BATCH_ROW_COUNT)):
            start_time = time.perf_counter()
            connection.executemany(f"INSERT INTO staged VALUES ({parameters})", batch)
            seconds += time.perf_counter() - start_time
    start_time = time.perf_counter()
    order = "id" if "id" in header else "rowid"
    connection.execute(f"INSERT INTO {table} ({columns}) SELECT * FROM staged ORDER BY {order}")
    connection.execute("DROP TABLE staged")
    return seconds + time.perf_counter() - start_time


def load_database(engine: str, path: str | Path, schema: str, csv_directory: Path) -> float:
    """Insert in one transaction, then build the indexes. Return the seconds taken."""
    statements = re.sub(r"\b(TIMESTAMP|JSON)\b", "TEXT", schema).split(";")
    connection = open_database(engine, path)
    connection.executescript(BULK_PRAGMAS)
    connection.execute("BEGIN")
    seconds = 0.0
    for statement in statements:
        if "CREATE INDEX" not in statement:
            connection.execute(statement.replace("LOCAL ", ""))
        if match := re.search(r"CREATE TABLE (\w+)", statement):
            seconds += load_table(connection, match[1], csv_directory / f"{match[1]}.csv")
    start_time = time.perf_counter()
    for statement in statements:
        if "CREATE INDEX" in statement:
            connection.execute(statement)
    commit_version(engine, connection)
    seconds += time.perf_counter() - start_time
    connection.execute("ANALYZE")
    commit_version(engine, connection)
    compaction = "SELECT dolt_gc()" if engine == "doltlite" else "PRAGMA wal_checkpoint(TRUNCATE)"
    connection.execute(compaction).fetchall()
    connection.close()
    return seconds


def run_operation(connection: "Connection", operation: list[tuple[str, list[str]]]) -> list[object]:
    return [connection.execute(sql, parameters).fetchall() for sql, parameters in operation]


def replay_operations(engine: str, path: str, should_commit: bool) -> None:
    connection = open_database(engine, path)
    for line in sys.stdin:
        operation = [(sql.replace("$", "?"), values) for sql, values in json.loads(line)]
        if should_commit:
            connection.close()
        start_time = time.perf_counter()
        if should_commit:
            connection = open_database(engine, path)
            results = run_operation(connection, operation[:-1])
            commit_version(engine, connection)
            results.append([])
        else:
            results = run_operation(connection, operation)
        seconds = time.perf_counter() - start_time
        print(json.dumps({"seconds": seconds, "results": results}))


def main() -> None:
    engine, action, path, *arguments = sys.argv[1:]
    if action == "load":
        print(load_database(engine, path, Path(arguments[0]).read_text(), Path(arguments[1])))
    else:
        replay_operations(engine, path, should_commit=action == "commit")


if __name__ == "__main__":
    main()
