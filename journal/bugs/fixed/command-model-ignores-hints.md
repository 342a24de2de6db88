# The command model did not follow some hints

## Who found it

A model that minimized the failures of seeds `1400..3400`.

## How it showed

Most stranded clones ended with "the statements write none of the conflicting rows".

## Cause

That was an error of the model. If neither side could win, it only deleted the comments without an issue.

| Seeds | What the hint named |
|---|---|
| 1726, 2136, 2290, 2510 | A delete of the listed child, whose key had passed to another parent |
| 1324, 2051 | `merge --abort` and the other side |
| 1834 | `resolve --sql` for a UNIQUE conflict that neither side can win |

## Fix

The model follows those hints, and only after both sides were refused. It aborts only if a refusal has named `merge --abort`.

## Attempts that failed

The first version aborted without reading the hint, and excused the lost updates of seeds 1344 and 1615, whose author had deleted the row while another clone
inserted its name under another key. A model tester judged both changes weaker, so they were undone.

## Cost

None.

## Tests

`commands_that_need_a_hint_or_met_a_fixed_bug_pass` runs a seed of each kind.
