# A date beside text had a time in a new view

## Who found it

[The test of the fixes of cursors, copies and claims](../../checks/testing-the-fixes-of-cursors-copies-and-claims.md), by a model.

## How it showed

`coalesce(at::date, note)` gave `2026-03-01` in a query and a timestamp in a view, so the query `EXCEPT` the view had rows. A `CHECK` differed in the same way.

## Cause

[The fix for statements](date-beside-text-got-time.md) left out views, constraints and defaults, because new ones had the same marker as those that a release has stored, whose results must not change.

## Fix

A migration of dialect 3 stores them with the marker `/* dialect 3 */`, under which a date beside text has no time. A new file gets that dialect if one of its definitions would otherwise differ.
Texts with the marker of dialect 2 or with none keep their results.

## Attempts that failed

A refusal with the hint to cast, as for `->>`, was rejected on paper, because it would take away a view that the manual allows.

## Cost

A file with such a definition needs nodes and clones that know dialect 3, which no release does yet. One that names dialect 2 itself is refused, as with a data statement.
A new definition of dialect 2 is resolved once or twice more when its migration is compiled. Not timed.

## Tests

`sql/date_beside_text_in_view_has_time` and `date_beside_text_has_a_time_only_in_definitions_that_were_applied_in_dialect_2`.
