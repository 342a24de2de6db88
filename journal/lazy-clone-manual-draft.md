# Draft of the manual's page on lazy clones

`clone --lazy` and `fetch --complete` are hidden, because their [bytes miss a goal](lazy-clone-costs.md). This page becomes `docs/lazy-clones.md` when they are exposed.
That also means removing `hide` from the two flags and `doc(hidden)` from `CloneRequest::is_lazy` and `Repository::fetch_complete`, and adding `lazy` and
`ephemeral` to the JSON of `status`. With those changes, the test of the manual passed with this page.

`clone --lazy` creates a clone without downloading its rows. It fetches a row when a command first reads it, so its
requests depend on what it reads, and not on the size of the database or the commits of other clones. That suits sandboxes, CI jobs and
laptops. It works against any remote, and gives exactly the answers of a full clone at the same log entry, or an error.
The examples continue the [quick start](../README.md#quick-start).

```console
$ anabranch clone "$url" sandbox --lazy --ephemeral
Cloned 2 commits at schema version 2 into sandbox
$ anabranch -C sandbox sql "UPDATE issues SET owner = 'ada' WHERE id = 'a-1' AND owner IS NULL" --commit "Claim a-1" --push
...
$ anabranch -C sandbox sql "UPDATE issues SET views = views + 1 WHERE id = 'a-1'" --commit "View a-1" --sync
...
```

Add [`--ephemeral`](../docs/migrations.md#retiring-a-version) if the clone will be discarded, so that it does not block `retire-version`. In
the library, set `CloneRequest::is_lazy`. The JSON of `status` has `lazy` and `ephemeral`.

## What it holds

| Part | Contents |
|---|---|
| A [*root*](../docs/protocol.md#roots) | The hashes of the remote's trees at one log entry. A pull replaces it with the newest one, whatever the number of commits in between |
| A cache | Up to 256 MiB of the tree nodes that it has read, or `Options::cache_size`. `.anabranch/cache` can be deleted at any time |
| Its own work | Commits, uncommitted changes, branches and local tables, as in a full clone, and the remote's nodes that delivering them reads |

Each fetched node is verified by its hash. A statement reads one root throughout, and never pulls by itself.

## Requests

| Operation | Requests |
|---|---|
| `clone --lazy` | 3 |
| A read of an uncached row by its primary key | 1 |
| A read through an index, or a join | Usually 2, and more if it reads over 4 MiB |
| A sync of a small commit | 1, or 3 with uncommitted changes |
| A claim of an uncached row | 2 |

The bytes of a request grow with the [logarithm of the table's size](lazy-clone-costs.md). A query that scans a whole table fetches all of it, so
give the queries of a lazy clone an index.

To save requests, the clone has the remote [repeat its work](../docs/protocol.md#traces). The remote therefore receives the text and the parameters of statements that
read uncached rows, and uncommitted changes during a merge. It stores neither. A statement that names a local table is never sent.

## Errors

A command during which a fetch fails has no effect on the clone's rows and commits.

| Error code | Cause | What to do |
|---|---|---|
| `not_cached`, with exit status 5 | The clone needs data, and the remote does not answer | Repeat the command when it does. Cached rows can be read, written and committed meanwhile |
| `root_expired` | A statement reads a root that the remote has discarded. It [keeps a root](../docs/operations.md#configuration) for an hour after its last use, and rebuilds one that is up to 50,000 commits old | Run `sync`, and repeat the statement |

A claim or a push may have been accepted before the fetch failed. The error then says so, and the next `sync` settles it.

Delivering work does not depend on the age of the root. Commits of up to 128 rows of each table need nothing from it. For a larger commit, a
conflict or an old branch, the remote rebuilds the root from its log, in a time that grows with the commits since.

## Migrations

`migrate` takes the remote's result of a published migration, and passes only the clone's own commits and uncommitted changes through it.
It fetches more if those conflict with commits from before the upgrade, or if the migration comes from files or a branch, because the
clone then migrates its older root. That costs several requests for each row that has changed since.

| Case | What happens |
|---|---|
| That root lacks more than 256 commits from before the upgrade | `migrate` fails with `limit`. Run `pull` and resolve its conflicts first. `sync --migrate` pulls by itself |
| The migration is unpublished, and one of its steps reads more than 100,000 rows | `migrate` fails with `limit`. Write such migrations in a full clone. Adding a table or a column reads no rows |
| The clone's work changes the input of a [step that is computed again](../docs/migrations.md#what-propagates-incrementally) from more than 100,000 rows | `migrate` fails with `limit`. Run `fetch --complete` first |
| The clone's version is retired | `migrate` keeps the undeliverable commits on a branch of that version, moves to the remote's rows at the oldest live version, and fails once with the name of that branch |

## Other commands

| Command | In a lazy clone |
|---|---|
| `fetch --complete` | Downloads all data, and makes it a full clone with the same rows and work. A stopped merge is forgotten. Open connections continue |
| `status` | Needs no network, except for the `root_hash` of the clone's own work. That is `null` if it cannot be computed |
| `verify` | Checks the stored chunks, the clone's own work and its local tables, but not the remote's rows. `--repair` also empties the cache |
| `gc` | Fetches nothing, and leaves the cache as it is |
| `export`, `log`, `diff`, `serve`, `watch` | Work as in a full clone, and fetch what they read |
| `fetch --follow` | Keeps its [workers and their connections](../docs/command-line.md#the-fetch-daemon), and fetches nothing |
| `fetch`, `remote add`, `push --recover`, `migrate check --run` | Fail with `usage`, and need `fetch --complete` first |
| `clone --store` | Is refused. A further clone of a shared store downloads nothing anyway |

A lazy clone is no copy of the remote's commits, not even of its own once it has pulled them. If the remote is
[restored from an older backup](../docs/operations.md#backups), run `commit`, `fetch --complete` and `push --recover`, which deliver its unpushed work.
`fetch --complete` then fails, because the clone's rows cannot be restored until the next `sync`. It does the same for a branch whose
version is retired or whose remote branch is deleted, and [keeps its commits](../docs/clones.md#copying-moving-and-restoring).

```console
$ anabranch -C sandbox fetch --complete
Fetched ...
```
