# A merge after a reset brought a claim without its local writes

## Who found it

The model tester of the cluster under load.

## How it showed

After `reset --hard HEAD~1`, `merge origin/main` brought the synced rows of an accepted claim in doubt. Its local rows appeared only with the next sync.

## Cause

`settle_pulled_claim` searched only the indexes after the claim's parent entry. The reset had removed that entry, so the merge put the claim at a lower index.

## Fix

If the log lacks the parent entry, all held entries are searched.

## Attempts that failed

None.

## Cost

In that state, each merge reads the held log until the claim is settled.

## Tests

`merge_into_a_log_without_the_parent_of_an_accepted_claim_applies_its_local_writes` and `clone/merge_after_reset_applies_part_of_claim`.
