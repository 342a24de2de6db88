# After two retirements, a late insert conflicted with every new child

## Who found it

The model tester of the core.

## How it showed

A migration split or rekeyed the issues, and a late commit inserted one. The remote then retired the versions before and after that
migration. Each concurrent comment on any issue was a `moved` conflict, which `theirs` discarded and `ours` could not win.

## Cause

Without lineage, a late row counts as a parent's source if its cells equal those that the parent's key comes from. They were read
from the migration's result. If that was retired too, every late row counted.

## Fix

`find_retired_cause` compares a copied key with the key itself. For a content key it takes the cells of the oldest held version if they still derive
that key. Otherwise it derives a key from the late row.

## Attempts that failed

None.

## Cost

A false conflict remains if a retired version edited the parent's key inputs, and a late commit updated only some of those in another row.

## Tests

`reference_conflicts_only_with_a_reuse_of_its_key_after_two_retirements` in `crates/client/tests/client/late_redirects.rs`, and the script
`migration/retiring_two_versions_discards_unrelated_children`.
