# Testing the fixes that testers made

## Question

Do the fixes that the testers of each group wrote hold under other inputs?

## Method

A model that had written none of them tried a release build of `fae11982` for about 20 minutes. It compared each find with the build from before the fixes. Its priorities are model-labelled.

## Results

| Script | Priority | Cause | State |
|---|---|---|---|
| `storage/second_restore_during_collection_loses_rows` | 2, new | Two histories have one collection tag | [Fixed](../bugs/fixed/second-restore-has-same-tag.md), except for a backup without a tag |
| `merge/upsert_on_other_unique_column_hides_counter_key` | 2, older | An upsert is exempt from the mark although its conflict target is not the key | [Fixed later](../bugs/fixed/counter-key-escapes-the-mark.md) |
| `release/same_file_with_json_cascade_differs_across_releases` | 3, new | The file gets dialect 3 here and dialect 2 in 7ea545e6 | Open |
| `merge/choice_drops_sql_assignment_unlisted` | 3, older | The conflict shows only the newer of two writes of our side | [Fixed later](../bugs/fixed/choice-drops-statement-write-unlisted.md) |

It found no bug with clients and nodes of 7ea545e6, in a rolling upgrade of three nodes, with composite references, or in reverts with retirements.
It did not test the deferred removal on a full disk, the refused start of a daemon, or `push --recover` against an earlier node.
It accepted the simulation's new pinned counts by reading. Why the omissions fell from 190 to 183 is not explained.
