# `sql` did not print the outcomes of its push

## Who found it
The independent checks of the manual, of hosts and of the cluster, by models.

## How it showed
`sql --sync --format csv` discarded an acknowledged write or settled a script, and printed nothing about it. `--push` and `--on-remote` listed
no row that `ON DUPLICATE COLLAPSE` had dropped, except with `--json`.

## Cause
`sql` returned early unless the format was `table`, and printed the report of a claim or a script only as JSON.

## Fix
`print_outcomes` prints them for every command, on stderr if stdout has CSV or a JSON array. A connection receives only rows, so the
rows that its push has dropped stay recorded for its next sync.

## Cost
None.

## Tests
`csv_sync_loses_settled_script_result`, `csv_sync_hides_discarded_write`, `sql_sync_with_csv_hides_discarded_writes`,
`sql_sync_with_format_hides_discarded_write`, `remote_script_hides_collapsed_row` and `claim_hides_collapsed_row`.
