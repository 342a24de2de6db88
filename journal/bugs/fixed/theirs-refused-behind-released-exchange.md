# `theirs` was refused behind a key exchange of release 0.2.0

## Who found it

The independent check of the operator's tools, by a model.

## How it showed

`sync --on-conflict theirs` failed every time, because a referenced value had supposedly passed to the row that had always had it.

## Cause

That release did not record which row an exchange had moved. The discarded writes made the guard check the reference again, and it could not
follow the parent.

## Fix

A reference has no conflict if the incoming commits change neither its child nor its parent, since the log has accepted it.

## Cost

Two lookups for each reference that would otherwise conflict.

## Tests

The script release/theirs_is_refused_behind_released_key_exchange.sh.
