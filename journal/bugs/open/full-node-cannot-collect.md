# A node on a completely full disk frees no garbage

The independent check of rollouts at the limits, by a model, found it. `storage/node_on_full_disk_collects_garbage` shows it.

A node collects only while it serves, and the collector writes the trees that are in memory before it traces them. Both need free space, so the operator must first free some.

No fix was attempted. The collector should list the stored chunks that those trees refer to without writing them, and should run as soon as the checkpoint is loaded.
