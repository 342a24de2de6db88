//! The subcommands. Each module has its `Arguments` and a `run` function.

mod backup;
mod branch;
mod clone;
mod cluster;
mod commit;
mod completions;
mod conflicts;
mod daemon;
mod diff;
mod export;
mod fetch;
mod gc;
mod import;
mod init;
mod log;
mod merge;
mod migrate;
mod pull;
mod push;
mod remote;
mod reset;
mod resolve;
mod restore;
mod revert;
mod schema;
mod serve;
mod server;
mod show;
mod sql;
mod status;
mod switch;
mod sync;
mod token;
mod verify;
mod watch;

pub use self::gc::spawn_collector;
use crate::context::Context;
use crate::error::Result;
use crate::forwarding::Idempotence;

// With `defer`, only the selected command's arguments are built.
#[derive(clap::Subcommand)]
#[command(defer = true)]
pub enum Command {
    /// Create an empty database
    Init(init::Arguments),
    /// Copy a database from a remote
    Clone(clone::Arguments),
    /// Run SQL in one transaction, or start a shell
    Sql(sql::Arguments),
    /// Show the definitions of tables and views
    Schema(schema::Arguments),
    /// Insert the rows of a CSV, JSON Lines or SQLite file
    Import(import::Arguments),
    /// Write a table as CSV or JSON Lines
    Export(export::Arguments),
    /// Show the branch, the schema version and what is not yet pushed
    Status(status::Arguments),
    /// Record all uncommitted changes
    Commit(commit::Arguments),
    /// List commits, newest first
    Log(log::Arguments),
    /// Show a commit and its changes
    Show(show::Arguments),
    /// Show the rows and cells that differ
    Diff(diff::Arguments),
    /// List, create or delete branches
    Branch(branch::Arguments),
    /// Change the current branch
    Switch(switch::Arguments),
    /// Merge a branch into the current one
    Merge(merge::Arguments),
    /// Discard uncommitted changes or unpushed commits
    Reset(reset::Arguments),
    /// Undo a commit with a new one
    Revert(revert::Arguments),
    /// Push, then pull
    Sync(sync::Arguments),
    /// Send commits or migrations to the remote
    Push(push::Arguments),
    /// Merge the remote's commits into this clone
    Pull(pull::Arguments),
    /// Download commits without changing what this clone reads
    Fetch(fetch::Arguments),
    /// Print each commit that the remote acknowledges, as a line of JSON
    Watch(watch::Arguments),
    /// List the conflicts of a stopped merge, pull or sync
    Conflicts(conflicts::Arguments),
    /// Resolve conflicts
    Resolve(resolve::Arguments),
    /// Apply, rehearse or undo schema migrations
    Migrate(migrate::Arguments),
    /// Accept connections from PostgreSQL clients
    Serve(serve::Arguments),
    /// Check every hash, index and constraint
    Verify(verify::Arguments),
    /// Free the disk space of unreachable data
    Gc(gc::Arguments),
    /// Inspect, start or stop the fetch daemon of the clone's store
    Daemon(daemon::Arguments),
    /// Configure, inspect and administer remotes
    Remote(remote::Arguments),
    /// Create, list and revoke access tokens
    Token(token::Arguments),
    /// Copy a database and its history from a remote to a directory
    Backup(backup::Arguments),
    /// Create a database on a remote from a backup
    Restore(restore::Arguments),
    /// Set up a remote, or run one on this host
    Cluster(cluster::Arguments),
    /// Run one node of a remote in the foreground
    Server(server::Arguments),
    /// Print a shell's completion script
    Completions(completions::Arguments),
}

impl Command {
    /// Returns `None` for a command that must run in its own process, because it is usually long or
    /// reads stdin.
    pub fn classify_for_forwarding(&self) -> Option<Idempotence> {
        match self {
            Self::Status(_) | Self::Sync(_) => Some(Idempotence::Idempotent),
            Self::Pull(arguments) if !arguments.is_waiting() => Some(Idempotence::Idempotent),
            Self::Push(arguments) if arguments.is_ordinary() => Some(Idempotence::Idempotent),
            Self::Migrate(arguments) if arguments.is_ordinary() => Some(Idempotence::Idempotent),
            Self::Commit(_) => Some(Idempotence::NotIdempotent),
            Self::Sql(arguments) if arguments.has_script() => Some(Idempotence::NotIdempotent),
            _ => None,
        }
    }

    /// Returns false for maintenance, after which the user may copy or move the store, and for daemons.
    pub fn starts_daemon(&self) -> bool {
        match self {
            Self::Gc(_) | Self::Verify(_) | Self::Daemon(_) | Self::Serve(_) => false,
            Self::Fetch(arguments) => !arguments.is_daemon(),
            _ => true,
        }
    }

    pub fn run(self, context: &mut Context) -> Result<()> {
        match self {
            Self::Init(arguments) => init::run(arguments, context),
            Self::Clone(arguments) => clone::run(arguments, context),
            Self::Sql(arguments) => sql::run(arguments, context),
            Self::Schema(arguments) => schema::run(arguments, context),
            Self::Import(arguments) => import::run(arguments, context),
            Self::Export(arguments) => export::run(arguments, context),
            Self::Status(arguments) => status::run(arguments, context),
            Self::Commit(arguments) => commit::run(arguments, context),
            Self::Log(arguments) => log::run(arguments, context),
            Self::Show(arguments) => show::run(arguments, context),
            Self::Diff(arguments) => diff::run(arguments, context),
            Self::Branch(arguments) => branch::run(arguments, context),
            Self::Switch(arguments) => switch::run(arguments, context),
            Self::Merge(arguments) => merge::run(arguments, context),
            Self::Reset(arguments) => reset::run(arguments, context),
            Self::Revert(arguments) => revert::run(arguments, context),
            Self::Sync(arguments) => sync::run(arguments, context),
            Self::Push(arguments) => push::run(arguments, context),
            Self::Pull(arguments) => pull::run(arguments, context),
            Self::Fetch(arguments) => fetch::run(arguments, context),
            Self::Watch(arguments) => watch::run(arguments, context),
            Self::Conflicts(arguments) => conflicts::run(arguments, context),
            Self::Resolve(arguments) => resolve::run(arguments, context),
            Self::Migrate(arguments) => migrate::run(arguments, context),
            Self::Serve(arguments) => serve::run(arguments, context),
            Self::Verify(arguments) => verify::run(arguments, context),
            Self::Gc(arguments) => gc::run(arguments, context),
            Self::Daemon(arguments) => daemon::run(arguments, context),
            Self::Remote(arguments) => remote::run(arguments, context),
            Self::Token(arguments) => token::run(arguments, context),
            Self::Backup(arguments) => backup::run(arguments, context),
            Self::Restore(arguments) => restore::run(arguments, context),
            Self::Cluster(arguments) => cluster::run(arguments, context),
            Self::Server(arguments) => server::run(arguments, context),
            Self::Completions(arguments) => completions::run(arguments, context),
        }
    }
}
