# Three upsert increments gave 2

## Who found it

The independent check of merges, by a model.

## How it showed

One clone ran `INSERT ... ON CONFLICT DO UPDATE SET n = n + 1` twice, and another once. All three were acknowledged.

## Cause

The two inserts conflicted only as candidates of the cell. An update supersedes the cells of equal inserts, so the second increment removed the evidence.

## Fix

An insert that has read a cell without a merge rule is [computed](../../decisions/computed-inserts.md). The key rule, which no update affects, joins no two such inserts. That covers
`INSERT OR IGNORE` and an increment in one commit too.

## Attempts that failed

None.

## Cost

Such an insert lists one more column. Unpushed commits of earlier releases lack the mark, and merge as before.

## Tests

merge/upsert_increment_is_lost_after_second_increment.sh, `first_increments_conflict_whatever_follows_them` and the generator `acknowledged_upserts_and_appends_all_count`.
