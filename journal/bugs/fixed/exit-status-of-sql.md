# `sql` reported another outcome than it had

## Who found it

The clients report and the leads report, by models.

## How it showed

`sql/spool_failure_hides_applied_write` exited with 1 after a commit, `sql/closed_pipe_skips_commit` with 0 without one,
and `clone/failed_sync_hint_repeats_local_write` advised to repeat an applied script.

## Cause

A failure of the temporary file did not count as one of the output. A single query was streamed even if a commit had to
follow. The advice assumed that a script without a commit has no effect.

## Fix

Any failure of the output after a write is `in_doubt`, also in the shell. Output is withheld under `--commit` and
`--expect-rows`. A failed sync always says that the script was applied.

## Attempts that failed

None.

## Cost

A long result with `--commit` or `--expect-rows` goes through a temporary file. No format changes.

## Tests

The last three tests of `crates/cli/tests/cli/output.rs`.
