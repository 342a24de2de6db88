# A kill or a failed write before the output lost an outcome

## Who found it
The independent checks of hosts and of the cluster, by models. The kills were known, and the host fault checker excused them.

## How it showed
A command with `--on-remote` was killed before it printed, or its last `fdatasync` failed. No sync printed the result, so the agent took a
second issue. A sync that was killed or ran out of disk after a resolution never listed the acknowledged write that it had discarded.

## Cause
The state write that stored the effect also removed the record, and the output came afterwards.

## Fix
That write now stores the outcome, and the command writes a receipt after its output is flushed. `merge` and `resolve` keep their
listings in the same way. The host fault checker has lost its excuses for a killed command. See [the design](../../decisions/durable-outcomes.md).

## Cost
No `fdatasync`. An outcome can be reported twice, with the same ID.

## Tests
`killed_remote_script_loses_its_result`, `killed_sync_omits_discarded_writes`, `killed_sync_hides_discarded_writes`,
`full_disk_hides_discarded_writes`, `failed_fdatasync_loses_script_result`, `killed_command_loses_outcome_in_some_format`, and
`crates/client/tests/client/crashes/outcomes.rs`, which has five faults at every step.
