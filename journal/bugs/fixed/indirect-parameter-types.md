# A parameter in `coalesce` or a subquery had another type than a direct one

## Who found it

The tester of the clients, a model.

## How it showed

`DELETE ... WHERE datetime(t) < coalesce($1, ...)` compared text, and deleted later rows of that day. A number that reached `coalesce`
through a common table stayed text, and won in `max`. The `numeric` 1.10 reached a TEXT column through `VALUES` as `1.1`.

## Cause

Three rules looked only at a parameter that was the operand itself.

## Fix

The first two follow the parameters that the operand can yield. The third case is refused with `42P18` if the number would be spelled
differently, because its other uses may need a number.

## Attempts that failed

The first version also took the type from a literal number, and so refused 0.5 in `coalesce(v.price, 0)`. The tester of the fixes, a model, found
that (`bulk_update_with_coalesce_refuses_fraction`). Beside literal numbers alone, such a parameter stays text.

## Cost

Such a `numeric` needs `::text`.

## Tests

`indirect_parameter_has_the_type_of_a_direct_one` and the test after it in crates/pgwire. The scripts in sql are
optional_time_parameter_compares_as_text, indirect_parameter_in_coalesce_stays_text and indirect_numeric_parameter_loses_spelling.
