"""Ctrl-C. Each interrupted call would otherwise never end, or raise another error."""

import contextlib
import os
import signal
import socket
import threading

import pytest

import anabranch

ENDLESS_QUERY = """WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers)
    SELECT count(*) FROM numbers"""


@contextlib.contextmanager
def expect_interrupt():
    """Sends SIGINT from another thread, which runs only if the call has released the GIL."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    timer = threading.Timer(0.3, os.kill, [os.getpid(), signal.SIGINT])
    try:
        with pytest.raises(KeyboardInterrupt):
            timer.start()
            yield
    finally:
        timer.cancel()
        signal.signal(signal.SIGINT, previous_handler)


def test_interrupted_statement_changes_nothing(connection):
    for run in [connection.execute, connection.executescript]:
        with expect_interrupt():
            run(f"UPDATE issues SET views = ({ENDLESS_QUERY})")
        assert not connection.in_transaction
        assert connection.execute("SELECT views FROM issues").fetchall() == [(0,)]


def test_wait_for_the_lock_of_the_clone_is_interrupted(database, connection):
    connection.execute("BEGIN")
    connection.execute("SELECT anabranch_commit('Hold the lock')")
    other = anabranch.connect(database.directory / "clone", autocommit=True)
    with expect_interrupt():
        other.execute("DELETE FROM issues")
    connection.rollback()
    assert other.execute("SELECT count(*) FROM issues").fetchall() == [(1,)]


def test_interrupted_waits_lose_no_commit(database, connection):
    watcher = connection.watch()
    for wait in [
        connection.wait_for_commit,
        lambda: connection.pull(wait=1e6),
        lambda: next(watcher),
    ]:
        with expect_interrupt():
            wait()
    commit_id = database.write("DELETE FROM issues")
    assert next(watcher).id == commit_id
    assert connection.pull()["pulled_commit_count"] == 1


def test_retries_of_an_unavailable_remote_are_interrupted(cluster, tmp_path):
    with socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        url = f"anabranch://127.0.0.1:{unused_socket.getsockname()[1]}/tracker"
        with expect_interrupt():
            anabranch.clone(url, tmp_path / "first", retry_timeout=2)
        with pytest.raises(anabranch.UnavailableError):
            anabranch.clone(url, tmp_path / "second", retry_timeout=2.5)
