# A bound of `24:00:00` preceded its day beside a parameter

## Who found it

A model tester suspected it, and a model reproduced it.

## How it showed

`datetime(t) <= coalesce($1, '2027-01-01 24:00:00')` omitted every row of that day. So did that text as the parameter, or as the upper bound of
`BETWEEN $1 AND ...`.

## Cause

A parameter makes `datetime()` compare in the canonical spelling, which has a `T` after the date. `24:00:00` is no valid TIMESTAMP, so that text kept its
space, which precedes `T`.

## Fix

In a comparison of times that has a parameter, such text gets the `T`. It then follows all times of its day and precedes the next midnight, as in SQLite.
Without a parameter, new SQL is refused if a TIMESTAMP meets such a literal as an alternative, as it was for a direct one.

## Attempts that failed

The first version also respelled a parameter that met other text, so `2027-01-01 standup` no longer equalled itself in `coalesce(title, created_at) = $1`.
A model tester found that (`sql/parameter_with_date_prefix_misses_equal_text`, `parameter_that_starts_with_a_date_equals_the_same_text_beside_a_time`).
The rule now applies only if one side cannot be text.

Accepting `24:00:00` as a TIMESTAMP was not tried, because that could change the rows of a published migration.

## Cost

One more function call for a text parameter in such a comparison. Speed was not measured.

## Tests

`end_of_day_follows_the_times_of_that_day_beside_a_parameter` in crates/pgwire/tests/pgwire/portals.rs, and the script
sql/end_of_day_beside_parameter_precedes_its_day.sh.
