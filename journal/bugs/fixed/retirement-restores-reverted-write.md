# A forced retirement delivered a write without its revert

## Who found it

The independent check of random command histories, by a model.

## How it showed

A commit had writes of versions 1 and 2, and was reverted. After version 1 was retired, the sync listed both commits as undeliverable, but
pushed the write of version 2.

## Cause

The writes of version 1 are a stashed part, which was left out. The revert amends that part, so it was left out too. The commit itself was
deliverable.

## Fix

An unpushed commit is undeliverable if an undeliverable revert retracts its writes. The set is computed to a fixed point, since the commits
that amend it follow. An undeliverable resolution takes no commit along, because its conflict returns.

## Cost

A commit of a live version that was reverted together with an older one is listed as undeliverable.

## Tests

The script merge/retirement_restores_reverted_write.sh.
