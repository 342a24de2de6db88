CREATE TABLE users (id BIGINT PRIMARY KEY, name TEXT NOT NULL, email TEXT, CONSTRAINT users_email_key UNIQUE (email));
CREATE TABLE issues (
  id TEXT PRIMARY KEY,
  title TEXT NOT NULL,
  owner_id BIGINT REFERENCES users (id) ON DELETE SET NULL,
  priority BIGINT NOT NULL DEFAULT 2,
  estimate DOUBLE PRECISION,
  is_open BOOLEAN NOT NULL DEFAULT true,
  created_at TIMESTAMPTZ NOT NULL,
  metadata JSONB,
  token UUID,
  digest BYTEA,
  CONSTRAINT issues_priority_check CHECK (priority >= 0)
);
CREATE INDEX issues_by_priority ON issues (priority, created_at);
CREATE TABLE comments (
  id BIGINT PRIMARY KEY,
  issue_id TEXT NOT NULL REFERENCES issues (id) ON DELETE CASCADE,
  body TEXT NOT NULL
);
CREATE TABLE labels (issue_id TEXT REFERENCES issues (id), name TEXT, PRIMARY KEY (issue_id, name));
CREATE VIEW open_issues AS SELECT id, title FROM issues WHERE is_open;

INSERT INTO users VALUES (1, 'ada', 'ada@example.com'), (2, 'bob', NULL), (3, 'o''neil', 'o@example.com');
INSERT INTO issues VALUES
  ('a-1', 'fix the parser', 1, 1, 1.5, true, '2026-01-31 10:00:00+00', '{"n": 10, "kind": "bug", "tags": ["x", "y"]}',
   '00000000-0000-0000-0000-000000000001', '\x00ff'::bytea),
  ('a-2', 'write 100% of the_docs', 2, 2, NULL, true, '2026-02-28 23:59:59.5+00', '{"n": 9, "done": true, "kind": "task"}', NULL, NULL),
  ('a-3', 'a "quoted", {odd} \ title', NULL, 3, 4, false, '2026-03-01 00:00:00+00', NULL, '00000000-0000-0000-0000-000000000003', NULL),
  ('a-4', 'release', 1, 2, 0.25, false, '2024-02-29 12:30:00+00', '{}', NULL, NULL);
INSERT INTO comments VALUES (1, 'a-1', 'first'), (2, 'a-1', 'second'), (3, 'a-2', 'third');
INSERT INTO labels VALUES ('a-1', 'bug'), ('a-1', 'parser'), ('a-2', 'docs');
