"""Keeps the fetch daemon of a shared store running, through the `anabranch` command."""

import contextlib
import os
import shutil
import subprocess
import threading
import time

from . import _native

# Far below the daemon's default idle timeout.
RENEWAL_SECONDS = 120.0

_next_renewal_times: dict[str, float] = {}


def renew_daemon(repository: _native.Repository, token: str | None, ca_file: str | None) -> None:
    """Runs `anabranch daemon start` in the background, unless that has recently run for the clone.

    No call needs the daemon, so a missing or failing command is ignored.
    """
    directory, now = repository.get_directory(), time.monotonic()
    if now < _next_renewal_times.get(directory, now) or os.environ.get("ANABRANCH_DAEMON") == "off":
        return
    for known, next_time in list(_next_renewal_times.items()):
        if next_time <= now:
            _next_renewal_times.pop(known, None)
    _next_renewal_times[directory] = now + RENEWAL_SECONDS
    if not repository.has_shared_mirror() or (program := shutil.which("anabranch")) is None:
        return
    overrides = {"ANABRANCH_TOKEN": token, "ANABRANCH_CA_FILE": ca_file}
    environment = {**os.environ, **{name: value for name, value in overrides.items() if value}}
    with contextlib.suppress(OSError, RuntimeError):
        process = subprocess.Popen(
            [program, "-C", directory, "daemon", "start"],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        threading.Thread(target=process.wait, daemon=True).start()
