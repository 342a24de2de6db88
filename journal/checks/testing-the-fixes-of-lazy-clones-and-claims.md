# Testing the fixes of lazy clones and claims

## Question

Do the commits from `950f9c29` to `02aa60f6` hold under other inputs?

## Method

A model that had written none of them read them and tried a debug build for about ten minutes, without load or node faults. Each find repeated, and passes without its trigger.

## Results

All five finds are open, and their scripts are expected failures. No fix was attempted.

| Script | Cause | The build before the fixes |
|---|---|---|
| `migration/lazy_clone_with_pushed_commit_cannot_migrate_after_retirement` | `upgrade_local_tables` counts an acknowledged commit both as unpushed and as missed | Passes |
| `migration/large_step_keeps_retired_lazy_clone_from_migrating` | The fallback computes the whole run, and `fetch --complete` refuses a retired version | Fails |
| `clone/failed_completion_strands_commits_of_recreated_branch` | `complete_clone` takes `history_mismatch` for a restore | Fails |
| `remote/claim_ignores_read_of_commit_count` | `anabranch_status` and `anabranch_branches` record no reads | Fails |
| `remote/sync_mode_leaves_commit_function_unpushed` | `anabranch_commit` of earlier changes counts as no write | Fails |

The first is a regression of `1b3723db`. That fix stays, because the bug that it removed gave wrong rows without an error.

It found no bug with 36 lazy branches, reads of the history in claims, revisions behind a late bulk commit, assignments of present values, or `revert` and `merge` in each commit mode.
It saw two failures once, without a script: a lazy clone's `switch` to a branch behind a large migration fails with `limit`, and a script on the remote cannot delete a row of 1 MB.
