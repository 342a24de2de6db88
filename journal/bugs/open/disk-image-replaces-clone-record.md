# A copy of a disk image replaces its original's record

## Who found it

The report on admitted bugs, by a model.

## How it showed

`migration/disk_image_replaces_clone_record`: a clone's disk is imaged, and the original then commits without contacting the remote. The
copy boots with the same machine ID and upgrades. An unforced retirement succeeds, and the original's commit is undeliverable. It gets an
explicit error, and stays on the branch `retired-version-1`.

## Cause

The remote cannot tell this history from one in which the clone rebooted and upgraded, and no copy exists.

- The copy reads the same bytes, inode numbers, timestamps and machine ID as the rebooted clone. Its boot ID is new in both, and a device
  number can change in both. So it sends the same requests.
- The original sends nothing between the image and the retirement.

The remote therefore has the same input in both histories, and gives the same answer to `retire-version`. After a reboot that answer must
be yes. Otherwise every clone that ever rebooted would need `--force`, which checks no clone at all.

## Fix

None is possible. An image that resets `/etc/machine-id`, as is usual for cloning machines, is recognized. So is an original that has
contacted the remote from a later state.

## Attempts that failed

These were rejected on paper, as were those in [the design](../../decisions/copied-clones.md).

| Option | Defect |
|---|---|
| Keep a replaced record for some time | The original may be silent for longer, and each reboot blocks retirement until then |
| Compare a hardware ID | Only root can read it, containers on one host share it, and the script's copy has the same one |
| Count a new device number as a copy | Network disks and containers get another on each start |
| Report the first commit after a sync at once | A commit must work offline |

## Cost

None.

## Tests

The script is an expected failure. `rebooted_clone_keeps_one_record_and_each_image_of_its_disk_gets_another` covers the copies that can be recognized.
