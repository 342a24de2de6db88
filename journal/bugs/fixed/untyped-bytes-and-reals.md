# Untyped bytes and real numbers were read as other types

## Who found it

The tester of the clients, a model.

## How it showed

`cast_of_untyped_bytea_stores_hex_text` stored the six characters of `\x00ff`. `untyped_real_parameter_divides_as_integer` stored 42.0 for
`100.0 * 3 / 7`. The driver pg8000 sends both values as text without a type.

## Cause

A parameter that nothing gives a type is text, whatever it looks like. An integer parameter was parsed as in an import, which drops `.0`.

## Fix

Both values have two readings, so the statement fails with 42P18 and a hint names the cast.

## Attempts that failed

None were built. Typing the operand of `CAST(... AS BLOB)` would have missed `length`, `hex` and `instr`.

## Cost

A text such as `\x00` needs `::text` where nothing else gives it a type.

## Tests

The two scripts and `untyped_bytes_and_reals_are_not_read_as_another_type`.
