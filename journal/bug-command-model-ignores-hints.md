# The command model did not follow some hints

## Who found it

A model that minimized the failures of seeds `1400..3400`.

## How it showed

Most stranded clones ended with "the statements write none of the conflicting rows". Seeds 1344 and 1615 reported a lost update of a row that its own author had deleted.

## Cause

Both were errors of the model. If neither side could win, it only deleted the comments without an issue.

| Seeds | What the hint named |
|---|---|
| 1726, 2136, 2290, 2510 | A delete of the listed child, whose key had passed to another parent |
| 1324, 2051 | `merge --abort` and the other side |
| 1834 | `resolve --sql` for a UNIQUE conflict that neither side can win |

In 1344 and 1615, another clone inserted an issue of the same name under another key. The model accepted that for the delete, but not for the updates before it.

## Fix

The model follows those hints, and only after both sides were refused. An update counts as removed by a later delete that the model accepts.

## Attempts that failed

None.

## Cost

None.

## Tests

Those seeds pass with `ANABRANCH_MODEL_SEEDS`. They are not in the default range.
