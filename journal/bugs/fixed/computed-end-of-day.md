# A computed bound of `24:00:00` precedes its day

## Who found it

A model that tested the latest fixes.

## How it showed

`created_at > $1 || ' 24:00:00'` matched the rows of that day.

## Cause

[The earlier fix](end-of-day-beside-parameter.md) covers only literals and parameters. Other text keeps its space, which precedes the `T` of a TIMESTAMP.

## Fix

Text that is computed from a parameter gets the `T`, as the parameter itself does. Without a parameter, new SQL is refused if `||`, `concat`, `printf` or
`strftime` builds the bound from a literal with `24:00`. Published migrations, views and CHECK constraints have no parameters and keep their results.

## Attempts that failed

A model tester found two regressions of the first version. `nullif($1 || ' closed', ts)` returned its text with a `T`, and a valid time that
ended in the literal `'24:00'` was refused. Requiring two digits after the date and seconds after a leading `24:00` was not enough: another tester showed
`' 12:00 lunch'` respelled and `day || ' ' || '24:00'` misordered. Now only text with the shape of a time is respelled, and `24:00` is an hour unless a colon precedes it.
A third tester showed that this shape omitted `24:00:00 UTC`, so it may end in `UTC` or `GMT`. A valid `printf('%s 23:%s', day, '24:00')` is still refused.
The same tester showed that a bound inside `coalesce` is still missed.

Each of these attempts guessed from the expression where such text can arise. The final fix does not guess: in a statement and the views that it reads, all text that is ordered
against a TIMESTAMP is respelled at run time. A new migration fails on such text instead, because its steps must equal those of an applied one.

## Cost

One more function call for such a bound. In a CHECK constraint, and when a late commit brought it to a published migration, such text still preceded its day.
[A dialect for stored texts](../../decisions/dialect-of-stored-sql.md) fixed that, and replaced the failure of a new migration.

## Tests

`computed_end_of_day_follows_the_times_of_that_day` in crates/pgwire/tests/pgwire/portals.rs, and the script sql/computed_end_of_day_precedes_its_day.sh.
`end_of_day_follows_its_day_wherever_it_comes_from` and `sql/end_of_day_in_coalesce_precedes_its_day` cover the final fix.
