# Open differences between the generated histories and their oracle

## Who found it

The generated histories, in their 2,000 default seeds, after half of their choices became unattended. That changed the random numbers of every seed.

## How it showed

| Seeds | Failure | Verdict |
|---|---|---|
| 217, 1754 | A newer commit deletes a row. A late update makes the migration drop that row, so the delete merges. A retraction of that update brings the row back, and another late update that the deleting author never saw is not reported | A bug: rule 4 requires a conflict |
| 385 | A reference to a collapsed row counts as redirected, although one of its sources has only changed its key | Probably a gap of the oracle, which does not follow key changes |
| 1122 | The engine does not report two rows that a chain of `COLLAPSE` and `KEEP` loses | Not diagnosed |
| 1629 | The engine merges a cell of a collapsed row that has a conflict in the oracle | Not diagnosed |

## Fix

None yet.

## Tests

`histories_that_meet_open_bugs_still_fail` requires each seed's message.
