//! A remote with a small tracker database, and clones that are driven with SQL text.

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anabranch_client::{
    CloneRequest, CommitId, ConflictPolicy, Credentials, ErrorCode, GarbageCollector,
    MigrateReport, MigrationFile, MigrationSource, Options, PushOptions, Repository, Result,
    ResultSet, RootHash, SchemaVersion, ScriptOptions, ScriptReport, SyncReport, TailPolicy,
    UpgradeMode, Value,
};
use anabranch_protocol::{Role, TokenRestrictions};
use anabranch_server::Limits;
use anabranch_server::testing::{LONG_SILENCE_TIMEOUT, TestCluster, create_test_directory};
use itertools::Itertools;
use tempfile::TempDir;

/// Version 2 rekeys events and version 3 backfills a count.
pub const TRACKER_MIGRATIONS: [&str; 3] = [
    "CREATE TABLE issues (
       id TEXT PRIMARY KEY,
       title TEXT NOT NULL DEFAULT '',
       status TEXT NOT NULL DEFAULT 'open',
       assignee TEXT,
       slug TEXT UNIQUE,
       view_count INTEGER NOT NULL DEFAULT 0 MERGE SUM,
       updated_at INTEGER NOT NULL DEFAULT 0 MERGE MAX
     );
     CREATE TABLE comments (
       id TEXT PRIMARY KEY,
       issue_id TEXT NOT NULL REFERENCES issues (id) ON DELETE CASCADE
     );
     CREATE TABLE events (id TEXT PRIMARY KEY, issue_id TEXT, kind TEXT);
     CREATE INDEX events_by_issue ON events (issue_id);
     CREATE LOCAL TABLE leases (issue_id TEXT PRIMARY KEY);",
    "ALTER TABLE events REKEY id ON DUPLICATE KEEP;",
    "ALTER TABLE issues ADD COLUMN comment_count INTEGER NOT NULL DEFAULT 0 MERGE SUM;
     UPDATE issues SET comment_count = (SELECT count(*) FROM comments WHERE issue_id = issues.id);",
];

pub const TRACKER_ROWS: &str = "INSERT INTO issues (id) VALUES ('a'), ('b');
     INSERT INTO events VALUES ('e1', 'a', 'created'), ('e2', 'b', 'created');";

pub const SWITCH: PushOptions = PushOptions {
    remote: None,
    upgrade: UpgradeMode::Switch,
    store_timeout: None,
    recovers_lost_commits: false,
};

pub const INCREMENT: &str = "UPDATE issues SET view_count = view_count + 1";

/// Returns a statement that inserts `row_count` events, of which every tenth has an identical copy.
pub fn format_event_insert(row_count: usize) -> String {
    format!(
        "INSERT INTO events WITH RECURSIVE series (n) AS
           (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < {row_count})
         SELECT 'n' || n, 'a', 'k' || (n - (n % 10 = 0)) FROM series;"
    )
}

/// Returns `texts` as migrations 1, 2 and so on.
pub fn create_migrations(texts: &[&str]) -> Vec<MigrationFile> {
    let create_file = |(version, text): (u32, &&str)| MigrationFile {
        version: SchemaVersion(version),
        name: "test".to_owned(),
        text: (*text).to_owned(),
    };
    (1..).zip(texts).map(create_file).collect()
}

/// Starts one node with `limits`.
pub fn start_node(limits: Limits) -> TestCluster {
    TestCluster::start_with(1, false, limits)
}

fn start_default_node() -> TestCluster {
    start_node(Limits { cache_mib: 64, ..Limits::default() })
}

/// What kind of clones [`Remote::create_clone`] makes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CloneKind {
    Full,
    Lazy,
    /// Lazy, with the smallest caches, a restricted token, and no chunk that a request does not need.
    Uncached,
}

thread_local! {
    /// The kind for this thread. `ANABRANCH_TEST_LAZY_CLONES` tries tests of full clones on lazy ones.
    pub static CLONE_KIND: std::cell::Cell<CloneKind> = std::cell::Cell::new(
        std::env::var_os("ANABRANCH_TEST_LAZY_CLONES").map_or(CloneKind::Full, |_| CloneKind::Lazy),
    );
}

