# Two scripts were within 2% of their limits, and failed CI by chance

## Who found it

CI, on a commit that had passed it three times.

## How it showed

`migration/statement_count_exhausts_memory` measured 268,048 KiB on the node against a limit of 262,144. `clone/uncompacted_commits_slow_down_reads`, an expected failure, passed with a ratio of 1.19 against 1.2.
The runner printed both ratios with one decimal, so nobody had seen how close they were.

## Cause

- Three runs of the first gave 258,832 to 267,292 KiB. Before each switch, the leader compiled the whole migration a second time, only to learn whether it converts text to numbers.
- Three runs of the second gave 1.188 to 1.227, because its random rows and the daemon's batches change the number of deltas.

## Fix

The leader compiles the stricter plan only if the plan that it has contains such a conversion. Four runs then gave 203,080 to 209,752 KiB, on a debug build. The script and its limit are unchanged.

The second bug is open, so its script now has a tail of 40 MB instead of 16, with the same limit. It measures 1.5. Three other expected failures had been allowed to pass too. They are now as far from their limits:

| Script | Change | Ratio and limit |
|---|---|---|
| `merge/branch_merge_memory_grows_with_commit_count` | 32,000 commits instead of 16,000 | 3.4 and 2 |
| `merge/stale_edit_reads_all_row_writes` | The merge thread's count of work instead of CPU time | 55 and 3 |
| `remote/local_step_holds_pushes_of_its_inputs` | It compares with one run of the migration instead of the whole upgrade | 0.8 and 0.2 |

## Attempts that failed

The first guess was the allocator. Purging at once lowered the node's memory to 178,312 KiB but its peak only to 223,184, and would cost every large statement its pages.

## Cost

None. The plan of 10,000 statements still takes about 15 kB for each.

## Tests

The scripts above.
