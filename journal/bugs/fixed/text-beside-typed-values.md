# Text was compared with a BLOB, or in a set operation, without conversion

## Who found it

The leads report and the clients report, by models.

## How it showed

`sql/bytea_literal_is_not_decoded`, `sql/bytea_literal_is_not_decoded_with_escape` and
`sql/except_compares_typed_value_as_text`.

## Cause

SQLite finds any text unequal to any blob, and its set operations compare spellings. The front end neither converted nor
refused these.

## Fix

They are refused in new statements and new migrations. Converting them would have given one text two meanings, because
published migrations, views and constraints must keep their results. `Catalog::is_new_text` tells those apart.

Beside a BLOB, a string literal is refused if it has a backslash, as both of PostgreSQL's formats for bytes do.

## Attempts that failed

Refusing every string literal beside a BLOB failed the comparison with SQLite, which expects `b IS NOT '2.5'` to run.
Doing so only in `serve` failed the same comparison over the wire. The manual now lists such a literal as a difference
from PostgreSQL.

The first fix exempted every view, also one that a new migration creates (`new_view_compares_typed_value_as_text`, by an
independent tester, a model). Such a view is now checked as new text. `coalesce(n > 7, 'true')` as a condition, a lead
of another tester, is refused in the same way.

## Cost

Such statements need a cast. The escape format in a value that is no literal is still not decoded, which the manual
lists as a difference. No format changes.

## Tests

`text_that_would_be_compared_as_another_type_is_refused` in the sql crate.
