# Testing the fixes of cursors, copies and claims

## Question

Do the latest fixes up to `374454da` hold under other inputs? They concern the cursors of `watch`, copied and lazy clones, divided claims and scripts, unread results of `serve`, kept branches and dates.
Are the two scripts that `0f118a93` changed as strict as before?

## Method

A model that had written none of them tried a build of `374454da`. It ran each find with a control, and with a build from before the fixes. It read the causes and did not confirm them. Its priorities are model-labelled.

| Runs | Subject |
|---|---|
| 11 scenarios, with 240 kills of concurrent agents | `serve`, with scripts and claims, with and without TLS |
| 209 histories | `watch`, resumed at each line, in full and lazy clones, and with `--table` |
| 336 histories as a commit, a claim and a script | Edits around a cascading delete |
| 580 overlapping transactions | The same; 170 were refused, and 7 differ from the serial order by their snapshot reads |
| 413 histories | Copied clones |
| 84 histories | The local rows of lazy clones, against a full clone's |
| 137 histories | Kept branches; the earlier build failed 27 of 27 |
| 17 cases, 6 migrations with 3 clones, and 40 statements | The constraints of claims, keys and dates |

## Results

| Script | Priority | State |
|---|---|---|
| `merge/restored_row_lacks_update_before_reinsert` | 2, new | [Fixed](../bugs/fixed/reinserted-row-retracts-update.md) |
| `merge/undone_write_of_script_overwrites_concurrent_update` | 2, new | [Fixed](../bugs/fixed/undone-write-of-script-wins.md) |
| `clone/reset_by_proxy_reports_read_result_for_lost_write`, `clone/reset_connection_of_serve_blocks_new_connections` | 2 and 3, new | [Fixed by a revert](../bugs/fixed/reset-repeated-read-result.md) |
| `clone/unread_pipeline_result_of_serve_loses_outcome`, `clone/unread_result_of_serve_is_lost_behind_lock` | 2 and 3, missed by the fix | [Open](../bugs/open/unread-result-of-serve.md) |
| `sql/date_beside_text_in_view_has_time` | 3, missed by the fix | [Fixed](../bugs/fixed/date-beside-text-in-view.md) |
| `clone/copy_cannot_lower_max_cell_of_inherited_insert` | 3, older | [Open](../bugs/open/copy-cannot-lower-inherited-cell.md) |

The controls of the two open scripts of `serve` relied on the reverted fix, so they now read the results instead.

No outcome reached another user name. Copies had no silent difference unless the original had reverted, and those histories were only skimmed. Ten lazy clones needed the backup branch,
and five moved uncommitted edits to `retired-version-1` that a full clone kept. `ours` was refused in all three modes for two histories with key changes, which were not examined.

It did not try a real pooler, two `serve` processes on one clone, faults of nodes or a full disk.

## The changed scripts

The tester approved both.

**`lazy_clone_with_work_fills_local_table_after_retirement` is as strict**, with one exact assertion. Full clones give the same new rows, and the earlier build fails it.

**`lazy_clone_without_exact_rows_migrates_after_backup_branch` has the same assertion**, and both builds pass it. With the old workload, the stale clone now gets the new row without a refusal, as a full clone does,
so the change was needed. It no longer has a clone with work on the input, a missed commit and a refusal. The tester found that path right, and its script is now
`migration/lazy_clone_behind_two_migrations_migrates_after_backup_branch`.
