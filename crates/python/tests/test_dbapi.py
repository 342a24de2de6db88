"""Cursors, transactions, values and errors."""

import datetime
import os
import shutil
import uuid

import pytest

import anabranch
from anabranch import _errors, _native
from conftest import run_command

UTC = datetime.timezone.utc
INSERT = "INSERT INTO issues (id) VALUES (?)"


def list_ids(connection):
    return [issue_id for (issue_id,) in connection.execute("SELECT id FROM issues ORDER BY id")]


def test_cursor_describes_counts_and_fetches(connection):
    cursor = connection.cursor()
    assert (cursor.description, cursor.rowcount) == (None, -1)
    assert cursor.executemany(INSERT, ([name] for name in "bcd")).rowcount == 3
    with pytest.raises(anabranch.ProgrammingError):
        cursor.fetchone()
    cursor.execute("SELECT id, views FROM issues WHERE views = $1 ORDER BY id", (0,))
    assert [column[:2] for column in cursor.description] == [
        ("id", anabranch.STRING),
        ("views", anabranch.NUMBER),
    ]
    assert cursor.rowcount == 4
    assert cursor.fetchone() == ("a-1", 0)
    assert cursor.fetchmany(2) == [("b", 0), ("c", 0)]
    assert (cursor.fetchall(), cursor.fetchone()) == ([("d", 0)], None)
    assert cursor.execute("DELETE FROM issues WHERE id = 'x' RETURNING id").fetchall() == []
    cursor.close()
    with pytest.raises(anabranch.InterfaceError):
        cursor.execute("SELECT 1")


def test_write_begins_a_transaction_that_only_commit_stores(database, connection):
    other = anabranch.connect(database.directory / "clone")
    connection.execute(INSERT, ["b"])
    assert connection.in_transaction and list_ids(other) == ["a-1"]
    with pytest.raises(anabranch.UsageError, match="sync cannot run in a transaction"):
        connection.sync()
    connection.rollback()
    with connection:
        connection.execute(INSERT, ["c"])
    with pytest.raises(ZeroDivisionError), connection:
        connection.execute(INSERT, ["d"])
        raise ZeroDivisionError
    connection.executemany(INSERT, [["e"], ["f"]])
    # The open transaction holds no lock.
    other.executescript(INSERT, ["g"])
    connection.close()
    assert list_ids(other) == ["a-1", "c", "g"]
    with pytest.raises(anabranch.InterfaceError):
        connection.commit()


def test_failed_statement_stores_no_part_of_its_transaction(database, connection):
    for connection.autocommit in [True, False]:
        with pytest.raises(anabranch.IntegrityError):
            connection.executemany(INSERT, [["b"], ["a-1"]])
        assert not connection.in_transaction
    for end_transaction in [connection.commit, lambda: connection.create_commit("Add b")]:
        connection.execute(INSERT, ["b"])
        with pytest.raises(anabranch.SqlError):
            connection.execute("SELEC 1")
        with pytest.raises(anabranch.SqlError):
            end_transaction()
        assert not connection.in_transaction
    connection.autocommit = True
    connection.execute(INSERT, ["c"])
    connection.executemany(INSERT, [["d"], ["e"]])
    assert list_ids(anabranch.connect(database.directory / "clone")) == ["a-1", "c", "d", "e"]


