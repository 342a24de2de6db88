# Any later commit made a claim in doubt stale

## Who found it

The independent check of merges, by a model.

## How it showed

A claim that had searched a range was discarded because of "bulk or late commits", after its clone had committed to another table.

## Cause

The incoming entry has no effect yet, and was taken for an entry from before an upgrade, whose changes are unknown.

## Fix

Its row writes are compared with the ranges that the claim read.

## Cost

None.

## Tests

The script merge/later_commit_makes_claim_in_doubt_stale.sh.
