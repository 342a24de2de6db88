# A late commit evaluated a step once for each of its rows

## Who found it

The tester of the core, a model.

## How it showed

The tester measured 15.5 s for 600 late inserts through a `GROUP BY` of 50,000 rows, and 8 s for 20 late updates through a common
table. A group or a join stalled the pushes of all databases on the leader meanwhile
(`late_commit_through_group_stalls_all_pushes`, `late_update_through_join_stalls_all_pushes`,
`late_update_through_common_table_runs_step_many_times`).

## Cause

- The search for the sources of untraced copies gave each changed row its own trial, on all origins that the row can affect.
  It did so even for an update that could not change which row becomes which.
- The check for lost rows traced the source of a join once for each of its changed copies, and each trace evaluates all copies.
- A push counted as cheap if it had few writes and no step was recomputed, however many rows those writes affect.

## Fix

- The analysis records the columns that can select, join, group or rank rows, and `DataFlow::list_selecting_columns` follows them
  and the keys back through the steps. An update of other columns needs no trial, unless it replaces the row.
- A trial evaluates only the origins of the rows in question, and a source that affects none of them has no trial.
- If trials would evaluate one origin many times, the test by the bits of a source's index comes first. Only the rows with several
  sources remain for single trials.
- The check for lost rows traces each candidate once.
- In the round that all databases share, the merge of late commits counts the rows that migrations produce and the progress of their
  queries. At 32,768 rows it stops, and the push is prepared on its own thread, as one with a slow `CHECK` is. The count does not
  depend on time.

## Attempts that failed

Reducing the trials alone left the join at more than 30 evaluations of its table, because of the second cause.

## Cost

No row or format changes. A push that leaves the round repeats the work up to that limit, and other late pushes to its branch wait for it.
Two limits remain. If single trials of a recomputed step would read more than 2^20 rows, a row with
several changed sources counts as redirected, which can be a false conflict. If a migration drops the source table, an inner
self-join or a recursion still runs in full for each written row.

## Tests

`crates/history/tests/history/late_work.rs` bounds the counted work, and measures no time. The three scripts are in
`crates/cli/tests/regressions/migration`.
