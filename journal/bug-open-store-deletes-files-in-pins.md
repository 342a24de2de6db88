# A store deletes a user's files in `pins`

## Who found it

A model that tested the latest fixes.

## How it showed

After `init --store data` and `gc`, an existing `data/pins/notes.txt` was gone.

## Cause

`--store` accepts a directory that has other files, and unknown files in `pins` are removed.

## Fix

None yet.

## Attempts that failed

None. It was found shortly before the release.

## Cost

None.

## Tests

The script clone/store_deletes_files_in_pins_directory.sh, which is an expected failure.
