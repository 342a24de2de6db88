"""The connection of DB-API 2.0, with the calls that exchange commits with the remote."""

import json
import os
import weakref
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Any, Literal, NamedTuple, TypedDict, cast, final

from . import _native
from ._cursor import Cursor, list_parameters
from ._daemon import renew_daemon
from ._errors import Error, InterfaceError, UsageError
from ._feed import Watcher, wait_until

Path = str | os.PathLike[str]
ConflictAction = Literal["stop", "ours", "theirs"]


class MigrationReport(TypedDict):
    """The fields of `anabranch migrate --json`."""

    applied: list[int]
    resumed: bool
    schema_version: int
    dropped_row_count: int
    dropped_rows: list[str]


class _OptionalSyncFields(TypedDict, total=False):
    migration: MigrationReport
    settled_scripts: list[dict[str, Any]]
    settled_claims: list[dict[str, Any]]
    outcome_ids: list[str]
    dropped_rows: list[str]
    discarded_writes: list[dict[str, Any]]
    kept_writes: list[dict[str, Any]]


class SyncReport(_OptionalSyncFields):
    """The fields of `anabranch sync --json`."""

    acknowledged_commits: list[str]
    pulled_commit_count: int
    resolved_conflict_count: int
    upgraded_versions: list[int]
    staged_version: int | None
    dirty: bool
    bytes_sent: int
    bytes_received: int


@dataclass(frozen=True)
class Settings:
    """The settings of a handle to a clone."""

    author: str | None
    token: str | None = field(repr=False)
    ca_file: str | None
    retry_timeout: timedelta | None


class CloneSettings(NamedTuple):
    """The options of `anabranch clone`."""

    lazy: bool
    ephemeral: bool
    store: Path | None
    branch: str | None
    name: str | None


class _Handles(NamedTuple):
    repository: _native.Repository
    session: _native.Connection
    process_id: int


# Connections to one clone share its caches and sockets, and batch their requests to the remote.
_repositories: weakref.WeakValueDictionary[tuple[int, str, Settings], _native.Repository] = (
    weakref.WeakValueDictionary()
)


@final
class Connection:
    """An SQL session on a clone, for one thread at a time. `clone` and `connect` return one.

    A write or a `SELECT ... FOR UPDATE` begins a transaction, unless `autocommit` is set. `commit` ends it and stores its changes
    in the clone, `create_commit` records them in the history, and `sync` delivers them.
    """

    def __init__(
        self, repository: _native.Repository, settings: Settings, autocommit: bool
    ) -> None:
        self.autocommit = autocommit
        self._settings = settings
        own = repository.create_session()
        # The session keeps the entry of `_repositories`.
        self._handles: _Handles | None = _Handles(own, own.connect(repository), os.getpid())

    @property
    def in_transaction(self) -> bool:
        """Whether a transaction is open."""
        return self._get_handles().session.is_in_transaction()

    @property
    def schema_version(self) -> int:
        """The schema version that the statements of this connection require."""
        return self._get_handles().session.get_schema_version()

    def cursor(self) -> Cursor:
        """Returns a new cursor."""
        self._get_handles()
        return Cursor(self)

    def execute(self, sql: str, parameters: Sequence[object] | None = ()) -> Cursor:
        """Calls `execute` on a new cursor."""
        return Cursor(self).execute(sql, parameters)

    def executemany(self, sql: str, parameter_rows: Iterable[Sequence[object]]) -> Cursor:
        """Calls `executemany` on a new cursor."""
        return Cursor(self).executemany(sql, parameter_rows)

    def executescript(self, script: str, parameters: Sequence[object] = ()) -> Cursor:
        """Runs several statements as a transaction of their own, and returns the last result."""
        return self._run_script("executescript", script, parameters, None, None)

    def commit(self) -> None:
        """Ends the open transaction. Its changes are then durable in the clone, and uncommitted."""
        # Outside a transaction, this fails if the previous `COMMIT` has failed.
        self.execute("COMMIT")

    def rollback(self) -> None:
        """Discards the open transaction."""
        self.execute("ROLLBACK")

    def close(self) -> None:
        """Discards the open transaction, and makes later calls fail."""
        handles, self._handles = self._handles, None
        # The traceback of an error can still refer to the session.
        if handles is not None and handles.process_id == os.getpid():
            handles.session.discard_transaction()
            handles.repository.close_session()

    def create_commit(self, message: str) -> str | None:
        """Ends the open transaction, and commits all uncommitted changes of the clone with it.

        Returns the commit's ID, or `None` if there were no changes.
        """
        try:
            [(commit_id,)] = self.execute("SELECT anabranch_commit(?)", [message])
        except Error:
            self.rollback()
            raise
        self.commit()
        return cast(str | None, commit_id)

    def sync(self, on_conflict: ConflictAction = "stop", *, migrate: bool = False) -> SyncReport:
        """Pushes the clone's commits, and then pulls. With `migrate`, it calls `migrate` first."""
        handles = self._get_idle_handles("sync")
        if not migrate:
            return cast(SyncReport, json.loads(handles.repository.sync(on_conflict, False)))
        try:
            return cast(SyncReport, json.loads(handles.repository.sync(on_conflict, True)))
        finally:
            # The migration stays if the sync fails.
            handles.session.adopt_schema_version()

    def pull(self, on_conflict: ConflictAction = "stop", *, wait: float = 0.0) -> SyncReport:
        """Merges the remote's commits. If there are none, it waits up to `wait` seconds for one."""
        repository = self._get_idle_handles("pull").repository
        report = cast(SyncReport, json.loads(repository.pull(on_conflict)))
        is_unchanged = report["pulled_commit_count"] == 0 and "outcome_ids" not in report
        if wait > 0 and is_unchanged and self.wait_for_commit(wait):
            return self.pull(on_conflict)
        return report

    def migrate(self) -> MigrationReport:
        """Applies the migrations that the remote has published, and moves to the clone's version."""
        handles = self._get_idle_handles("migrate")
        report = cast(MigrationReport, json.loads(handles.repository.migrate()))
        handles.session.adopt_schema_version()
        return report

    def claim(
        self,
        sql: str,
        parameters: Sequence[object] = (),
        message: str = "Claim",
        *,
        expect_rows: int | None = None,
    ) -> Cursor:
        """Runs `sql` as a commit that takes effect only if all that it read is still current.

        Raises `ConflictError` if the claim is lost, or if the first statement that writes does not
        change `expect_rows` rows.
        """
        return self._run_script("claim", sql, parameters, message, expect_rows)

    def execute_on_remote(
        self,
        sql: str,
        parameters: Sequence[object] = (),
        message: str = "Run on the remote",
        *,
        expect_rows: int | None = None,
    ) -> Cursor:
        """Has the leader run `sql` on the newest rows and commit it, and pulls that commit.

        Raises `RowCountMismatchError` if the first statement that writes does not change
        `expect_rows` rows.
        """
        return self._run_script("execute_on_remote", sql, parameters, message, expect_rows)

    def wait_for_commit(self, timeout: float | None = None) -> bool:
        """Waits until the remote has a commit or a migration that the clone has not pulled.

        Returns `False` if it has none after `timeout` seconds. The clone does not change.
        """
        return wait_until(self._get_handles().repository.wait_for_commit, timeout)

    def watch(
        self, table: str | None = None, since: str | None = None, *, timeout: float | None = None
    ) -> Watcher:
        """Returns the commits that the clone lacks and all later ones, or those after `since`.

        `since` is a cursor, `"start"` or `"now"`. With `timeout`, an iteration ends once no commit
        has arrived for that many seconds.
        """
        return Watcher(self._get_handles().repository.watch(table, since), timeout)

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *details: object) -> None:
        """Commits the open transaction, or rolls it back after an exception, as `sqlite3` does."""
        if exception_type is None:
            self.commit()
        else:
            self.rollback()

    def _run_script(
        self,
        method_name: str,
        script: str,
        parameters: Sequence[object],
        message: str | None,
        expected_row_count: int | None,
    ) -> Cursor:
        session = self._get_idle_handles(method_name).session
        is_on_remote = method_name == "execute_on_remote"
        result = session.execute_script(
            script, list_parameters(parameters), message, expected_row_count, is_on_remote
        )
        return Cursor(self)._set_result(result)

    def _get_handles(self) -> _Handles:
        if self._handles is None:
            raise InterfaceError("the connection is closed")
        if self._handles.process_id != os.getpid():
            raise InterfaceError("the connection belongs to the process that this one forked from")
        return self._handles

    def _get_idle_handles(self, method_name: str) -> _Handles:
        if self.in_transaction:
            raise UsageError(
                f"{method_name} cannot run in a transaction; "
                "call create_commit, commit or rollback first"
            )
        handles = self._get_handles()
        renew_daemon(handles.repository, self._settings.token, self._settings.ca_file)
        return handles


