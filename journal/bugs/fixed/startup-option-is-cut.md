# A startup option was cut at an escaped space

## Who found it

The tester of the clients, a model.

## How it showed

With `options=-c commit_message=Nightly\ triage`, the commits had the message `Nightly\`.

## Cause

The text was split at every space.

## Fix

A backslash escapes the next character, as in PostgreSQL.

## Attempts that failed

None.

## Cost

A literal backslash in `options` must now be doubled.

## Tests

`sql/startup_option_is_cut_at_escaped_space`.
