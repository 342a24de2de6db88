# `push --recover` fails after the repair of a private extension

## Who found it

[The test of the speed of syncs](../../checks/testing-the-speed-of-syncs.md), by a model. Builds before those changes have it too.

## How it shows

A remote is restored from an older backup, and a clone's shared store is deleted. The clone holds the lost commits in its own store, and `verify --repair` succeeds.
`push --recover` then fails with `missing`, and its hint asks for another repair. If the daemon has advanced the mirror first, the repair itself fails and hints at that `push --recover`.

## Cause

By reading, the repair releases all pulled entries if any chunk of the log is lost, also those that the clone holds itself. No fix was tried.

## Tests

`clone/recovery_fails_after_repair_of_extension` is expected to fail.
