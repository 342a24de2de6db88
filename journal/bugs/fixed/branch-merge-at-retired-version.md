# A merge of two branches at a retired version had no resolution

## Who found it

The independent check with random histories, by a model.

## How it showed

Two local branches updated one cell at a version that was then retired by force. Their merge refused both sides.

## Cause

A resolution must not amend a version that the default branch has retired, because it could not be delivered. Only the incoming commits of a pull were exempt.

## Fix

In a merge into the default branch, the version of the conflict itself is exempt too. The remote cannot have both of its writes, so a commit of the merge is undeliverable in any case. The next sync reports it with the resolution.

## Attempts that failed

The exemption first applied to every branch. Another branch must not gain a commit that the default one can never merge, so its resolution was then refused with a hint that led nowhere, in seed 303 of the model test.

## Cost

None.

## Tests

`merge/branch_merge_at_retired_version_has_no_resolution`.
