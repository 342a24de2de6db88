# A year before the common era was read as one of it

## Who found it

The tester of the clients and connectors, a model, as a lead without a script.

## How it showed

`0044-03-15 12:00:00+00 BC`, as PostgreSQL prints it, was stored as the year 44.

## Cause

Capital letters after an offset were skipped as the name of a zone.

## Fix

`BC` there is a type error.

## Attempts that failed

None.

## Cost

None.

## Tests

`year_before_the_common_era_is_not_read_as_one_of_it` in the sql crate.
