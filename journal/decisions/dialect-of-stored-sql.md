# The dialect of stored SQL

## The problem

Statements compare JSON as `jsonb`, read `->>` as text beside text, and order `24:00:00` after its day. Migrations, views and constraints did not,
because a published text must keep its result and nothing recorded which release had stored it. A new text was refused where the difference showed in its
literals. Where only the data showed it, as in `old = new` on two JSON columns, the same condition selected different rows in `sql` and in a migration.

## Options

| Option | Outcome |
|---|---|
| Refuse every new text whose two readings differ | Not built. It refuses `lower(metadata ->> 'owner')` and `email ~ '...'`, which differ for few values |
| Fail at run time on a value that shows the difference | It existed for `24:00:00`, and was removed. `GROUP BY` and `IN` have no pair of values to check, and a late commit or a constraint would have needed its own rule |
| A field in the stored migration | Not built. Equal chain hashes must give equal results, so the hash needs it anyway, and three formats would change |
| Require a statement at the top of the file | Not built. Users would have to learn about a past release |
| Add that statement when the file is applied | Chosen |

The compiler resolves each new text in both dialects and compares the SQL that it would give to SQLite. No list of cases can therefore fall behind the
translations. Only if they differ does the stored file get `PRAGMA anabranch_dialect = 2`, so all other files keep their chain hashes, and a database that is
created from them has the root hash that 0.2.0 gives it. Earlier releases refused every `PRAGMA`, so none of their files has it.

A view, constraint or default of such a file is stored with a leading comment. All of them get it, also where nothing differs. Marking only the others would have
made the stored schema depend on the comparison, which a later release may refine.

## What it costs

- `DISTINCT` and `UNION` on a JSON column are refused in a new migration. They now find `{"a": 1}` and `{"a":1}` equal, and the query plan decides which spelling stays.
- A file that 0.2.0 has published must be recognized. `migrate --from` looks for its hash on the remote, in the remote's last reply and on the clone's other branches. If
  all miss it, the clone has another migration under that number, which the next sync reports.
- A new file is compiled once or twice more.
- `REGEXP` follows the Unicode tables of its crate, which the lock file pins. `ILIKE` has [its own table](../bugs/fixed/ilike-depends-on-compiler.md).

## Views

The printed SQL does not suffice for a view. `SELECT m -> 'n' AS n` prints alike in both dialects, but its column is JSON in one and text in the other, which
changes the statements that read it. The column types are compared too.

## Tests

`new_definitions_have_the_meaning_of_a_statement_and_applied_ones_keep_theirs` runs 16 conditions as a statement, a migration, a view and a constraint in both dialects.
`migration/stored_sql_compares_json_as_text` crosses a release upgrade.
