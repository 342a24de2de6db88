# A copy of a node overwrote the node's configured witness

## Who found it

A model that tested the recovery of clusters, after the fix of [the default witness](shared-default-witness.md).

## How it showed

A copy of a diverged node ran on its host, as the manual describes, with the same absolute `witness_file`. A restart of the real node then waited for a voter that was down.

## Cause

Only the default path depended on the copy's port.

## Fix

A node that listens on another port than that of its address appends `.PORT` to the configured path, if the file there names another data directory. It keeps that path for as long as
the file exists, so that it never returns to an outdated one.

## Attempts that failed

The rule of the default path, which avoids any file that the node does not own, was rejected without code. Containers often listen on another port, and each would have ignored its configured path.

## Cost

None. If the copy starts while the node has no witness, both still share the file. A record of the other owner proves nothing, so the node then waits as after a reboot.

## Tests

`remote/recovered_copy_overwrites_configured_witness` and `configured_witness_is_avoided_only_by_another_directory_on_another_port`.
