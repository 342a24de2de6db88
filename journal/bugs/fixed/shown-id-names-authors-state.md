# The ID from `show HEAD` named only its author's state

## Who found it

A model that used the product as a poller would.

## How it showed

`clone/diff_from_newest_commit_id_misses_delete`. A program stored the ID from `show HEAD`, pulled, and read the diff from that ID. After two concurrent
inserts, the ID named only the second one. The diff then omitted the delete of the first row, which the program had read.

## Cause

`show HEAD` printed the newest commit, and a commit names its ancestors. A branch also has the concurrent commits and the later migrations.

## Options

| Option | Outcome |
|---|---|
| Let a commit's ID name the log up to that commit | Rejected on paper. An unpushed commit lands behind commits that the poller has not read, so the diff would miss those. One ID would also name different rows over time |
| Print the ID of the last log entry | Rejected on paper. A pull replaces the local entries of unpushed commits. The search for an entry also read the whole log first, which needs the remote |
| Store each printed state in the clone | Rejected on paper. `show` would write, and no other clone could read the ID |
| **An ID that describes the state** | Built |

## Fix

If the newest commit's author saw the whole branch, `show` prints that commit's ID as before. Otherwise it prints an ID that holds a prefix of the newest
commit, the schema version, and prefixes of the parents that the next commit would have, with a digest of them. Any clone that has those commits can
rebuild the state. The commit's prefix is inverted, so that an abbreviation never passes for the commit: `show` and `revert` accept it, and readers of rows refuse it.

## Attempts that failed

The first test for "the author saw everything" compared the prefix of the commit's ancestors with the end of the log. The second commit of one push has its
parent in a sequence and not in the prefix, so a linear history got a state ID. The check now walks the held entries back to that prefix.

## Cost

`show` reads the entries since its commit's last pull. The parents share 16 bytes, so the ID of a state with more than about eight unmerged tips, which
only a `reset` into a batch makes, can fail with `not_found`. An ID from `log` still names its author's state.

## Tests

`crates/client/tests/client/state_ids.rs`, which includes random histories of three clones, and the script.
