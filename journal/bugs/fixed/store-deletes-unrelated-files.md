# A store deleted a user's file in its directory

## Who found it

The tester of the clients, a model.

## How it showed

`init --store data` removed `data/verified-users`.

## Cause

A store took every name without an extension that starts with `verified-` or `generation-` for one of its own files.

## Fix

The rest of the name must be 16 hexadecimal digits.

## Attempts that failed

None.

## Cost

None.

## Tests

`store_keeps_the_unrelated_files_of_its_directory` in crates/client/tests/client/copies.rs, and the script clone/store_deletes_unrelated_files.sh.
