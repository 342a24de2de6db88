# Parameters lost their declared type

## Who found it

The independent check of the clients, by a model.

## How it showed

`jsonb_build_object('labels', $1)` stored a `jsonb` parameter as a JSON string, and a `numeric` one as `"19.99"`. A `date` parameter was spelled as a time with a zone, so filters missed.

## Cause

The engine types a parameter from its value. A JSON value counted as untyped text, and a date is a TIMESTAMP value. For a `numeric`, `serve` asks whether the statement uses it as text, and took the builders'
default type for such a use.

## Fix

A JSON value has the type JSON, which also covers Python's `dict` and `list`. `serve` writes the declared types `json`, `jsonb`, `date` and `timestamp` into the statement as casts, as it did for arrays and intervals,
so they also reach a leader that runs the statement. The resolver records which parameters are elements of a JSON value or an array. A `numeric` among them is a number, and is refused if another use needs a spelling that the number loses.

Python's `datetime.date` is still a TIMESTAMP, so it needs `::date` in a JSON builder.

## Cost

One cast for each use of such a parameter. Not timed.

## Tests

`sql/json_parameter_is_nested_as_string`, `numeric_parameter_becomes_json_string`, `date_parameter_is_spelled_as_timestamp`, `json_parameter_is_a_document` of the client, and `generated_expressions.rs` of the wire protocol.
