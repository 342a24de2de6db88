# A row that a choice restored moved past a newer delete

## Who found it

[The oracle](../../decisions/merge-oracle.md), in late moves 501698, among about 20,000 histories that had not run before.

## How it showed

One clone deleted a link at version 3, whose migration had changed its key. A late commit deleted the same link at version 1 by a cascade, and another late commit changed the value from which that key comes.
A choice discarded the cascade. The link returned under its new key, and the delete at version 3 was neither applied nor listed. Without an unrelated migration to version 2, this was a `moved` conflict.

## Cause

A move is no conflict if the log has already accepted it, unless an incoming commit changes the status of a write to the row's source. That test came from late moves 15095, and read only the version
before each of the write's origins. A migration that keeps a table's keys leaves no origin, so the retraction one version earlier was not seen.

## Fix

The test also reads the source at each earlier version, back to the previous migration that gave its table other keys.

## Cost

One more lookup for each such version, only for a write whose row has moved.

## Tests

`retraction_of_a_delete_two_versions_earlier_exposes_a_move`.
