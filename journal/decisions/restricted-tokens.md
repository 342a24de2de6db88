# Restricted tokens

In a trial by a model that played a new user, one write token deleted all events under another author's name, deleted a branch and cloned another database.

## One check for every request

A check in each handler is forgotten by the next handler. `Request::get_scope` is a match without a wildcard, and the dispatcher compares its result with the token before it
selects a handler. A new request does not compile without a scope. A test sends every kind of request with the token of another database, and lists the six that may pass.
The check of authors names every field of a sync, so the later field for scripts could not bypass it.

## Chunks

All databases share one store, and `GetChunks` names only hashes.

| Option | Outcome |
|---|---|
| Rely on hashes being secret | Not built. A former member of a team keeps old root hashes, and `FindMissingChunks` confirms a guessed row |
| A store for each database | Not built. It changes the node's format, its collection and its repair |
| Sign the references of each chunk that is sent | Not built. A resumed download knows references from its own disk, without signatures |
| Search the database for each request | Not built. At 60 million rows, a hash that it lacks would cost a read of 11 GB |
| **Remember which hashes are proven to belong to the database** | Kept |

A root is proven, and so are the references of a proven chunk. An ordinary clone therefore needs no extra read, and costs the node 17 bytes for each chunk, in a hash table that is dropped after ten minutes.
A request for any other chunk that the store has makes the node walk the internal nodes, which are about 2% of the bytes. Later walks skip what it has entered. Only an unproven long value needs the leaves.

Reads were not the only way. A bulk commit names trees by hash, so a token could have committed another database's table to its own, and read it there. An upload now proves a chunk only
if its references are proven, and a commit may name only proven roots. A test checks that a bulk update still uploads only its new chunks.

As an experiment, 215 tests of the client's syncs, branches, migrations, repairs and backups ran with a token of one database. 194 passed. Of the others, 8 use a second database, and 13 failed because the experiment created its
token while the node was stopped.

## Authors

A merge pushes the commits of others, so only a commit that no branch of the database has must be by the token's author. Uncommitted changes can reach the remote as unlisted parts of
the next commit, under the name of whichever process had pulled or migrated. Such a part counts as a part of that commit.

## Cost

At 1 million rows, in one run of `benchmarks/interfaces.py`, a token with `--database` and `--author` cloned in 128 ms against 138 ms without restrictions, synced a row in 4.7 ms against 4.7 ms, and synced an
update of 100,000 rows in 556 ms against 559 ms. The walk was not measured at 60 million rows.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

| Option | The token |
|---|---|
| `--database NAME` | Reads and writes only that database. `remote status` omits the others, and their chunks are absent even if it knows their hashes |
| `--branch PATTERN` | Pushes to, creates, upgrades and deletes only the branches that match. `*` stands for any text, including `/`. The option can be repeated. The token still reads every branch |
| `--author NAME` | Brings only commits by that author to the remote. It can push the commits of others that some branch of the database already has, as a merge does |

A request beyond a restriction fails with `unauthorized` and changes nothing. A restricted admin token cannot manage nodes or tokens. With
`--branch` or `--author` it also cannot freeze, restore or delete a database, or forget its clones. Restrictions cannot be changed, so create another token instead.
