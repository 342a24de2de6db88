"""The cursor of DB-API 2.0."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import islice
from typing import TYPE_CHECKING, Any, final

from . import _native
from ._errors import InterfaceError, UsageError

if TYPE_CHECKING:
    from ._connection import Connection

Row = tuple[Any, ...]
Column = tuple[str, str | None, None, None, None, None, None]


def list_parameters(parameters: Sequence[object] | None) -> Sequence[object]:
    """Returns `parameters` as a list or a tuple."""
    if isinstance(parameters, (tuple, list)):
        return parameters
    if isinstance(parameters, (Mapping, str, bytes)):
        type_name = type(parameters).__name__
        raise UsageError(f"parameters must be a tuple or a list of values, not a {type_name}")
    return () if parameters is None else tuple(parameters)


@final
class Cursor:
    """Runs statements, and holds the whole result of the last one."""

    def __init__(self, connection: "Connection") -> None:
        self.connection = connection
        self.arraysize = 1
        self._is_closed = False
        self._result: _native.QueryResult | None = None
        self._rows: Iterator[Row] = iter(())

    @property
    def description(self) -> list[Column] | None:
        """The name and the SQL type of each column, or `None` if the statement has no result."""
        columns = self._result.columns if self._result else []
        return [(name, code, None, None, None, None, None) for name, code in columns] or None

    @property
    def rowcount(self) -> int:
        """The number of rows that the statement changed or, for a query, returned. Otherwise -1."""
        if self._result is None:
            return -1
        if self._result.changed_row_count is not None:
            return self._result.changed_row_count
        return len(self._result.rows) if self._result.columns else -1

    @property
    def lastrowid(self) -> None:
        """Always `None`. Use `RETURNING`."""

    @property
    def commit_id(self) -> str | None:
        """The commit that `claim` or `execute_on_remote` has made, if it changed anything."""
        return self._result.commit_id if self._result else None

    def execute(self, sql: str, parameters: Sequence[object] | None = ()) -> "Cursor":
        """Runs one statement, in which `?` or `$1` stands for a parameter."""
        return self._run_statement(sql, [list_parameters(parameters)])

    def executemany(self, sql: str, parameter_rows: Iterable[Sequence[object]]) -> "Cursor":
        """Runs one statement for each of `parameter_rows`, in one transaction."""
        return self._run_statement(sql, [list_parameters(row) for row in parameter_rows])

    def fetchone(self) -> Row | None:
        """Returns the next row, or `None` after the last one."""
        return next(self._get_rows(), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        """Returns up to `size` rows, or by default `arraysize`."""
        return list(islice(self._get_rows(), self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        """Returns the remaining rows."""
        return list(self._get_rows())

    def close(self) -> None:
        """Frees the result, and makes later calls fail."""
        self._is_closed = True
        self._set_result(None)

    def setinputsizes(self, sizes: object) -> None:
        """Does nothing."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """Does nothing."""

    def __iter__(self) -> Iterator[Row]:
        return self._get_rows()

    def __next__(self) -> Row:
        return next(self._get_rows())

    def __enter__(self) -> "Cursor":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _run_statement(self, sql: str, parameter_rows: list[Sequence[object]]) -> "Cursor":
        self._set_result(None)
        return self._set_result(
            self._get_session().execute(sql, parameter_rows, self.connection.autocommit)
        )

    def _set_result(self, result: _native.QueryResult | None) -> "Cursor":
        self._result, self._rows = result, iter(result.rows if result else ())
        return self

    def _get_session(self) -> _native.Connection:
        if self._is_closed:
            raise InterfaceError("the cursor is closed")
        return self.connection._get_handles().session

    def _get_rows(self) -> Iterator[Row]:
        self._get_session()
        if self._result is None or not (self._result.rows or self._result.columns):
            raise UsageError("the last statement of the cursor has no result to fetch")
        return self._rows
