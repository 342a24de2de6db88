# How a node tells a deleted segment from a collected one

A node restores a deleted segment from its descriptor, but must not restore one that a collection has removed. Both are sealed files without a path.
The inventory told them apart, and a tester [lost rows in four cases](../bugs/fixed/unlisted-segments-are-not-restored.md) in which it did not list the segment.

| Option | Result |
|---|---|
| Fail a writer's sync if its segment has no link, and list a build's segments before it releases them | Rejected without code. It leaves the cases without an inventory |
| Record the names that collections have removed, and take every other unlinked segment of the shared view for lost | Rejected without code. Builds and collections write through handles of their own, so the shared view may never have opened the file. The set also needs a bound |
| Write a mark into the header of a removed file | Rejected without code. It works across processes, but has the same gap, and adds a write to every store's collections |
| Keep the inventory after a failed restoration, and retry | Rejected without code. Checkpoints would stop for as long as the disk lacks room for a whole segment, although a scrub needs room only for its live chunks |
| Keep a descriptor of each segment from its creation to its collection, shared by all handles of the process | Chosen |

The chosen rule holds only if no other process collects the store. That is so for a node, so only a node calls `start_tracking_segments`.

A deletion that cannot be undone at once still removes the inventory and requests a scrub. The segment stays tracked, so collections mark through it and later polls restore it.
Those polls wait for 128 MiB of free space, and no copy starts that cannot fit.
