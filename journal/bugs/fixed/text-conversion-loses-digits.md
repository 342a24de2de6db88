# A lossless conversion of text lost digits

## Who found it

The migration report and the report on leads, by models.

## How it showed

- `migration/text_to_real_conversion_rounds`: `TYPE NUMERIC` turned `'1234567890123456789'` into another number, `'1e400'` into
  infinity and `'1e-400'` into 0. An `INSERT` of that text into a REAL column did the same.
- `migration/text_to_integer_conversion_drops_zeros`: the postal codes `'01234'` and `'1234'` became equal.

## Cause

The parser of REAL accepted whatever parses. Only imports checked the digits of a large integer. The parser of INTEGER is meant for
writes, where leading zeros are a spelling.

## Fix

The imports' check moved into the column type, where every write meets it, and also refuses overflow and underflow. A file that
is not published runs with a stricter plan, in which a conversion without `USING` also refuses a leading zero, a plus sign and
digits that a float cannot hold. Both plans have the same steps and give the same run where both succeed. If the strict one fails
and the remote has the file, the clone runs the other.

A migration file records no compiler version, so a late commit that brings `'01234'` through a published conversion still gets
1234. Refusing it would make the migrations irreproducible that earlier releases published with such rows.

## Attempts that failed

The first version put a second copy of the imports' check into the parser, and a test of imports failed on its message. Requiring that
the number prints as the same text was rejected on paper: it refuses `'1.50'`.

## Cost

A published migration that rounded an integer becomes irreproducible. No time was measured.

## Tests

`text_that_would_become_another_number_has_no_conversion` and `only_a_new_conversion_without_using_must_keep_every_digit` in
`migrate/tests/migrate/references.rs`, and `leading_zeros_stop_a_conversion_only_until_it_is_published` in
`client/tests/client/migrations/local_tables.rs`.

## Later

Such a late commit is now [a conflict](late-commit-loses-value.md).
