//! A pool of connections recovers after a migration.

use std::process::Command;

use tokio_postgres::Client;

use crate::external_drivers::{get_driver_path, get_script_path, run_driver};
use crate::support::{TestServer, query_text};

const QUERY: &str = "SELECT count(*) FROM events";

async fn is_open(client: &Client) -> bool {
    client.simple_query("SHOW schema_version").await.is_ok()
}

#[tokio::test]
async fn outdated_connection_closes_at_a_health_check_or_its_second_error() {
    let server = TestServer::start();
    let (unchecked, mut checked) = (server.connect().await, Vec::new());
    for check in ["", "SELECT 1"] {
        let client = server.connect().await;
        client.simple_query(check).await.unwrap();
        checked.push((client, check));
    }
    server.migrate();
    for (client, check) in checked {
        assert!(client.simple_query(check).await.is_err() && !is_open(&client).await, "{check}");
    }
    assert_eq!(query_text(&unchecked, QUERY).await, "VC001");
    assert!(is_open(&unchecked).await);
    assert!(unchecked.simple_query(QUERY).await.is_err() && !is_open(&unchecked).await);
    assert_eq!(query_text(&server.connect().await, QUERY).await, "5000");
}

#[test]
#[ignore = "needs the programs that .ci/install-drivers installs"]
fn pools_of_python_libraries_recover() {
    let mut command = Command::new(get_driver_path("venv/bin/python"));
    let output = run_driver(&TestServer::start(), command.arg(get_script_path("pools.py")));
    let expected = "migrate\nchecked psycopg_pool 0\nchecked SQLAlchemy 0\npsycopg_pool 2\nSQLAlchemy 2\nasyncpg 1\n";
    assert_eq!(output, expected);
}
