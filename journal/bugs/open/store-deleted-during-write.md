# A store on another file system that is moved during a write loses that write

The model that fixed [the move of a clone's store](../fixed/store-moved-during-write.md) found this remainder. The script is
`storage/second_move_during_write_loses_commit`.

## Why it stays

A [hard link beside the store](../../decisions/linking-written-segments.md) keeps the segments that a mover deletes. If `store` is already a symbolic link to
another file system, the clone's directory can hold no such link. The target's parent directory could, but it belongs to the user, and after the next move
the clone no longer knows it. The clone would have to record that path, and to create files outside any directory of its own.

No link helps if the whole clone is moved to another file system during a write, because the mover then deletes the links too. The manual asks for no write
during a copy of a clone.
