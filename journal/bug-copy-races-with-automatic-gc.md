# A copy of a clone can race with the automatic collection (open)

## Who found it

The clone report.

## How it showed

`clone/copy_races_with_automatic_gc`: a copy that starts right after a command lacks segments.

## Cause

The automatic collection outlives the command that started it, and removes segments while they are copied.

## Fix

None. The manual says to run `gc` before copying.

## Attempts that failed

Two designs were rejected without code. Waiting for the collector blocks commands. Deferring the removal needs a new marker in the code that deletes data, which was too late to test.

## Cost

None.

## Tests

The script stays as a known failure.