/// A one-node remote and a directory for its clones.
pub struct Remote {
    pub cluster: TestCluster,
    pub directory: TempDir,
    pub migrations: Vec<MigrationFile>,
    /// Whether new clones share one store.
    pub shares_store: bool,
    /// The kind of new clones. By default that of [`CLONE_KIND`].
    pub clone_kind: CloneKind,
    /// Whether pulls leave deltas, as they do beside a fetch daemon. `ANABRANCH_TEST_TAILS` sets it
    /// for all tests.
    pub keeps_tails: bool,
    /// The token of clones, in place of the cluster's.
    pub credentials: Option<Credentials>,
}

impl Remote {
    /// Starts a remote whose database is at version 1 of [`TRACKER_MIGRATIONS`].
    pub fn start_tracker() -> Self {
        Self::start_on_disk(&TRACKER_MIGRATIONS, TRACKER_ROWS)
    }

    /// Starts a remote whose database is at version 1 of `migrations` and has `rows_sql` committed.
    /// The clones may be in memory.
    pub fn start(migrations: &[&str], rows_sql: &str) -> Self {
        Self::start_in(create_test_directory(), start_default_node(), migrations, rows_sql)
    }

    /// Like [`Remote::start`], with the clones in the temporary directory. A test that replaces
    /// their files needs that, because a tmpfs does not reuse inode numbers.
    pub fn start_on_disk(migrations: &[&str], rows_sql: &str) -> Self {
        Self::start_on(start_default_node(), migrations, rows_sql)
    }

    /// Like [`Remote::start_on_disk`], on the nodes of `cluster`.
    pub fn start_on(cluster: TestCluster, migrations: &[&str], rows_sql: &str) -> Self {
        Self::start_in(tempfile::tempdir().unwrap(), cluster, migrations, rows_sql)
    }

    fn start_in(
        directory: TempDir,
        cluster: TestCluster,
        migrations: &[&str],
        rows_sql: &str,
    ) -> Self {
        let remote = Self {
            cluster,
            directory,
            migrations: create_migrations(migrations),
            shares_store: false,
            clone_kind: CLONE_KIND.get(),
            keeps_tails: std::env::var_os("ANABRANCH_TEST_TAILS").is_some(),
            credentials: None,
        };
        let founder = remote.init("founder");
        founder.migrate_to(1);
        founder.commit_sql(rows_sql);
        founder.add_remote("origin", &remote.get_url()).unwrap();
        founder.push(PushOptions::default()).unwrap();
        if remote.clone_kind == CloneKind::Uncached {
            remote.with_restricted_token()
        } else {
            remote
        }
    }

    /// Gives later clones a token for this database alone, which cannot fetch a chunk by its hash.
    pub fn with_restricted_token(self) -> Self {
        let restrictions =
            TokenRestrictions { database: Some("tracker".into()), ..Default::default() };
        let client = self.cluster.create_client("tracker");
        let token =
            client.create_restricted_token(Role::Admin, "clones", None, restrictions).unwrap().0;
        Self { credentials: Some(Credentials { token, ..self.cluster.get_credentials() }), ..self }
    }

    /// Asserts that a sync of `clone` stops and changes no root hash. Returns the kind and the rows of each
    /// conflict, without generated keys.
    pub fn sync_until_conflict(&self, clone: &TestClone) -> String {
        self.run_until_conflict(clone, || clone.try_sync().map(drop))
    }

