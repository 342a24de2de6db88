"""Prints one line for each call of a library, so that the lines of two servers can be compared."""

from collections.abc import Callable


def report_calls(calls: dict[str, Callable[[], object]]) -> None:
    for name, call in calls.items():
        try:
            print(f"{name}: {call()!r}".replace("\n", " "))
        except Exception as error:  # noqa: BLE001
            print(f"{name}: ERROR {type(error).__name__} {error}".replace("\n", " "))
