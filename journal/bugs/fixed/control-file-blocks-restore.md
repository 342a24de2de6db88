# A damaged control file made a backup unrestorable

## Who found it

The tester of the operator's tools, a model.

## How it showed

With `store/control` zeroed or absent, `restore` failed, although that file holds no data. Only `backup` rewrote it, and that needs the lost database.

## Cause

`restore` opened the store without the repair that `backup` uses.

## Fix

It rewrites the file if it cannot be read. An intact backup is still only read.

## Attempts that failed

None.

## Cost

None.

## Tests

`remote/damaged_control_file_blocks_restore`.
