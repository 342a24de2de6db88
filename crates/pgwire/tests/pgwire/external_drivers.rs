//! psql, psycopg 3 and node-postgres, which `.ci/install-drivers` installs.
//!
//! Each script prints the line `migrate`, and waits for a line on stdin while the clone migrates.

use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anabranch_pgwire::Certificate;

use crate::support::{PASSWORD, TestServer};

pub fn get_driver_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/drivers").join(name)
}

pub fn get_script_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/pgwire/drivers").join(name)
}

/// Runs `command` against `server`, and returns its stdout.
pub fn run_driver(server: &TestServer, command: &mut Command) -> String {
    command.env("PGHOST", "127.0.0.1").env("PGPORT", server.address.port().to_string());
    command.envs([("PGUSER", "ada"), ("PGDATABASE", "tracker"), ("PGPASSWORD", PASSWORD)]);
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let mut output = String::new();
    for line in BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap) {
        if line == "migrate" {
            server.migrate();
            writeln!(child.stdin.as_ref().unwrap()).unwrap();
        }
        output += line.trim_end();
        output.push('\n');
    }
    assert!(child.wait().unwrap().success(), "{output}");
    output
}

fn create_psql_command() -> Command {
    let mut command = Command::new("psql");
    command.args(["--no-psqlrc", "--no-align"]).env("LC_ALL", "C");
    command
}

#[test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
fn psql_describes_the_schema_and_crosses_a_migration() {
    let mut command = create_psql_command();
    let output =
        run_driver(&TestServer::start(), command.arg("-f").arg(get_script_path("psql.sql")));
    // psql 18 names the kind of relation in a title.
    let titles = ["List of tables", "List of views", "List of indexes"];
    let output = titles.iter().fold(output, |text, title| text.replace(title, "List of relations"));
    assert_eq!(output, include_str!("drivers/psql.expected"), "{output}");
}

/// Returns a server and its certificate.
fn start_server_with_tls() -> (TestServer, String) {
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (chain_pem, key_pem) = (generated.cert.pem(), generated.signing_key.serialize_pem());
    let certificate = Certificate { chain_pem: chain_pem.clone().into(), key_pem: key_pem.into() };
    (TestServer::start_with(Some(certificate), 10), chain_pem)
}

#[test]
fn server_with_a_certificate_requires_tls() {
    let (server, _) = start_server_with_tls();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let result = runtime.block_on(crate::support::connect_with(&server.create_config()));
    assert_eq!(crate::support::get_sqlstate(result), "28000");
}

#[test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
fn psql_verifies_the_certificate() {
    let (server, chain_pem) = start_server_with_tls();
    let certificate_path = server.directory.path().join("server.crt");
    std::fs::write(&certificate_path, chain_pem).unwrap();
    let mut command = create_psql_command();
    command.envs([("PGSSLMODE", "verify-full"), ("PGCHANNELBINDING", "require")]);
    command.env("PGSSLROOTCERT", certificate_path).args(["-tc", "SELECT * FROM events"]);
    assert_eq!(run_driver(&server, &mut command).lines().count(), 5000);
}

#[test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
fn psycopg_works_and_crosses_a_migration() {
    let create_command = || Command::new(get_driver_path("venv/bin/python"));
    let script = get_script_path("psycopg_client.py");
    assert_eq!(run_driver(&TestServer::start(), create_command().arg(script)), "migrate\ndone\n");
}

#[test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
fn node_postgres_works_and_crosses_a_migration() {
    let create_command = || {
        let mut command = Command::new("node");
        command.env("NODE_PATH", get_driver_path("node_modules"));
        command
    };
    let script = get_script_path("node_client.cjs");
    assert_eq!(run_driver(&TestServer::start(), create_command().arg(script)), "migrate\ndone\n");
}
