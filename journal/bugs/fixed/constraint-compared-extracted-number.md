# A constraint compared the result of `->>` as a number

## Who found it

The independent test of an earlier fix, by a model.

## How it showed

`CHECK (nullif(metadata ->> 'parent', '0') IS NOT NULL)` accepted the JSON number 0.

## Cause

A constraint has dialect 2, and did not get the refusals that a new view gets instead.

## Fix

A new constraint gets them, with the hint to cast to text. A stored one keeps its meaning.

## Attempts that failed

None.

## Cost

None.

## Tests

sql/extracted_json_in_constraint_misses_equal_text.sh.
