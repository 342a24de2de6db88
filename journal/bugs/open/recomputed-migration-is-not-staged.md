# A push can break a staged migration that is not incremental

## Who found it

The report on admitted issues, by a model.

## How it showed

A push is accepted although it makes a staged migration with a window function violate a `CHECK`. The switch then fails, and changes nothing.

## Cause

The leader checks pushes only against a migration that propagates incrementally, and only once it has built the version.

## Options

None was built. The check of such a migration is a whole run of the step. Each push to its inputs would invalidate the preparation of the others, so they would end up running that step while the branch's pushes
wait, for as long as the version is staged. That is worse than a failed switch. It needs [incremental window functions](late-commit-reruns-step.md). Before the build there is no result to check against.

## Tests

`remote/push_breaks_staged_window_function`, which fails.
