# Four generated histories differed from their oracle

## Who found it

The generated histories, in their 2,000 default seeds, after half of their choices became unattended. That changed the random numbers of every seed.

## How it showed, causes and fixes

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 385 | A reference to a collapsed row counted as redirected | The oracle did not follow the key change of a source | It does now |
| 1122 | The engine did not report two rekeyed rows | The oracle looked for a row's older copies by tracing forwards, which gives up when a commit has deleted a sibling of a split row | It traces backwards, as the engine does |
| 1162 | The engine accepted a reference to a collapsed row that had lost the only source which its author had | One late commit added a source, and another took the first one away. Each merge kept some source, and the writes of a source that has left are on no path of the row | A merge that takes a source from a parent checks the authors of all references to it |
| 1629 | The engine merged a cell that conflicts in the oracle | A newer clone inserted a row and edited its content. An equal late insert joined the insert, and the edit then superseded it, so the late row was lost | An edit of the content conflicts with a late insert that its author lacked, as within one version |

The first guess for 1162 was the same gap of the oracle as in 385.

## Further seeds

Of the seeds 2,000 to 7,999, 15 differed. Only the last two have a test.

| Seeds | Difference |
|---|---|
| 2544, 3905, 5047, 5381, 6424, 6845, 7003, 7839 | The engine has a further conflict. Not diagnosed |
| 2030, 3962, 7202 | The oracle lacks the rule that an update supersedes an equal insert which its author did not have |
| 2287, 5593 | The oracle calls a collapsed row moved although one of its author's sources remains. |
| 3694, 6707 | [Errors of the oracle](../../decisions/merge-oracle.md#where-the-rules-changed), since corrected and pinned |

This oracle also accepts further conflicts on keys that were amended, changed or used for several rows, about a quarter of all conflicts. It has no rules for those keys.
Most are `existence` conflicts after a revert. The oracle of `model` has those rules, but only one schema.

## Cost

A late commit reads the former lineage of each affected parent that has children.

## Tests

The four seeds are in the default range. `child_of_a_collapsed_row_conflicts_when_its_last_seen_source_leaves` and `late_insert_is_no_duplicate_of_an_edited_row` have the two bugs of the engine.
