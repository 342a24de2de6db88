# A retirement during a sync made the policy's resolution undeliverable work

## Who found it

The tester of rollouts at the limits, a model. It occurred in 5 of its 8 load runs.

## How it showed

`sync --on-conflict ours` failed with `schema_version` after an unforced retirement, created `retired-version-1`, and asked the user to write the resolution again. The remote already had the right rows.

## Cause

The resolution discarded a late write of version 1, and the retirement was accepted before its push. The sync repeated its steps and resolved the conflict again, but
reported the first resolution as the user's undeliverable work.

## Fix

The sync records the resolutions that its policy makes. If only those are undeliverable, it deletes the branch once they have left the log, and returns the result of the repetition.
A resolution of `resolve` or of an earlier command is still kept and reported.

## Attempts that failed

None.

## Cost

The report counts such a conflict twice. It was not timed.

## Tests

migration/retirement_during_sync_strands_resolution.sh.
