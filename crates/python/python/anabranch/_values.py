"""The type objects and constructors of DB-API 2.0, and the parameters that are not primitive."""

import datetime
import json
import operator
import uuid
from typing import SupportsIndex

from ._errors import InvalidInputError

EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.timezone.utc)
_MICROSECOND = datetime.timedelta(microseconds=1)


class TypeGroup:
    """Equals the type code of each of its SQL types."""

    def __init__(self, *type_names: str) -> None:
        self._type_names = type_names

    def __eq__(self, other: object) -> bool:
        return other is self or other in self._type_names

    def __hash__(self) -> int:
        return hash(self._type_names)


STRING = TypeGroup("TEXT", "JSON", "UUID")
BINARY = TypeGroup("BLOB")
NUMBER = TypeGroup("INTEGER", "REAL", "BOOLEAN")
DATETIME = TypeGroup("TIMESTAMP")
ROWID = TypeGroup()

Binary = bytes
Date = datetime.date
Time = datetime.time
Timestamp = datetime.datetime


def TimestampFromTicks(ticks: float) -> datetime.datetime:
    """Returns the time `ticks` seconds after the Unix epoch, in UTC."""
    return datetime.datetime.fromtimestamp(ticks, datetime.timezone.utc)


def DateFromTicks(ticks: float) -> datetime.date:
    """Returns the date of `TimestampFromTicks`."""
    return TimestampFromTicks(ticks).date()


def TimeFromTicks(ticks: float) -> datetime.time:
    """Returns the time of day of `TimestampFromTicks`."""
    return TimestampFromTicks(ticks).time()


def adapt_parameter(value: object) -> tuple[str, object]:
    """Returns the name of the SQL type of `value`, and a primitive value that represents it."""
    if isinstance(value, datetime.datetime):
        is_naive = value.utcoffset() is None
        time = value.replace(tzinfo=datetime.timezone.utc) if is_naive else value
        return "timestamp", (time - EPOCH) // _MICROSECOND
    if isinstance(value, datetime.date):
        return "date", (value - EPOCH.date()) // _MICROSECOND
    if isinstance(value, datetime.time):
        return "text", value.isoformat()
    if isinstance(value, uuid.UUID):
        return "uuid", value.bytes
    if isinstance(value, (bytearray, memoryview)):
        return "blob", bytes(value)
    if isinstance(value, SupportsIndex):
        return "integer", operator.index(value)
    if not isinstance(value, (dict, list)):
        raise InvalidInputError(f"a parameter cannot have the type {type(value).__name__}")
    try:
        return "json", json.dumps(value, ensure_ascii=False, allow_nan=False, separators=(",", ":"))
    except (TypeError, ValueError) as error:
        raise InvalidInputError(f"a parameter is not a JSON document: {error}") from error
