# A paused writer stops its store's garbage collection

## Who found it

The model that designed the [collector](../../decisions/garbage-collection.md).

## How it showed

While one clone of a shared store is stopped in the middle of a write, `gc` in another waits for two minutes and fails. The store grows until that process continues or ends. No data is lost.

## Cause

The writer may have read a reference that has since been replaced, and may still publish a state that needs its chunks. Nothing records what it has read, so the collector waits for its guard.

## Attempts that failed

Both were rejected without code.

| Option | Defect |
|---|---|
| Revoke a guard after a timeout, and let the writer test it before it publishes | The writer can be paused between that test and its write. Its state file is outside the store, so the collector cannot refuse the write |
| Record every reference that a writer reads | It would be safe, but adds a write to each pull, and needs another argument for the three grace periods |

## Tests

`storage/paused_writer_stops_garbage_collection` is an expected failure.
