"""Syncs, claims, migrations and the change feed."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import anabranch
from conftest import run_command

TAKE_ISSUE = """UPDATE issues SET owner = ?
    WHERE id = (SELECT id FROM issues WHERE owner IS NULL ORDER BY id LIMIT 1) RETURNING id"""
TIMEOUT = 120


def format_insert(row_count):
    return f"""INSERT INTO issues (id) WITH RECURSIVE numbers (n) AS
        (SELECT 1 UNION ALL SELECT n + 1 FROM numbers LIMIT {row_count})
        SELECT printf('b-%05d', n) FROM numbers"""


@pytest.mark.parametrize("lazy", [False, True])
def test_commit_is_delivered_across_a_migration(database, lazy):
    connection = database.clone("clone", lazy=lazy, ephemeral=lazy, author="ada")
    other = anabranch.connect(database.directory / "clone")
    connection.execute("UPDATE issues SET views = views + 1")
    commit_id = connection.create_commit("View a-1")
    assert connection.create_commit("Nothing") is None
    database.upgrade("ALTER TABLE issues ADD COLUMN priority INTEGER DEFAULT 3;")
    with pytest.raises(anabranch.SchemaVersionError):
        connection.sync()
    report = connection.sync(migrate=True)
    assert (report["acknowledged_commits"], report["migration"]["applied"]) == ([commit_id], [3])
    assert connection.execute("SELECT views, priority FROM issues").fetchall() == [(1, 3)]
    assert database.query("SELECT views FROM issues") == [(1,)]
    assert database.run_command("log")["commits"][0]["author"] == "ada"
    assert len(database.run_command("remote", "clones")["clones"]) == (1 if lazy else 2)

    with pytest.raises(anabranch.SchemaVersionError):
        other.execute("SELECT * FROM issues")
    assert other.migrate()["applied"] == [] and other.schema_version == 3


def test_conflict_stops_a_sync_unless_a_side_is_chosen(database, connection):
    connection.execute("UPDATE issues SET title = 'ours'")
    connection.create_commit("Set the title")
    database.write("UPDATE issues SET title = 'theirs'")
    with pytest.raises(anabranch.ConflictError):
        connection.sync()
    assert connection.sync("ours")["resolved_conflict_count"] == 1
    assert database.query("SELECT title FROM issues") == [("ours",)]


def test_only_the_first_claim_of_a_row_succeeds(database, connection):
    other = database.clone("other")
    cursor = connection.claim(TAKE_ISSUE, ["o'hara"], "Take a-1", expect_rows=1)
    assert (cursor.fetchall(), cursor.rowcount) == ([("a-1",)], 1)
    with pytest.raises(anabranch.ConflictError):
        other.claim(TAKE_ISSUE, ["bob"], expect_rows=1)
    assert database.query("SELECT owner FROM issues") == [("o'hara",)]
    assert database.run_command("log")["commits"][0]["id"] == cursor.commit_id


def test_threads_take_each_issue_once_on_the_remote(database, connection):
    database.write(format_insert(99))

    def take_issues(name):
        session, owners = anabranch.connect(database.directory / "clone"), []
        with pytest.raises(anabranch.RowCountMismatchError):
            while True:
                [(issue_id,)] = session.execute_on_remote(TAKE_ISSUE, [name], expect_rows=1)
                owners.append((issue_id, name))
        return owners

    with ThreadPoolExecutor(8) as pool:
        owners = [pair for pairs in pool.map(take_issues, "abcdefgh") for pair in pairs]
    assert len(owners) == 100
    assert sorted(owners) == database.query("SELECT id, owner FROM issues ORDER BY id")


def test_watcher_yields_typed_changes_and_continues_from_a_cursor(database, connection):
    ids = [
        database.write("INSERT INTO events (kind, created_at) VALUES ('opened', '2026-03-01')"),
        database.write("UPDATE issues SET views = views + 2"),
        database.write(format_insert(40_000)),
    ]
    first, second, third = connection.watch(timeout=0)
    assert [first.id, second.id, third.id] == ids
    assert first.changes[0].after["created_at"].isoformat() == "2026-03-01T00:00:00+00:00"
    assert second.changes == [("issues", {"id": "a-1"}, "update", {"views": 0}, {"views": 2}, 2)]
    keys = [change.key["id"] for change in third.iterate_changes()]
    assert keys == [f"b-{number:05}" for number in range(1, 40_001)]
    assert [commit.id for commit in connection.watch(since=first.cursor, timeout=0)] == ids[1:]
    assert [commit.id for commit in connection.watch("events", timeout=0)] == ids[:1]
    with pytest.raises(anabranch.HistoryMismatchError):
        connection.watch(since="9" + first.cursor)


def test_waits_end_with_a_commit_that_another_thread_makes(database, connection):
    watcher = connection.watch()
    assert watcher.wait_for_commit(0.01) is None and not connection.wait_for_commit(0.01)
    assert connection.pull(wait=0.01)["pulled_commit_count"] == 0
    for wait in [
        lambda: watcher.wait_for_commit(TIMEOUT) and connection.pull(),
        lambda: connection.wait_for_commit(TIMEOUT) and connection.pull(),
        lambda: connection.pull(wait=TIMEOUT),
    ]:
        # The timer runs only if the wait has released the GIL.
        timer = threading.Timer(0.2, database.write, ["UPDATE issues SET views = views + 1"])
        timer.start()
        assert wait()["pulled_commit_count"] == 1
        timer.join()


def test_sync_on_a_shared_store_starts_its_fetch_daemon(database, monkeypatch):
    binary_directory = os.path.dirname(os.path.abspath(os.environ["ANABRANCH_BINARY"]))
    monkeypatch.setenv("PATH", binary_directory, prepend=os.pathsep)
    connection = database.clone("clone", store=database.directory / "store")
    connection.sync()
    daemon_command, deadline = ("-C", database.directory / "clone", "daemon"), time.time() + TIMEOUT
    try:
        while not run_command(*daemon_command, "status").get("branches"):
            assert time.time() < deadline
            time.sleep(0.01)
    finally:
        run_command(*daemon_command, "stop")
