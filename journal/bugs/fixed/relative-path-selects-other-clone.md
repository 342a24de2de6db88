# A relative path selected the wrong clone

## Who found it

The tester of the clients, a model.

## How it showed

`clone/relative_directory_selects_current_clone`: inside a clone, `-C ../b reset --hard` discarded that clone's changes if `b` was a directory but no clone.

## Cause

The search for the enclosing clone went through the prefixes of the path as it was spelled, and `/a/../b` has the prefix `/a`.

## Fix

The search goes through the ancestors of the resolved path, which also covers symbolic links. The two other walks over prefixes already stop at `..`.

## Attempts that failed

None.

## Cost

One `realpath` call for each command. It was not timed.

## Tests

The script and `path_that_only_leads_through_a_clone_does_not_open_it`.
