//! Pins the IDs of commits and entries. A change of one of these values is a format change.

use anabranch_base::{Record, decode, encode};
use anabranch_history::{Amendment, AmendmentKind, Commit, CommitContent, Entry, TableWrites};

use crate::fixture::{Database, merge};

#[test]
fn commits_and_entries_of_release_0_1_0_keep_their_bytes_and_ids() {
    const ENTRY_ID: &str = "62c9217fa0df79f016ce8a652c42f37e8fdafbd6410089c5dbcf105f3fac76d5";
    let bytes = include_bytes!("../data/commits-0.1.0.bin");
    let commits: Vec<Commit> = decode("commits", bytes).unwrap();
    assert_eq!(encode(&commits), bytes);
    assert_eq!(
        commits.iter().map(|commit| commit.id().to_string()).collect::<Vec<_>>(),
        [
            "99a9b18553535a60f82c8570102e83e5ca9b0a1635ca7a0cbc34abb18cd5d37e",
            "e2d712f4df585c656b8275000b6440ad703ff68c29bbf2c41cfa325aa6913f6f",
            "6634702d5feae1d7161a4878e8a5d5ceb6bbf8ad69b3d2f2452daa54a5d802b9",
            ENTRY_ID
        ]
    );
    let is_legacy = |commit: &Commit| match &commit.changesets[0].tables[0].1 {
        TableWrites::Rows(writes) => writes[0].kind.is_legacy(),
        TableWrites::Bulk(write) => write.is_legacy,
    };
    assert!(commits[..3].iter().all(is_legacy));
    let entry = Entry::from_record(include_bytes!("../data/entry-0.1.0.bin")).unwrap();
    assert_eq!(entry.compute_reference().id.to_string(), ENTRY_ID);
    let rewritten = Entry::from_record(&entry.to_record()).unwrap();
    assert_eq!(rewritten.compute_reference().id.to_string(), ENTRY_ID);
}

#[test]
fn commit_is_delimited_in_an_entry_and_nowhere_else() {
    let entry = Entry::from_record(include_bytes!("../data/entry-0.1.0.bin")).unwrap();
    let commit = &entry.commits[0].commit;
    assert_eq!(commit.as_bytes(), encode(commit));
    let delimited = encode(&(6u8, commit.as_bytes()));
    assert!(entry.to_record().windows(delimited.len()).any(|bytes| bytes == delimited));
    // A push in that form would bypass the limit on its decoded size.
    assert!(decode::<Commit>("commit", &delimited).is_err());
}

#[test]
fn commit_with_an_amendment_of_a_bulk_write_decodes_to_itself() {
    let database = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY)").with_bulk_writes();
    let target = database.commit("INSERT INTO t VALUES (1)");
    let (kind, writes) = (AmendmentKind::Retract, target.changesets[0].clone());
    let amendments = vec![Amendment { target: target.id(), kind, writes }];
    let commit = Commit::new(CommitContent { amendments, ..CommitContent::default() });
    assert_eq!(Commit::from_record(&commit.to_record()).unwrap(), commit);
}

#[test]
fn commit_and_entry_ids_are_stable() {
    let old = Database::new("CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, n INTEGER MERGE SUM)");
    let old = old.execute("INSERT INTO t VALUES (1, 'x', 0), (2, 'y', 0)");
    let new = old.migrate("ALTER TABLE t REKEY id FROM (a)");
    let commit = Commit::new(CommitContent {
        author: "author".into(),
        time: 1_700_000_000_000_000,
        nonce: 7,
        message: "message".into(),
        ..CommitContent::clone(&new.commit("UPDATE t SET n = n + 1 WHERE a = 'x'"))
    });
    let late = old
        .commit("UPDATE t SET n = 5; DELETE FROM t WHERE id = 2; INSERT INTO t VALUES (3, 'z', 0)");
    let entry = merge(&new.history, &new.branch, &[commit.clone(), late], &[]).entry;

    let commit = Commit::from_record(&commit.to_record()).unwrap();
    let entry = Entry::from_record(&entry.to_record()).unwrap();
    assert_eq!(
        [commit.id().to_string(), entry.compute_reference().id.to_string()],
        [
            "8c342558ec429e4f263c14cb8e21d8dc5ecc65a72fde2f9da613bb2284faa5f3",
            "7b8044603f5c184f3419ae6065c9a5d9eab84f19cbca5ede464245f10eb8c3c0"
        ]
    );
}
