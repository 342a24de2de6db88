// Uses node-postgres, Kysely, Knex and Drizzle. The PG* variables name the server.

const { Pool } = require('pg');
const { Kysely, PostgresDialect } = require('kysely');
const { jsonArrayFrom } = require('kysely/helpers/postgres');
const operators = require('drizzle-orm');
const { drizzle } = require('drizzle-orm/node-postgres');
const { bigint, boolean, jsonb, pgTable, text, timestamp } = require('drizzle-orm/pg-core');
const { reportCalls } = require('./report.cjs');

const pool = new Pool();
const kysely = new Kysely({ dialect: new PostgresDialect({ pool }) });
const knex = require('knex')({ client: 'pg', connection: {} });

const issues = pgTable('issues', {
  id: text().primaryKey(),
  title: text(),
  priority: bigint({ mode: 'number' }),
  is_open: boolean(),
  created_at: timestamp({ withTimezone: true }),
  metadata: jsonb(),
});
const comments = pgTable('comments', { id: bigint({ mode: 'number' }).primaryKey(), issue_id: text(), body: text() });
const issueRelations = operators.relations(issues, ({ many }) => ({ comments: many(comments) }));
const commentRelations = operators.relations(comments, ({ one }) => ({
  issue: one(issues, { fields: [comments.issue_id], references: [issues.id] }),
}));
const database = drizzle(pool, { schema: { issues, comments, issueRelations, commentRelations } });

const march = new Date('2026-03-01T00:00:00Z');
const selectIds = async (condition, ...values) =>
  (await pool.query(`SELECT id FROM issues WHERE ${condition} ORDER BY id`, values)).rows.map((row) => row.id);
const describeTable = ({ name, isView, columns }) => [
  name,
  isView,
  columns.map((it) => [it.name, it.dataType, it.isNullable, it.hasDefaultValue]),
];

reportCalls({
  'pg any': () =>
    Promise.all(
      [
        ['id', ['a-1', 'a-3']],
        ['priority', [1, 3]],
        ['created_at', [march]],
        ['is_open', [false]],
        ['id', []],
      ].map(([column, values]) => selectIds(`${column} = ANY($1)`, values)),
    ),
  'pg any of null': () => selectIds('(id = ANY($1)) IS NULL', null),
  'pg optional list': () =>
    Promise.all([null, [1]].map((it) => selectIds('$1::int[] IS NULL OR priority = ANY($1)', it))),
  'pg interval': () => selectIds('created_at > $1::timestamptz - $2::interval', march, '1 month 1 day'),
  'pg unnest': async () =>
    (
      await pool.query('INSERT INTO users (id, name) SELECT * FROM unnest($1::int[], $2::text[]) RETURNING *', [
        [7, 8],
        ['g', 'h'],
      ])
    ).rows,
  'pg json_agg': async () =>
    (
      await pool.query(
        "SELECT json_agg(json_build_object('id', id, 'open', is_open, 'data', metadata) ORDER BY id) FROM issues",
      )
    ).rows,
  'kysely offset': () => kysely.selectFrom('issues').select('id').orderBy('id').offset(3).execute(),
  'kysely join': () =>
    kysely
      .selectFrom('issues')
      .innerJoin('comments', 'issue_id', 'issues.id')
      .select((it) => ['issues.id', it.fn.countAll().as('count')])
      .groupBy('issues.id')
      .orderBy('issues.id')
      .execute(),
  'kysely nested rows': () =>
    kysely
      .selectFrom('issues')
      .orderBy('id')
      .select((it) =>
        jsonArrayFrom(
          it.selectFrom('comments').select(['id', 'body']).whereRef('issue_id', '=', 'issues.id').orderBy('id'),
        ).as('comments'),
      )
      .execute(),
  'kysely introspection': async () => (await kysely.introspection.getTables()).map(describeTable),
  'knex offset': () => knex('issues').select('id').whereIn('priority', [2, 3]).orderBy('id').offset(1),
  'knex count': () => knex('issues').count().first(),
  'knex schema': () =>
    Promise.all([
      knex.schema.hasTable('issues'),
      knex.schema.hasColumn('issues', 'absent'),
      knex('users').columnInfo(),
    ]),
  'knex upsert': () =>
    knex.transaction((it) => it('users').insert({ id: 2, name: 'bobby' }).onConflict('id').merge().returning('*')),
  'drizzle rows': () =>
    database.select().from(issues).where(operators.lt(issues.created_at, march)).orderBy(issues.id).offset(1),
  'drizzle count': () => database.$count(issues, operators.inArray(issues.priority, [1, 2])),
  'drizzle insert': () =>
    database
      .insert(issues)
      .values({ id: 'b-1', title: 'new', created_at: march, metadata: { n: 1 } })
      .returning(),
  'drizzle with': () =>
    database.query.issues.findMany({ orderBy: issues.id, with: { comments: { orderBy: comments.id } } }),
  'drizzle with one': () => database.query.comments.findMany({ orderBy: comments.id, with: { issue: true } }),
}).finally(() => Promise.all([pool.end(), knex.destroy()]));
