//! Clones of which the remote keeps no record.

use anabranch_client::{CloneRequest, ErrorCode, SchemaVersion};
use anabranch_protocol::DEFAULT_BRANCH;

use super::{SELECT_NOTES, commit_note, publish_version, start_remote};
use crate::support::*;

#[test]
fn only_ephemeral_clones_are_unlisted_and_do_not_block_a_retirement() {
    for is_lazy in [false, true] {
        let (remote, founder) = start_remote();
        let request = CloneRequest { is_lazy, ..CloneRequest::default() };
        let recorded = remote.create_clone_with("recorded", request);
        remote.create_clone_with("sandbox", CloneRequest { is_ephemeral: true, ..request });
        let sandbox = remote.open_clone("sandbox", remote.get_options());
        assert!(sandbox.get_status().unwrap().is_ephemeral);
        commit_note(&sandbox, "delivered");
        sandbox.sync();
        sandbox.claim("INSERT INTO notes VALUES ('claimed')").unwrap();
        commit_note(&sandbox, "pending");
        publish_version(&founder, 2);
        assert_fails(sandbox.try_sync(), ErrorCode::SchemaVersion);

        let client = founder.get_remote_client(None).unwrap();
        let names = Vec::from_iter(client.list_clones().unwrap().into_iter().map(|it| it.name));
        assert_eq!(names, ["founder", "recorded"]);
        let retire = || client.retire_version(DEFAULT_BRANCH, SchemaVersion(1), false);
        let message = retire().unwrap_err().to_string();
        assert!(message.contains("1 known clone(s), among them [\"recorded\"]"), "{message}");
        recorded.migrate_from_remote();
        recorded.sync();
        retire().unwrap();
        assert_eq!(recorded.query(SELECT_NOTES), "claimed, delivered");
    }
}
