# A copy without lineage passed to another row where no redirect showed it

## Who found it

Three scripts were open. The oracle found the rest, except for commits from before the upgrade, which came from reading the code. A script confirmed that case in 0.2.0.

## How it showed

A migration copied the second member of each team. Another commit gave that rank to another member, who then had the first one's newer phone number.

## Causes and fixes

| Cause | Fix |
|---|---|
| No source key passes through `DISTINCT`, a group, a union or a recursion, and none exists if a joined table supplies the key | If the ranked cells differ without the late inserts, deletes and updates of selecting columns, the source is unknown |
| Only changed copies were compared, but two rows can have equal cells | The source keys of a ranking are compared for equal copies too |
| A redirect compares the bases around one entry. A commit from before the upgrade has none, and neither has a copy of its author's own late row | In those cases any unseen change of a possible source conflicts (`merge/guard/possible_sources.rs`). Without a ranking, only a change that has one of the copy's key values counts |
| One row of each late commit stood for an unknown cause, so discarding that unrelated write ended the conflict (hostile seed 3834) | Such a redirect holds while any write of its entry to what a migration reads differs |
| A redirect ended with its cause, although another commit had reranked the rows meanwhile (3370, 3967) | After an unseen amendment of a source, any unseen change conflicts |

## Attempts that failed

- The first rule also made each possibly reranked copy a `migration` conflict, without any newer write. `other_winner_conflicts_if_every_cell_reads_the_lookup` showed it. An unknown source now only redirects.
- It excluded cells that depend on other rows, and so missed `LIMIT 1 OFFSET 1` behind `DISTINCT`.
- A bulk write counted as one change that could not be discarded, so `ours` could not win in 14 of 4,000 histories. Its rows are now examined until one differs.
- The check was first limited to tables with lineage, and to inputs that the migration keeps. A copy without lineage has neither property in general.

## Cost

A late commit that changes a ranking evaluates its query up to three more times. The rule for earlier commits scans the unseen log entries once, and only if a push writes or refers to such a table.

## Limits

This fix covered only windows and `LIMIT`. [The rule on candidates](selected-copy-passes-to-other-row.md) covers every selection.

## Tests

`change_of_a_ranking_without_source_keys_conflicts_if_the_copy_changes`, `ranked_copy_that_passes_to_a_row_with_equal_cells_conflicts`, `key_that_passed_to_another_row_before_the_upgrade_conflicts` and
`copy_of_a_late_row_of_its_author_conflicts_if_another_late_row_outranks_it` in `crates/client/tests/client/late_query_shapes.rs`, and the oracle.