def _create_settings(
    author: str | None, token: str | None, ca_file: Path | None, retry_timeout: float | None
) -> Settings:
    ca_path = None if ca_file is None else os.path.abspath(ca_file)
    timeout = None if retry_timeout is None else timedelta(seconds=retry_timeout)
    return Settings(author, token, ca_path, timeout)


def connect(
    directory: Path = ".",
    *,
    autocommit: bool = False,
    author: str | None = None,
    token: str | None = None,
    ca_file: Path | None = None,
    retry_timeout: float | None = None,
) -> Connection:
    """Opens the clone in or above `directory`.

    `author`, `token` and `ca_file` override `ANABRANCH_AUTHOR`, `ANABRANCH_TOKEN` and
    `ANABRANCH_CA_FILE`. A call retries an unavailable remote for `retry_timeout` seconds, or 10.
    """
    settings = _create_settings(author, token, ca_file, retry_timeout)
    path = os.path.realpath(directory)
    key = (os.getpid(), path, settings)
    if (repository := _repositories.get(key)) is not None:
        try:
            return Connection(repository, settings, autocommit)
        except Error:
            # The directory may hold another clone by now.
            _repositories.pop(key, None)
    repository = _repositories.setdefault(key, _native.Repository.open(path, settings))
    return Connection(repository, settings, autocommit)


def clone(
    url: str,
    directory: Path,
    lazy: bool = False,
    ephemeral: bool = False,
    *,
    store: Path | None = None,
    branch: str | None = None,
    name: str | None = None,
    autocommit: bool = False,
    author: str | None = None,
    token: str | None = None,
    ca_file: Path | None = None,
    retry_timeout: float | None = None,
) -> Connection:
    """Creates a clone of the database at `url` in `directory`, and connects to it.

    The arguments are the options of `anabranch clone`, and those of `connect`.
    """
    settings = _create_settings(author, token, ca_file, retry_timeout)
    path, request = os.path.realpath(directory), CloneSettings(lazy, ephemeral, store, branch, name)
    repository = _native.Repository.clone_from(url, path, request, settings)
    _repositories[os.getpid(), path, settings] = repository
    return Connection(repository, settings, autocommit)
