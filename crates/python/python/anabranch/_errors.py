"""The exceptions of DB-API 2.0, and one subclass for each error code."""

import warnings
from typing import ClassVar

_classes_by_code: dict[str, type["Error"]] = {}


class Warning(UserWarning):
    """Something unusual that did not make the call fail."""


class Error(Exception):
    """The base of all errors of this package."""

    code: ClassVar[str | None] = None
    """The `error.code` that the command line prints for this class."""

    hint: str | None = None
    """The next step, in terms of the command line."""

    is_in_doubt: bool = False
    """Whether the write may have taken effect. Call `sync` to learn the outcome."""

    def __init_subclass__(cls) -> None:
        if cls.code is not None:
            _classes_by_code.setdefault(cls.code, cls)


class InterfaceError(Error):
    """The connection or the cursor is closed."""


class DatabaseError(Error):
    """The base of the errors that have a code."""


class DataError(DatabaseError):
    """A value is not valid."""


class OperationalError(DatabaseError):
    """The state of the clone, the remote or the machine does not allow the operation."""


class IntegrityError(DatabaseError):
    """A row is not valid."""


class ProgrammingError(DatabaseError):
    """A call or a statement is not valid."""


class NotSupportedError(DatabaseError):
    """This release lacks a feature."""


class InternalError(DatabaseError):
    """An internal invariant does not hold."""

    code = "internal"


class UsageError(ProgrammingError):
    """The call is malformed, or not valid in the clone's state."""

    code = "usage"


class ConflictError(OperationalError):
    """A merge stopped, a claim was lost, or a transaction must be repeated."""

    code = "conflict"


class SchemaVersionError(OperationalError):
    """The connection, the clone and the remote are not at one schema version."""

    code = "schema_version"


class UnavailableError(OperationalError):
    """The remote or a lock did not answer in time."""

    code = "unavailable"


class SqlError(ProgrammingError):
    """A statement cannot be parsed, prepared or evaluated."""

    code = "sql"


class ConstraintError(IntegrityError):
    """A row violates a type or a constraint."""

    code = "constraint"


class NondeterministicError(ProgrammingError):
    """A migration could give different results on different clones."""

    code = "nondeterministic"


class CorruptError(DatabaseError):
    """Stored or received data is damaged."""

    code = "corrupt"


class MissingError(DatabaseError):
    """Stored data that should exist is absent."""

    code = "missing"


class DiskFullError(OperationalError):
    """The file system has no space left."""

    code = "disk_full"


class UnauthorizedError(OperationalError):
    """The token is missing, wrong, expired, revoked or too weak."""

    code = "unauthorized"


class NotFoundError(OperationalError):
    """A named clone, database, branch, revision or table does not exist."""

    code = "not_found"


class InvalidInputError(DataError):
    """A parameter, a file or a message is malformed."""

    code = "invalid_input"


class LimitError(OperationalError):
    """A documented limit is exceeded."""

    code = "limit"


class CancelledError(OperationalError):
    """The operation was cancelled."""

    code = "cancelled"


class HistoryMismatchError(OperationalError):
    """The remote lacks the history of the clone or of the cursor."""

    code = "history_mismatch"


class UnsupportedFormatError(NotSupportedError):
    """This release does not read the format or the protocol."""

    code = "unsupported_format"


class IoError(OperationalError):
    """The operating system reported an error."""

    code = "io"


class InDoubtError(OperationalError):
    """The write may have taken effect, so repeating it may apply it twice."""

    code = "in_doubt"


class NotCachedError(UnavailableError):
    """A lazy clone needs data and cannot reach the remote."""

    code = "not_cached"


class RootExpiredError(OperationalError):
    """The remote no longer has the state that a lazy clone reads; a sync replaces it."""

    code = "root_expired"


class RowCountMismatchError(OperationalError):
    """A script on the remote did not change `expect_rows` rows, and had no effect."""

    code = "row_count_mismatch"


def create_error(code: str, message: str, hint: str | None, is_in_doubt: bool) -> Error:
    """Returns the exception for an error of the native module."""
    error = _classes_by_code[code](message)
    error.hint, error.is_in_doubt = hint, is_in_doubt
    return error


def report_warning(message: str) -> None:
    """Issues a warning of the native module."""
    warnings.warn(message, Warning, stacklevel=3)
