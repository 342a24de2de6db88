# A piped import needed write access beside the clone's files

## Who found it

A model tester of the fixes.

## How it showed

If only `.anabranch` was writable, `import TABLE -` failed with "cannot read -: Permission denied".

## Cause

ad8be8c copied a pipe to a temporary file in the clone's top directory.

## Fix

The file is inside `.anabranch` (528301b).

## Attempts that failed

None.

## Cost

None.

## Tests

`sql/piped_import_needs_writable_clone_directory`.
