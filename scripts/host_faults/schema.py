"""The migrations, the initial rows, and the query that checks the invariants between tables."""

from history import Json

SEED_EVENT_COUNT = 25_000
ISSUE_COUNT = 4000
MIGRATIONS = [
    """CREATE TABLE ledger (id INTEGER PRIMARY KEY, counter INTEGER, delta INTEGER, ticket INTEGER,
        cell INTEGER, previous INTEGER, payload TEXT, issue INTEGER);
    CREATE TABLE counters (id INTEGER PRIMARY KEY, n INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE tickets (id INTEGER PRIMARY KEY, value INTEGER);
    CREATE TABLE cells (id INTEGER PRIMARY KEY, value INTEGER);
    CREATE INDEX cells_by_value ON cells (value);
    CREATE TABLE events (id TEXT PRIMARY KEY, operation INTEGER, created_at TIMESTAMP);
    CREATE INDEX events_by_operation ON events (operation);
    CREATE TABLE issues (id TEXT PRIMARY KEY, number INTEGER NOT NULL UNIQUE, title TEXT,
        views INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    CREATE TABLE comments (id INTEGER PRIMARY KEY, issue_id TEXT NOT NULL REFERENCES issues (id));
    CREATE LOCAL TABLE notes (id INTEGER PRIMARY KEY);""",
    """ALTER TABLE events REKEY id ORDERED BY created_at ON DUPLICATE KEEP;
    ALTER TABLE issues REKEY id FROM (number);""",
    """ALTER TABLE ledger ADD COLUMN doubled INTEGER; UPDATE ledger SET doubled = delta * 2;
    CREATE INDEX ledger_by_counter ON ledger (counter);
    ALTER TABLE issues ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
    UPDATE issues SET comment_count = (SELECT count(*) FROM comments WHERE issue_id = issues.id);""",
    "ALTER TABLE events ADD COLUMN successor INTEGER; UPDATE events SET successor = operation + 1;",
    "ALTER TABLE cells ADD COLUMN note TEXT; CREATE INDEX events_by_time ON events (created_at);",
]
# Unlike the others, the migration that has these statements is computed again for each late commit.
CREATE_TOTALS = """
    CREATE TABLE totals (id INTEGER PRIMARY KEY, n INTEGER NOT NULL DEFAULT 0 MERGE SUM);
    INSERT INTO totals SELECT 1, count(*) FROM events;"""
SEED_ROWS = f"""INSERT INTO tickets VALUES (1, 0);
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 20)
    INSERT INTO counters (id) SELECT i FROM s;
    INSERT INTO cells SELECT id, 0 FROM counters;
    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {SEED_EVENT_COUNT})
    INSERT INTO events SELECT 'seed' || i, -i, '2025-01-01T00:00:00Z' FROM s;
    INSERT INTO issues SELECT id, -operation, printf('%0100d', operation), 0 FROM events
    WHERE operation >= -{ISSUE_COUNT};"""
# The columns of schema version 1 that the final rows and the change feed are compared by.
FINAL_QUERIES = {
    "ledger": "SELECT id, counter, delta, ticket, cell, previous, issue FROM ledger",
    "counters": "SELECT id, n FROM counters",
    "tickets": "SELECT id, value FROM tickets",
    "cells": "SELECT id, value FROM cells",
    "comments": """SELECT comments.id, number, views
        FROM comments JOIN issues ON issues.id = issue_id""",
    "events": "SELECT operation FROM events WHERE operation > 0",
}


def render_migration(version: int, totals_version: int) -> str:
    return MIGRATIONS[version - 1] + CREATE_TOTALS * (version == totals_version)


def render_observation(version: int, has_totals: bool = False) -> str:
    """Each column whose name ends with `_error` must be 0, and not NULL."""
    doubled = "(SELECT count(*) FROM ledger WHERE doubled IS NOT delta * 2)"
    comment_count = "(SELECT count(*) FROM issues WHERE comment_count != views)"
    total = "(SELECT n FROM totals) - (SELECT count(*) FROM events)"
    successor = (
        "(SELECT count(*) FROM events WHERE operation > -50 AND successor IS NOT operation + 1)"
    )
    return f"""SELECT (SELECT group_concat(id) FROM ledger) AS operations,
    (SELECT group_concat(id) FROM notes) AS notes,
    (SELECT group_concat(value) FROM (SELECT value FROM cells ORDER BY id)) AS cells,
    (SELECT sum(n) FROM counters) - (SELECT coalesce(sum(delta), 0) FROM ledger) AS counter_error,
    (SELECT coalesce(sum(operation), 0) FROM events WHERE operation > 0)
        - (SELECT coalesce(sum(id), 0) FROM ledger) AS event_error,
    (SELECT count(*) FROM events) - (SELECT count(*) FROM ledger) - {SEED_EVENT_COUNT} AS row_count_error,
    (SELECT coalesce(sum(value), 0) FROM cells WHERE value > 0)
        - (SELECT sum(value + id - id) FROM cells) AS index_error,
    (SELECT sum(views) FROM issues) - (SELECT count(*) FROM ledger) AS view_error,
    (SELECT coalesce(sum(comments.id * number), 0) FROM comments JOIN issues ON issues.id = issue_id)
        - (SELECT coalesce(sum(id * issue), 0) FROM ledger) AS comment_error,
    (SELECT value FROM tickets) - (SELECT count(ticket) FROM ledger) AS ticket_error,
    {doubled if version >= 3 else 0} AS doubled_error, {total if has_totals else 0} AS total_error,
    {comment_count if version >= 3 else 0} AS comment_count_error,
    {successor if version >= 4 else 0} AS successor_error"""


def parse_integers(text: str | None) -> list[int]:
    return [int(item) for item in text.split(",")] if text else []


def summarize_observation(row: Json) -> Json:
    errors = {
        key: value for key, value in row.items() if key.endswith("_error") and value not in (0, "0")
    }
    lists = {key: parse_integers(row[key]) for key in ("operations", "notes", "cells")}
    return {"errors": errors, **lists}
