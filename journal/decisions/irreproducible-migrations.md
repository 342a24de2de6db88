# Irreproducible migrations

## The problem

Clones compute each migration themselves and compare the root hash. The compiler of 0.2.0 corrects wrong results of
0.1.0 and refuses migrations that it accepted, so a published migration can now give another root or none.

| Option | Outcome |
|---|---|
| Keep the old compiler for old migrations | Not built. Some of its results depended on the query plan, so it cannot reproduce them either |
| Replace the stored result with the correct one | Not built. Acknowledged commits and root hashes rest on the stored rows |
| Keep the stored result, and never compute it again | Chosen |

## How it is recorded

A run has the hash of its plan, and that hash changed with the compiler. A run with the old hash is computed again in
full, which is the one check. If the result is the stored base, the new run replaces it. Otherwise the branch keeps both
versions without a run, so no format changed. The check costs one run of each live migration on each node.

A late commit passes such a migration only in tables that it neither reads nor rewrites, whose trees are the same on
both sides. Any other commit is treated like one of a [retired version](retirement.md).

A copy would also hide a new source of nondeterminism. It therefore prints a warning, on which the fleet and the test
suites fail.

## What the archive of 0.1.0 showed

`scripts/fixtures/migrations.sh` has 0.1.0 write four published and three unpublished migrations, with clones that have
pending work, into 97 kB.

- A switch that is only in the Raft log is replayed at the start, which computes the migration. The node now uses the
  run that 0.1.0 saved. If that cannot give the recorded root, it stops without changing anything.
- A clone that copies a version can lack the rows of the version that its commits write. A shortcut that looked at the
  held versions then missed those commits, and `sync` told the user to run `sync`.
- A staged migration that is now refused must fail, since no node can build it.

## Migrations that no longer compile

0.1.0 accepted 210 chained common tables, and the new front end stops at 200. A version that is in a checkpoint has its
schema, so its plan is built from that, with every table as an input. That is not enough for a switch that is only in
the Raft log: the saved run has the rows, but nothing on the node has the schema, and the builder retried without end.

The compiler therefore omits from an applied migration each data statement, `USING` expression and `CHECK` validation
that fails, and still derives the schema. The tables that the omitted text names count as inputs, with those behind its
views and those that refer to them. The lineage of such a replayed switch ends at the first omission. If a definition
itself no longer compiles, or an input changed after the run was saved, the node stops and changes nothing.

## Equal roots, different schemas

No root hash covers the schema. For an added column with `TEXT DEFAULT (CAST('7.0' AS NUMERIC))`, existing rows read
`7` in 0.1.0 and `7.0` today. Sending clones a hash of the schema was rejected, because the files of two clones may
differ in the case of names. The remote compares its own stored and recompiled schemas instead. A switch that is only
in the Raft log has no stored schema, so there the node takes the recompiled one.

## The exact rules

The manual states these rules more briefly. Their details at commit 96a49a3e were as follows.

After its upgrade, a node computes each live migration of an earlier release once more. If the result differs, or the migration is
now refused or no longer compiles, `remote status` lists it as *irreproducible*, and it is never computed again. A
statement that no longer compiles is not applied to local tables. The checks that apply only to unpublished files, such as
those of type changes, make no migration irreproducible.

`diff` refuses two revisions that have an irreproducible migration between them. At a commit whose author had a late commit and lacked
others, `--as-of` refuses the tables that such a migration affects. `migrate` refuses to compute one on a branch
other than `main`. While the remote is unavailable, it relies on the remote's last answer to this release, and fails with `unavailable` if there was none.
`main` takes the remote's result instead, and fails with `unavailable` while the remote does not answer. It computes one only if the clone has yet to learn of its publication.
A branch that starts from a `main` which has computed one, and has not synced since, cannot be pushed and cannot merge `main`.
Run `switch -c NAME origin/main` and merge the branch into that one.
