# A paused `migrate --prepare` held the switch for 30 minutes

## Who found it

The independent check of limits, by a model.

## How it showed

`remote/paused_prepare_holds_switch`: after 160 s the remote still waited for the one store.

## Cause

A daemon yields its build to a command that holds the waiter's lock, and reported each cancelled attempt as progress. The command kept that lock while it built.

## Fix

The command releases the waiter's lock once it builds, and the daemon replaces it when its heartbeat stops. That alone passed the script, but a command that was paused while it still waited had the same effect.
A retry therefore no longer counts as progress, whether a command or an unavailable remote caused it. Nor does a heartbeat whose progress has not changed.

## Attempts that failed

None.

## Cost

None.

## Tests

The script. No test pauses a command in the moment in which it waits.
