"""The change feed."""

import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from functools import cached_property
from typing import Any, Literal, NamedTuple

from . import _native

ChangeKind = Literal["insert", "update", "delete"]

_MAX_REQUEST_SECONDS = 1.0


def wait_until(receive: Callable[[timedelta], bool], timeout: float | None) -> bool:
    """Repeats `receive` until it succeeds. Each call is short, so none outlives an interruption."""
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    while True:
        remaining = max(deadline - time.monotonic(), 0.0)
        if receive(timedelta(seconds=min(remaining, _MAX_REQUEST_SECONDS))):
            return True
        if remaining <= _MAX_REQUEST_SECONDS:
            return False


class Change(NamedTuple):
    """One row that a commit changed on the remote. An update has only its changed cells."""

    table: str
    key: dict[str, Any]
    kind: ChangeKind
    before: dict[str, Any] | None
    after: dict[str, Any] | None
    schema_version: int


@dataclass(frozen=True)
class Commit:
    """A commit that the remote has acknowledged, with the fields of a line of `anabranch watch`."""

    cursor: str
    id: str
    message: str
    author: str
    time: datetime
    schema_version: int
    remote_schema_version: int
    part: bool
    _changes: _native.Changes = field(repr=False, compare=False)

    @cached_property
    def changes(self) -> list[Change]:
        """All changes. The first access downloads those of a large commit."""
        return list(self.iterate_changes())

    def iterate_changes(self) -> Iterator[Change]:
        """Yields the changes in bounded memory."""
        remaining: _native.Changes | None = self._changes
        while remaining is not None:
            batch, remaining = remaining.read_batch()
            yield from map(Change._make, batch)


class Watcher:
    """Yields each commit once, in the remote's order. After an error it continues without a gap."""

    def __init__(self, watcher: _native.Watcher, timeout: float | None) -> None:
        self._watcher, self._timeout = watcher, timeout

    @property
    def cursor(self) -> str:
        """The `since` with which another watcher would continue from here."""
        return self._watcher.get_cursor()

    def wait_for_commit(self, timeout: float | None = None) -> Commit | None:
        """Returns the next commit, or `None` if there is none within `timeout` seconds."""
        while (fields := self._watcher.take_commit()) is None:
            if not wait_until(self._watcher.receive_commits, timeout):
                return None
        return Commit(*fields)

    def __iter__(self) -> "Watcher":
        return self

    def __next__(self) -> Commit:
        commit = self.wait_for_commit(self._timeout)
        if commit is None:
            raise StopIteration
        return commit