def test_each_type_returns_what_was_stored(tmp_path):
    run_command("init", tmp_path)
    connection = anabranch.connect(tmp_path, autocommit=True)
    time = datetime.datetime(1969, 12, 31, 23, 59, 59, 999_999, UTC)
    offset_time = time.astimezone(datetime.timezone(datetime.timedelta(hours=5)))
    identifier = uuid.uuid4()
    cases = [
        ("INTEGER", -(2**63), -(2**63)),
        ("REAL", 0.1, 0.1),
        ("BOOLEAN", True, True),
        ("TEXT", "é'\0\U0001f600", "é'\0\U0001f600"),
        ("TEXT", None, None),
        ("BLOB", memoryview(b"\0\xff"), b"\0\xff"),
        ("TIMESTAMP", offset_time, time),
        ("TIMESTAMP", time.replace(tzinfo=None), time),
        ("TIMESTAMP", datetime.date.min, datetime.datetime.min.replace(tzinfo=UTC)),
        ("TIMESTAMP", "0000-06-01", "0000-06-01T00:00:00.000000Z"),
        ("UUID", identifier, identifier),
        ("JSON", {"a": [1, None]}, '{"a":[1,null]}'),
    ]
    for index, (type_name, parameter, expected) in enumerate(cases):
        connection.execute(f"CREATE TABLE t{index} (id INTEGER PRIMARY KEY, value {type_name})")
        connection.execute(f"INSERT INTO t{index} VALUES (1, ?)", [parameter])
        [(actual,)] = connection.execute(f"SELECT value FROM t{index}")
        assert (type(actual), actual) == (type(expected), expected)


def test_date_is_text_without_a_time_and_a_timestamp_at_midnight(tmp_path):
    run_command("init", tmp_path)
    connection = anabranch.connect(tmp_path, autocommit=True)
    connection.execute("CREATE TABLE days (id INTEGER PRIMARY KEY, day TEXT, time TIMESTAMP)")
    day, midnight = datetime.date(2026, 3, 1), datetime.datetime(2026, 3, 1, tzinfo=UTC)
    rows = [(1, day, day), (2, "2026-03-01", midnight), (3, day, midnight)]
    connection.executemany("INSERT INTO days VALUES (?, ?, ?)", rows)
    connection.executescript(
        "INSERT INTO days VALUES (4, :day, :day); INSERT INTO days VALUES (5, $1 || '', ?1)", [day]
    )
    query = "SELECT day, time FROM days WHERE day = ?1 AND time = ?1 AND '{\"a\": 1}'::jsonb ? ?2"
    assert connection.execute(query, [day, "a"]).fetchall() == [("2026-03-01", midnight)] * 5


@pytest.mark.parametrize("parameter", [2**63, object(), "\ud800", [float("nan")]])
def test_parameter_without_an_sql_value_is_refused(connection, parameter):
    with pytest.raises(anabranch.DataError):
        connection.execute("SELECT ?", [parameter])


@pytest.mark.parametrize("parameters", ["a", {"id": "a"}, [], ["a", "b"]])
def test_parameters_must_be_a_sequence_of_the_right_length(connection, parameters):
    with pytest.raises(anabranch.ProgrammingError):
        connection.execute(INSERT, parameters)


def test_each_error_code_has_a_public_class():
    assert len(_native.ERROR_CODES) > 20
    assert set(_errors._classes_by_code) == set(_native.ERROR_CODES)
    for code in _native.ERROR_CODES:
        error_class = getattr(anabranch, code.title().replace("_", "") + "Error")
        assert error_class.code == code and issubclass(error_class, anabranch.DatabaseError)


def test_errors_have_their_message_and_hint(database, connection):
    with pytest.raises(anabranch.SqlError, match="no such table: tasks") as raised:
        connection.execute("SELECT * FROM tasks")
    assert "anabranch schema" in raised.value.hint and not raised.value.is_in_doubt
    with pytest.raises(anabranch.NotFoundError):
        anabranch.connect(database.directory)
    with pytest.raises(anabranch.UnauthorizedError):
        database.clone("other", token="anb_wrong")


def test_connect_opens_the_clone_that_has_replaced_an_open_one(database, connection):
    connection.executescript(INSERT, ["b"])
    shutil.rmtree(database.directory / "clone")
    run_command("clone", database.url, database.directory / "clone")
    assert list_ids(anabranch.connect(database.directory / "clone")) == ["a-1"]


@pytest.mark.filterwarnings("ignore:.*fork")
def test_connection_is_refused_after_a_fork(connection):
    if (process_id := os.fork()) == 0:
        try:
            connection.execute("SELECT 1")
        except anabranch.InterfaceError:
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(process_id, 0)[1] == 0
