# A long offline backlog evaluated every write since the switch

## Who found it

The independent check of limits, by a model.

## How it showed

After a million writes to another table, a late push of 10,200 rows cost 17 to 30 s of CPU time, and one of 9,800 rows 0.3 s
(`remote/late_backlog_reads_all_writes_since_switch`).

## Cause

One threshold decided both whether an entry lists the changed rows of a base, and whether the merge traces them. Without the trace,
it evaluated every written row of every table.

## Fix

A merge traces up to 100,000 changed rows, also if its entry stores them as two trees. It then reads nothing about other rows.
Beyond that, it evaluates the written rows of related tables only. Entries are unchanged.

## Attempts that failed

The filter by table alone was rejected on paper: in the fleet's workload every commit writes the same table.

## Cost

Up to 100,000 keys in memory for each version. A merge of more rows still reads each entry since the switch, and evaluates all
written rows of its related tables. The last test of `leader_cost.rs` shows that, and is expected to fail.

## Tests

The script, and `long_backlog_reads_no_writes_to_other_rows` in `history/tests/history/leader_cost.rs`.
