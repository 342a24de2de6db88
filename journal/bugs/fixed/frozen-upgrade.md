# A frozen database accepted upgrades and retirements

## Who found it

The cluster report and the operator report, by models.

## How it showed

`remote/frozen_database_accepts_upgrade`. After `remote freeze`, `push --upgrade` changed the rows, so a backup taken
under the freeze was out of date.

## Cause

Only pushes and changes of branches checked the freeze.

## Fix

The start of an upgrade and a retirement check it in the round that executes them. An upgrade that is building when the
freeze arrives ends as staged. Its client then asks for the switch again, and is refused.

## Attempts that failed

None. Postponing the switch until `unfreeze` was rejected, because it would publish a migration whose command had
failed.

## Cost

None.

## Tests

`freeze_stops_upgrades_and_retirements` and `running_upgrade_does_not_switch_after_a_freeze` in
`crates/server/tests/remote/delayed_changes.rs`. The second is vacuous in a run in which the switch precedes the freeze.
