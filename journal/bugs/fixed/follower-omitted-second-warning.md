# `serve --follow` omitted the warning of a second outage

## Who found it

The independent check of clients, by a model.

## How it showed

The server resumed, stopped again for the same cause, and served stale rows without a warning.

## Cause

The command dropped each warning that equaled the previous one.

## Fix

The warning of a failed pull is exempt. The follower already reports each outage once.

## Attempts that failed

None.

## Cost

None.

## Tests

clone/follow_omits_warning_of_second_outage.sh.