    /// Like [`Self::sync_until_conflict`], for any command that merges.
    pub fn run_until_conflict(
        &self,
        clone: &TestClone,
        merge: impl FnOnce() -> anabranch_client::Result<()>,
    ) -> String {
        let read_roots = || {
            let fresh = self.create_clone("roots");
            let roots = [clone.get_root(), fresh.get_root()];
            std::fs::remove_dir_all(fresh.get_directory()).unwrap();
            roots
        };
        let roots = read_roots();
        assert_fails(merge(), ErrorCode::Conflict);
        assert_eq!(read_roots(), roots);
        let format_row = |(table, key): &(String, Vec<(String, Value)>)| {
            let cells = key.iter().filter_map(|(_, value)| match value {
                Value::Integer(number) => Some(number.to_string()),
                Value::Text(text) => Some(text.to_string()),
                _ => None,
            });
            [table.clone()].into_iter().chain(cells).join(" ")
        };
        let conflicts = clone.list_conflicts().unwrap().into_iter().map(|it| {
            let rows = [(it.table, it.key)].into_iter().chain(it.related_rows);
            format!("{}: {}", it.kind.as_str(), rows.map(|row| format_row(&row)).join(", "))
        });
        conflicts.sorted().join("; ")
    }

    pub fn get_url(&self) -> String {
        self.cluster.get_url("tracker").to_string()
    }

