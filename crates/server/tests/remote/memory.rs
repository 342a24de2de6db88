//! Requests that are short on the wire and large in memory.

use anabranch_base::ErrorCode;
use anabranch_history::{Changeset, Commit, CommitContent, TableWrites};
use anabranch_protocol::PushVerdict;
use anabranch_server::Limits;
use anabranch_server::testing::TestCluster;
use anabranch_table::{SchemaVersion, TableId};

use crate::clone::TestClone;
use crate::{clone_tracker, create_tracker};

fn start_cluster() -> TestCluster {
    let limits = Limits { request_memory_mib: 128, cache_mib: 64, ..Limits::default() };
    TestCluster::start_with(1, false, limits)
}

/// Asserts that one attempt is refused with `expected_message`, and that the remote still works.
#[track_caller]
fn assert_too_large(clone: &mut TestClone, commits: &[Commit], expected_message: &str) {
    let error = clone.sync(commits).unwrap_err();
    assert_eq!((error.get_code(), error.may_have_been_delivered()), (ErrorCode::Limit, false));
    assert!(error.to_string().contains(expected_message), "{error}");
    clone.write("INSERT INTO issues (id) VALUES (1)");
    assert_eq!(clone.query_integer("SELECT count(*) FROM issues"), 1);
}

#[test]
fn request_that_decodes_to_many_times_its_length_is_refused() {
    let cluster = start_cluster();
    let tables = vec![(TableId(1), TableWrites::Rows(Vec::new())); 200_000];
    let changesets = vec![Changeset { version: SchemaVersion(1), tables }];
    let commit = Commit::new(CommitContent { changesets, ..CommitContent::default() });
    let expected = "the decoded request exceeds the limit of 13421772 bytes";
    assert_too_large(&mut create_tracker(&cluster), &[commit], expected);
}

#[test]
fn commits_whose_ancestors_take_quadratic_space_are_refused() {
    let cluster = start_cluster();
    let create_commit =
        |nonce, parents| Commit::new(CommitContent { nonce, parents, ..CommitContent::default() });
    let mut commits: Vec<_> = (0..4000).map(|nonce| create_commit(nonce, Vec::new())).collect();
    let merge = create_commit(0, commits.iter().map(Commit::to_parent).collect());
    let children = (0..4000).map(|nonce| create_commit(nonce, vec![merge.to_parent()]));
    commits.extend([merge.clone()].into_iter().chain(children));
    assert_too_large(&mut create_tracker(&cluster), &commits, "more than 33554432 bytes");
}

#[test]
fn long_entry_is_left_out_of_a_page_and_served_alone() {
    let cluster = start_cluster();
    let (mut writer, reader) = (create_tracker(&cluster), clone_tracker(&cluster));
    let mut content = CommitContent::clone(&writer.commit("INSERT INTO issues (id) VALUES (2)"));
    content.message = "x".repeat(8 << 20);
    let commits = [Commit::new(content)];
    writer.write("INSERT INTO issues (id) VALUES (1)");
    let Some(PushVerdict::Accepted(long, ..)) = writer.sync(&commits).unwrap() else {
        panic!("the long commit was refused");
    };
    let get_page = |first| reader.client.get_entries("main", first..=long.index).unwrap();
    assert_eq!(get_page(long.index - 1).len(), 1);
    assert_eq!(get_page(long.index)[0].compute_reference(), long);
}
