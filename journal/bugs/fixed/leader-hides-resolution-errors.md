# The leader discarded every error of its resolution

## Who found it

The code review, by a model.

## Cause

Damaged storage during the leader's resolution was treated like a conflict that is not plain, and neither was logged. Nothing could
say why a clone had to resolve by itself.

## Fix

An error is logged as a warning with its code, and a declined resolution at the level `debug` with the kind of its first conflict.
An exceeded budget is passed on. The push still gets its conflicts, because they are a right answer with which the clone can
finish. Failing the push instead would take that away.

## Tests

`remote/leader_logs_declined_resolution` counts the lines of declined resolutions. None asserts the warning.
