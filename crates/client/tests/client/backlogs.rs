//! Clones with very many or very large unpushed commits.

use anabranch_client::{ErrorCode, Options, ResetMode};

use crate::support::{INCREMENT, Remote, assert_converged, assert_fails};

const VIEW_COUNT: &str = "SELECT view_count FROM issues WHERE id = 'a'";

#[test]
fn any_number_of_failed_syncs_can_be_settled_and_delivered() {
    const COMMIT_COUNT: u64 = 1100;
    let remote = Remote::start_tracker();
    let clone = remote.create_clone("clone");
    let mut credentials = remote.cluster.get_credentials();
    credentials.token.push('0');
    let options = Options { credentials: Some(credentials), ..remote.get_options() };
    let unauthorized = remote.open_clone("clone", options);
    for _ in 0..COMMIT_COUNT {
        unauthorized.commit_sql(INCREMENT);
        assert_fails(unauthorized.try_sync(), ErrorCode::Unauthorized);
    }
    clone.reset("HEAD~1", ResetMode::Hard).unwrap();
    assert_eq!(clone.count_unpushed(), COMMIT_COUNT - 1);
    assert_converged(&remote, &[&clone]);
    assert_eq!(clone.query(VIEW_COUNT), (COMMIT_COUNT - 1).to_string());
}