    pub fn get_options(&self) -> Options {
        Options {
            credentials: self.credentials.clone().or_else(|| Some(self.cluster.get_credentials())),
            retry_timeout: Some(Duration::from_secs(60)),
            silence_timeout: Some(LONG_SILENCE_TIMEOUT),
            garbage_collector: GarbageCollector::Manual,
            tail_policy: TailPolicy { assumes_daemon: self.keeps_tails, ..TailPolicy::default() },
            warnings: Some(std::sync::Arc::new(|warning| panic!("unexpected warning: {warning}"))),
            unpinned_chunk_callback: Some(std::sync::Arc::new(|hash| {
                panic!("the saved state needs the chunk {hash}, which no pin reaches")
            })),
            ..Options::default()
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_store_directory(&self) -> Option<PathBuf> {
        self.shares_store.then(|| self.get_path("shared-store"))
    }

    pub fn wrap(&self, repository: Repository) -> TestClone {
        TestClone { repository, migrations: self.migrations.clone() }
    }

    /// Creates an empty database without a remote.
    pub fn init(&self, name: &str) -> TestClone {
        let store_directory = self.get_store_directory();
        let path = self.get_path(name);
        self.wrap(Repository::init(&path, store_directory.as_deref(), self.get_options()).unwrap())
    }

    pub fn create_clone(&self, name: &str) -> TestClone {
        self.create_clone_with(name, CloneRequest::default())
    }

    pub fn create_clone_with(&self, name: &str, request: CloneRequest) -> TestClone {
        let store_directory = self.get_store_directory();
        let request = CloneRequest { store_directory: store_directory.as_deref(), ..request };
        let (path, mut options) = (self.get_path(name), self.get_options());
        let request = match self.clone_kind != CloneKind::Full || request.is_lazy {
            true => CloneRequest { is_lazy: true, store_directory: None, ..request },
            false => request,
        };
        if self.clone_kind == CloneKind::Uncached {
            options.cache_size = 0;
            options.reply_filter = Some(std::sync::Arc::new(|chunks, is_required| {
                chunks.truncate(is_required.into());
                Ok(())
            }));
        }
        self.wrap(Repository::clone_from(&self.get_url(), &path, request, options).unwrap())
    }

    /// Opens another handle to the clone `name`.
    pub fn open_clone(&self, name: &str, options: Options) -> TestClone {
        self.wrap(Repository::open(&self.get_path(name), options).unwrap())
    }

    /// Advances the remote to `version` from a new clone, which is returned.
    pub fn upgrade_to(&self, version: u32) -> TestClone {
        let admin = self.create_clone(&format!("admin-{version}"));
        admin.migrate_to(version);
        admin.push(SWITCH).unwrap();
        admin
    }
}

/// Runs `test` with private stores and then with a shared store.
pub fn run_with_both_stores(test: impl Fn(&Remote)) {
    for shares_store in [false, true] {
        test(&Remote { shares_store, ..Remote::start_tracker() });
    }
}

/// A clone whose helpers panic on errors.
pub struct TestClone {
    pub repository: Repository,
    pub migrations: Vec<MigrationFile>,
}

impl Deref for TestClone {
    type Target = Repository;

    fn deref(&self) -> &Repository {
        &self.repository
    }
}

impl TestClone {
    pub fn run_script(&self, sql: &str, options: ScriptOptions) -> Result<ScriptReport> {
        self.connect_sql()?.execute_script(sql, options, &mut ResultSet::default())
    }

    #[track_caller]
    pub fn run_sql(&self, sql: &str) {
        self.run_script(sql, ScriptOptions::default()).unwrap();
    }

    /// Runs `sql` and commits it, with `sql` as the message.
    #[track_caller]
    pub fn commit_sql(&self, sql: &str) -> CommitId {
        let options = ScriptOptions { commit_message: Some(sql), ..ScriptOptions::default() };
        self.run_script(sql, options).unwrap().commit.unwrap()
    }

    pub fn claim(&self, sql: &str) -> Result<ScriptReport> {
        self.run_script(
            sql,
            ScriptOptions {
                commit_message: Some(sql),
                is_claim: true,
                expected_row_count: Some(1),
                ..Default::default()
            },
        )
    }

    /// Returns the result with `|` between cells and `, ` between rows.
    #[track_caller]
    pub fn query(&self, sql: &str) -> String {
        format_rows(&self.connect_sql().unwrap().query(sql, &[]).unwrap())
    }

    #[track_caller]
    pub fn query_at(&self, revision: &str, sql: &str) -> String {
        format_rows(&self.connect_sql_at(revision).unwrap().query(sql, &[]).unwrap())
    }

    pub fn try_sync(&self) -> Result<SyncReport> {
        self.repository.sync(None, ConflictPolicy::Stop)
    }

    #[track_caller]
    pub fn sync(&self) -> SyncReport {
        self.try_sync().unwrap()
    }

    pub fn try_pull(&self) -> Result<SyncReport> {
        self.pull(None, ConflictPolicy::Stop)
    }

    /// Applies the remote's migration files, without contacting the remote.
    #[track_caller]
    pub fn migrate_to(&self, version: u32) -> MigrateReport {
        self.migrate(MigrationSource::Files(&self.migrations), Some(SchemaVersion(version)))
            .unwrap()
    }

    #[track_caller]
    pub fn migrate_from_remote(&self) -> MigrateReport {
        self.migrate(MigrationSource::Remote, None).unwrap()
    }

    pub fn get_root(&self) -> RootHash {
        self.get_status().unwrap().root_hash
    }

    pub fn count_unpushed(&self) -> u64 {
        self.get_status().unwrap().unpushed_commit_count
    }
}

/// Copies a directory as a user would, which gives every file a new inode.
pub fn copy_directory(source: &Path, destination: &Path) {
    let status = std::process::Command::new("cp").arg("-R").args([source, destination]).status();
    assert!(status.unwrap().success());
}

/// Returns the total length of the files in `path`. Files that vanish meanwhile count as empty.
pub fn measure_directory(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| measure_directory(&entry.path())).sum(),
        Err(_) => std::fs::metadata(path).map_or(0, |metadata| metadata.len()),
    }
}

pub fn format_rows(result: &ResultSet) -> String {
    let format_row =
        |row: &Vec<_>| row.iter().map(ToString::to_string).collect::<Vec<_>>().join("|");
    result.rows.iter().map(format_row).collect::<Vec<_>>().join(", ")
}

#[track_caller]
pub fn assert_fails<T: std::fmt::Debug>(result: Result<T>, expected: ErrorCode) {
    let error = result.unwrap_err();
    assert_eq!(error.get_code(), expected, "{error}");
}

/// Syncs `clones` until they have all commits, and checks that they and a new clone are identical.
#[track_caller]
pub fn assert_converged(remote: &Remote, clones: &[&TestClone]) {
    for clone in clones.iter().chain(clones) {
        clone.sync();
    }
    let fresh = remote.create_clone("convergence-check");
    for clone in clones {
        assert_eq!(clone.get_root(), fresh.get_root());
        assert_eq!(clone.count_unpushed(), 0);
        assert_eq!(clone.verify().unwrap().root_hash, fresh.get_root());
    }
    std::fs::remove_dir_all(fresh.get_directory()).unwrap();
}
