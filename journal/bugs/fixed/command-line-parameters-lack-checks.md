# `--param` lacked checks of ambiguous values

## Who found it

The independent check of the clients, by a model.

## How it showed

`done * $1 / total` with `--param 100.0` stored 12 instead of 12.5. `DELETE ... WHERE digest IS NOT nullif($1, '')` deleted every row, because the hexadecimal parameter stayed text.

## Cause

The command line had its own copy of some of the checks of `serve`. A parameter has one inferred type, and the comparison with `''` came first.

## Fix

`Description::find_ambiguity` has the checks for both interfaces, and the one for a division also covers `1e2`. The resolver records that a use calls for a BLOB. If only `''` made the parameter text, the command line decodes
it. Any other such text is refused, as it is through `serve`.

## Cost

A statement that has `/` is tokenized once more when it is described. Not timed.

## Tests

`sql/param_with_zero_fraction_divides_as_integer`, `nullable_blob_param_stays_text`, and `parameters.rs` of the client.
