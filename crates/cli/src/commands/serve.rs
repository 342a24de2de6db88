//! `serve`: a PostgreSQL wire endpoint for the clone.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anabranch_base::get_variable;
use anabranch_client::{FollowOptions, Options};
use anabranch_pgwire::{Certificate, ServeError, Server, ServerOptions, generate_password};
use serde_json::json;

use crate::context::Context;
use crate::daemon::DaemonSettings;
use crate::error::{CommandError, Result};
use crate::signals::register_stop_flag;

const PASSWORD_VARIABLE: &str = "ANABRANCH_SQL_PASSWORD";
/// That of a main thread, because SQLite recurses over the expressions of a migration.
const FOLLOWER_STACK_BYTES: usize = 8 << 20;

const EXAMPLES: &str = "\
Examples:
  anabranch serve    # prints a generated password
  ANABRANCH_SQL_PASSWORD=secret anabranch serve --listen 127.0.0.1:6543
  anabranch serve --follow --migrate --read-only    # a shared, current view
  anabranch serve --listen 0.0.0.0:5432 --tls-certificate server.crt --tls-key server.key";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The address to listen on. One that is not loopback needs TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:5432")]
    listen: String,
    /// The certificate chain, in PEM format. Clients must then use TLS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The certificate's private key, in PEM format
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// Refuse clients beyond this many
    #[arg(long, value_name = "N", default_value_t = 100)]
    max_connections: usize,
    /// Pull each commit as the remote acknowledges it
    #[arg(long)]
    follow: bool,
    /// With --follow, also apply the migrations that the remote publishes
    #[arg(long, requires = "follow")]
    migrate: bool,
    /// Refuse every write, including the version control functions
    #[arg(long)]
    read_only: bool,
}

pub fn run(arguments: Arguments, context: &mut Context) -> Result<()> {
    let options = Options {
        is_sql_read_only: arguments.read_only,
        defers_push_marks: true,
        ..context.create_options()?
    };
    let repository = context.open_repository_with(options)?;
    let daemon_user = repository.clone();
    let follower = arguments.follow.then(|| repository.clone());
    // This fails for a clone without a remote.
    follower.iter().try_for_each(|follower| follower.get_remote_client(None).map(drop))?;
    let certificate = match arguments.tls_certificate.zip(arguments.tls_key) {
        Some((chain_path, key_path)) => {
            Some(Certificate { chain_pem: read_file(&chain_path)?, key_pem: read_file(&key_path)? })
        }
        None => None,
    };
    let configured_password = get_variable(PASSWORD_VARIABLE);
    let is_generated = configured_password.is_none();
    let password = configured_password.unwrap_or_else(generate_password);
    let options = ServerOptions {
        password: &password,
        certificate,
        max_connection_count: arguments.max_connections,
    };
    let server = Server::bind(repository, &arguments.listen, options).map_err(convert_error)?;
    let should_stop = register_stop_flag()?;
    let url = format!("postgresql://anabranch@{}/anabranch", server.get_address());
    let output = &mut context.output;
    output.print_json(json!({"url": url, "password": is_generated.then_some(&password)}))?;
    output.print_line(format_args!("Listening on {url}"))?;
    if is_generated {
        output.print_line(format_args!("Password: {password}"))?;
    }
    // A script needs the URL while the server runs, and nothing after this point fails.
    output.get_raw_stdout().release()?;
    DaemonSettings::load()?.keep_daemon_running(daemon_user);
    if let Some(follower) = follower {
        let options = FollowOptions { remote: None, should_migrate: arguments.migrate };
        let should_stop = Arc::clone(&should_stop);
        // The exit may interrupt a pull or a migration, as it may interrupt any command.
        let builder = std::thread::Builder::new().stack_size(FOLLOWER_STACK_BYTES);
        builder.spawn(move || follower.keep_pulled(options, &should_stop))?;
    }
    server.run(&should_stop);
    Ok(())
}

fn read_file(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).map_err(|error| CommandError::from_file_error("read", path, &error))
}

fn convert_error(error: ServeError) -> CommandError {
    let converted = CommandError::new(error.get_code(), error.to_string());
    match error {
        ServeError::TlsRequired(_) => converted.with_hint("pass --tls-certificate and --tls-key"),
        ServeError::Listen { .. } => converted.with_hint("pass another address with --listen"),
        _ => converted,
    }
}
