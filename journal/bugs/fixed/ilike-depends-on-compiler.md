# `ILIKE` depended on the Unicode version of the compiler

## Who found it

The independent code review, by a model, by reading.

## How it showed

It did not show. Two builds of one commit could have computed different rows for a migration or a `CHECK` with `ILIKE`.

## Cause

Case folding used the standard library's tables, which change with Rust releases.

## Fix

The mapping of Unicode 17.0, which Rust 1.95 has, is now a table of 186 ranges in the source.

## Attempts that failed

None.

## Cost

Letters that later Unicode versions add keep their case.

## Tests

`mapping_is_that_of_unicode_17` compares every character with the standard library while that has the same version.
