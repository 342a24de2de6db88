# A CSV file with one named column kept its delimiters

## Who found it

The tester of the clients and connectors, a model.

## How it showed

A spreadsheet's `Email;;` with rows such as `ada@example.org;;` was imported as whole lines, without a notice. A header `id, name,` kept
the space at the start of each value.

## Cause

An inexact match of a name ignores punctuation, so the header named one column under every delimiter, and the comma won the tie.
The empty last field of a padded header has no space.

## Fix

A delimiter loses a tie if it leaves the header as one field that matches inexactly. Empty fields do not count against padding.

## Attempts that failed

Preferring more exact names and then more fields split `Contact (name;email;phone),E-mail` at its semicolons, as its tester found.

## Cost

None.

## Tests

`header_with_one_name_has_the_delimiter_of_its_unnamed_columns`, `padded_header_can_end_with_a_delimiter`, and the script
`sql/csv_single_column_keeps_delimiters`.
