# Journal

The journal records how the product came to be, including what failed. Its figures belong to the commits that they name, and [the manual](../README.md#documentation) describes the present product.

| Directory | Contents |
|---|---|
| [Decisions](decisions/README.md) | One file for each design decision: the problem, every option with its numbers, the choice and the wrong guesses. A decision that no longer holds says so in its first paragraph |
| [Checks and measurements](checks/README.md) | Independent checks, trials, rooflines and full-size runs. [Where the time of a sync goes](checks/where-the-time-goes.md) follows the main job |
| [Open bugs](bugs/open/README.md) | Bugs that are open or fixed only in part, and unconfirmed leads. The [known issues](../docs/known-issues.md) rank them |
| [Fixed bugs](bugs/fixed/README.md) | Who found each bug, how it showed, its cause, the attempts that failed, the fix, its cost and its tests |

`scripts/index_journal.py` writes the four indexes. Testers and reviewers are models.
