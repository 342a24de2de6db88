# Scrubbing without a lease

## The problem

A routine scrub takes hours, and [its lease kept all garbage of that time](../bugs/fixed/scrub-keeps-old-state.md). It must still read every chunk that stays
live, end under any load, and tell a lost chunk from a collected one.

## Options

Only the last one was built.

| Option | Defect |
|---|---|
| Traverse the old state without a lease | A collected parent hides its children that are still live, and a busy store replaces all upper nodes |
| Restart on the current state, and skip verified subtrees | Writes create chunks faster than the scrub reads them, so it need not end |
| Resume at the same path in the current trees | Inserts and retirements shift the paths, so chunks are skipped |
| Read the segments in order | It misses a chunk whose index slot is gone, and reports damaged garbage |
| Read in the order of hashes | Each batch traverses the chunks with references |

## The design

A hash is a position that holds in every state. Under a short lease, the scrub lists the next 2^20 hashes that the current state reaches, at 50 times its
rate. The index tells which chunks have no references, so that traversal reads no leaf. The scrub then releases the lease and reads the batch.

A record that fails its checksum is damage at once. An absent chunk is damage only if the next listing still reaches it, which at the default rate is up to 88 minutes
later. The inventory reveals a lost file much sooner.
