from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Any, TypeAlias, final

from ._connection import CloneSettings, Settings
from ._feed import ChangeKind

__all__ = [
    "ERROR_CODES",
    "VERSION",
    "Changes",
    "Connection",
    "QueryResult",
    "Repository",
    "Watcher",
]

VERSION: str
ERROR_CODES: list[str]

_Cells: TypeAlias = dict[str, Any]

@final
class QueryResult:
    @property
    def columns(self) -> list[tuple[str, str | None]]: ...
    @property
    def rows(self) -> list[tuple[Any, ...]]: ...
    @property
    def changed_row_count(self) -> int | None: ...
    @property
    def commit_id(self) -> str | None: ...

@final
class Connection:
    def execute(
        self, sql: str, parameter_rows: Sequence[Sequence[object]], autocommit: bool
    ) -> QueryResult: ...
    def execute_script(
        self,
        script: str,
        parameters: Sequence[object],
        message: str | None,
        expected_row_count: int | None,
        is_on_remote: bool,
    ) -> QueryResult: ...
    def is_in_transaction(self) -> bool: ...
    def get_schema_version(self) -> int: ...
    def adopt_schema_version(self) -> None: ...

@final
class Changes:
    def read_batch(
        self,
    ) -> tuple[
        list[tuple[str, _Cells, ChangeKind, _Cells | None, _Cells | None, int]], Changes | None
    ]: ...

@final
class Watcher:
    def receive_commits(self, timeout: timedelta) -> bool: ...
    def take_commit(
        self,
    ) -> tuple[str, str, str, str, datetime, int, int, bool, Changes] | None: ...
    def get_cursor(self) -> str: ...

@final
class Repository:
    @staticmethod
    def open(directory: str, settings: Settings) -> Repository: ...
    @staticmethod
    def clone_from(
        url: str, directory: str, request: CloneSettings, settings: Settings
    ) -> Repository: ...
    def get_directory(self) -> str: ...
    def has_shared_mirror(self) -> bool: ...
    def create_session(self) -> Repository: ...
    def close_session(self) -> None: ...
    def connect(self, shared_repository: Repository) -> Connection: ...
    def sync(self, on_conflict: str, should_migrate: bool) -> str: ...
    def pull(self, on_conflict: str) -> str: ...
    def migrate(self) -> str: ...
    def wait_for_commit(self, timeout: timedelta) -> bool: ...
    def watch(self, table: str | None, since: str | None) -> Watcher: ...
