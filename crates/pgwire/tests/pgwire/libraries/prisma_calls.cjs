// Generates a Prisma client in the current directory and uses it. The PG* variables name the server.

const { execFileSync } = require('node:child_process');
const { copyFileSync } = require('node:fs');
const { reportCalls } = require('./report.cjs');

const { PGUSER, PGPASSWORD, PGHOST, PGPORT, PGDATABASE } = process.env;
process.env.DATABASE_URL = `postgresql://${PGUSER}:${encodeURIComponent(PGPASSWORD)}@localhost:${PGPORT}/${PGDATABASE}?host=${PGHOST}`;
process.env.CHECKPOINT_DISABLE = '1';
copyFileSync(`${__dirname}/schema.prisma`, 'schema.prisma');
const runPrisma = (...options) =>
  execFileSync('node', [require.resolve('prisma/build/index.js'), ...options, '--schema', 'schema.prisma'], {
    stdio: 'pipe',
  }).toString();
runPrisma('generate');
const { PrismaClient, Prisma } = require(`${process.cwd()}/client`);
const { PrismaPg } = require('@prisma/adapter-pg');

const prisma = new PrismaClient(process.argv[2] === 'adapter' ? { adapter: new PrismaPg({}) } : {});
const { issues, users, comments } = prisma;
const orderBy = { id: 'asc' };
const march = new Date('2026-03-01T00:00:00Z');
const selectIds = async (where, options) => (await issues.findMany({ where, orderBy, ...options })).map((it) => it.id);

reportCalls({
  'db pull': () => runPrisma('db', 'pull', '--print', '--force'),
  findMany: () => issues.findMany({ orderBy }),
  findUnique: () =>
    Promise.all([issues.findUnique({ where: { id: 'a-1' } }), users.findUnique({ where: { email: 'absent' } })]),
  include: () =>
    users.findMany({ orderBy, include: { issues: { orderBy, include: { comments: { orderBy, take: 1 } } } } }),
  count: () =>
    Promise.all([
      issues.count(),
      issues.count({ where: { is_open: true } }),
      issues.count({ select: { estimate: true } }),
    ]),
  'relation count': () =>
    issues.findMany({ orderBy: [{ comments: { _count: 'desc' } }, orderBy], select: { _count: true } }),
  aggregate: () =>
    issues.aggregate({
      _sum: { priority: true },
      _avg: { priority: true, estimate: true },
      _max: { created_at: true },
    }),
  groupBy: () =>
    issues.groupBy({
      by: 'is_open',
      _count: true,
      orderBy: { is_open: 'asc' },
      having: { priority: { _sum: { gt: 3 } } },
    }),
  pages: () =>
    Promise.all([
      selectIds({}, { skip: 2 }),
      selectIds({}, { cursor: { id: 'a-2' }, take: 2 }),
      selectIds({}, { take: -1 }),
    ]),
  filters: () =>
    Promise.all(
      [{ id: { in: ['a-1', 'a-4'] } }, { estimate: { gt: 1 } }, { created_at: { gte: march } }].map((it) =>
        selectIds(it),
      ),
    ),
  patterns: () =>
    Promise.all([
      selectIds({ title: { contains: 'the' } }),
      selectIds({ title: { startsWith: 'FIX', mode: 'insensitive' } }),
    ]),
  relations: () => Promise.all([selectIds({ comments: { none: {} } }), selectIds({ owner: { name: 'ada' } })]),
  uuid: () => selectIds({ token: '00000000-0000-0000-0000-000000000003' }),
  'json equality': () =>
    Promise.all([selectIds({ metadata: { equals: {} } }), selectIds({ metadata: { equals: Prisma.DbNull } })]),
  'json path': () =>
    Promise.all(
      [
        { path: ['n'], gt: 9 },
        { path: ['kind'], equals: 'task' },
      ].map((metadata) => selectIds({ metadata })),
    ),
  'json containment': () => selectIds({ metadata: { path: ['tags'], array_contains: ['y'] } }),
  raw: () =>
    prisma.$queryRaw`SELECT id FROM issues WHERE id = ANY(${['a-1', 'a-2']}) AND created_at < now() - interval '1 day' ORDER BY id`,
  create: () =>
    issues.create({
      data: {
        id: 'b-1',
        title: 'new',
        created_at: march,
        metadata: { n: 1 },
        digest: Buffer.from([1]),
        comments: { create: [{ id: 10, body: 'é' }] },
      },
    }),
  createMany: () =>
    users.createMany({
      data: [
        { id: 1, name: 'again' },
        { id: 4, name: 'eve' },
      ],
      skipDuplicates: true,
    }),
  update: () =>
    issues.update({ where: { id: 'b-1' }, data: { priority: { increment: 3 }, owner: { connect: { id: 4 } } } }),
  upsert: () => users.upsert({ where: { id: 2 }, create: { id: 2, name: 'bob' }, update: { name: 'bobby' } }),
  duplicate: () =>
    users
      .create({ data: { id: 9, name: 'x', email: 'ada@example.com' } })
      .catch((error) => [error.code, error.meta.target]),
  transaction: () =>
    prisma.$transaction(
      async (it) => [await it.comments.deleteMany({ where: { issue: { id: 'a-1' } } }), await it.comments.count()],
      { isolationLevel: 'Serializable' },
    ),
  delete: async () => [await issues.delete({ where: { id: 'b-1' }, select: { id: true } }), await comments.count()],
}).finally(() => prisma.$disconnect());
