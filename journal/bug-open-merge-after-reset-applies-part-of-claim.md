# A merge after a reset brings a claim without its local writes

## Who found it

The model tester of the cluster under load.

## How it showed

After `reset --hard HEAD~1`, `merge origin/main` brought the synced rows of an accepted claim in doubt. Its local rows appeared only with the next sync.

## Cause

`settle_pulled_claim` searches only the entries after the claim's parent. The tester read this from the code.

## Fix

None.

## Attempts that failed

None were made. It was found in the last test of the release.

## Cost

None.

## Tests

`clone/merge_after_reset_applies_part_of_claim` is an expected failure.
