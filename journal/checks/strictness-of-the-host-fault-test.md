# Where the host fault test became less strict

## Question

Are the changed client tests, the host fault test and `.ci/run` at `02aa60f6` as strict as at `7ea545e6`?

## Method

A model that wrote none of the changes compared them by reading. It ran nothing.

## Results

No test, assertion or step was dropped. These seven changes are less strict, and none is restored yet. The first six are in `scripts/host_faults`.

1. In `clone_agents.py`, lazy agents skip half of their observations until the final syncs, so a transient wrong read can escape.
2. By default, 4 agents share stores instead of 10.
3. In `schema.py`, `total_error` applies from version 5 instead of 3, because its migration moved.
4. In `history.py`, `not_cached` with "may have" or "in doubt" counts as an unknown outcome, which bypasses the check `no effect`.
5. In `run_faults.py`, the final clone gets 30 attempts on `unavailable` instead of one. `machines.py` turns off the administrator's daemon.
6. The corruptions of `test_check_record.py` are coarser: they remove all operations instead of one, and five writes instead of one.
7. `.ci/run` builds the installation from Git at optimization level 1 without LTO. The archive still covers the release profile.
