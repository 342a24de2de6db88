# Recorded operations and one guard replace the special cases of resolutions

## The problem

In 0.2.0 a commit stored plain writes. A resolution or a revert had to guess which writes belonged together and which depended on them, and each
wrong guess got a special case. That had stopped converging:

| Measure | 0.1.0 | Later | 0.2.0 |
|---|---|---|---|
| Lines of `crates/history/src` | about 6,000 | | 30,532 |
| Scripts of open bugs | | 34, then 53 | 65 |
| Failing seeds of the token model | | 148 of 5,800 | 20 of 2,000 |
| Failing seeds of the command model | | 15 of 850 | 121 of 13,334 |

Over half of what testers found in fixes was a regression of those fixes. Two size thresholds (256 and about 4,000 cascaded rows) changed results silently, because
above them a commit dropped the marks from which the resolution guessed.

## The options

| Option | How far it got | Why it lost |
|---|---|---|
| Keep fixing cases | The figures above | Each fix that wrote rows for the user failed on the next input |
| Rebase: replay unacknowledged commits, withdraw what conflicts, and write again | An executable model of 817 lines, which passed 70,000 random histories after ten counterexamples were fixed. `ours` stopped in 31.6% of hostile conflicts and 1.6% of tracker conflicts. In 15.6% and 7.9% it finished, but a new foreign key action removed something that its author had not meant | It rewrites the acknowledged commits of every branch except `main`, and needs a stored identity for each row |
| Withdraw and supersede: rewrite private commits, and cover shared ones with plain writes | Checked against the code, never run | A copy of a clone can push the original of a rewritten commit, and no choice resolves the two. Plain writes make a losing delete conflict with every third clone that edits the row. Two opposite choices of a UNIQUE conflict keep neither row |
| **Restores and one guard** | An executable model whose resolution has about 230 lines. It passed 103,000 histories. `theirs` never stopped in a sync, and `ours` stopped in 2.0% of hostile conflicts and in no tracker conflict | Chosen |

## The decision

1. The executor records key changes, foreign key actions and the parent of each reference when they happen ([recorded operations](recorded-operations.md)).
2. One guard in the merge compares what each author saw with what is in effect ([window](guard-window.md), [references](guard-references.md)).
3. A resolution discards the losing operation, merges again and decides what the guard then reports. It lists every write that it discards, and a revert is the same
   mechanism ([choice loop](choice-loop.md), [in the clone](resolving-in-the-clone.md)).

A restore is stored as the existing amendment, so logs of earlier releases need no second mechanism, and no commit is ever rewritten. A new failing history is
answered in the guard or by a stop, never by logic for that case in the resolution.

The price is that a choice discards more. A losing key change takes the cells that it carried, and a losing insert takes its children, where 0.2.0 tried to keep them and
sometimes gave them to the wrong row. The command lists them. [The replaced tests](../checks/replaced-tests.md) show each such change, and [the oracle](merge-oracle.md) how the engine was
compared with the rules.

## How it was switched

The new engine was built beside the old one behind a temporary option, which an environment variable could set for every existing test. At the switch, 225 of 893 client tests
and 68 of 697 scripts failed, and 22 scripts of open bugs passed. The plan had expected 100 to 200 changed tests. The old engine and the option were deleted right afterwards.
