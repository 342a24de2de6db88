//! A script for the remote commits at most once, and its rows are reported, wherever its clone fails.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anabranch_client::{ErrorCode, ResultSet};

use super::host::{Fault, Host, INITIAL_SEED, NEIGHBOR, VICTIM};
use crate::remote_scripts::{TAKE_ISSUE, describe_outcome, take_issue};
use crate::support::{TRACKER_ROWS, format_rows, run_with_both_stores};

#[test]
fn interrupted_script_commits_once_and_the_next_sync_returns_its_rows() {
    run_with_both_stores(|remote| {
        let create_host = |seed| {
            let host = Host::create(remote, seed, TRACKER_ROWS);
            host.create_clone(VICTIM).map(|_| host).unwrap()
        };
        // A fault can repeat a report, with the same ID and rows.
        let reported = RefCell::new(BTreeSet::new());
        let take = |host: &Host| {
            let (mut connection, mut rows) =
                (host.open_clone(VICTIM)?.connect_sql()?, ResultSet::default());
            let report = connection.execute_on_remote(
                TAKE_ISSUE,
                &["ada".into()],
                "Take",
                Some(1),
                &mut rows,
            )?;
            reported.borrow_mut().insert((report.push.unwrap().outcome_ids[0], format_rows(&rows)));
            Ok(())
        };
        let settle = |host: &Host| {
            let scripts = host.open_clone(VICTIM)?.try_sync()?.settled_scripts;
            reported.borrow_mut().extend(scripts.iter().map(|it| (it.id, describe_outcome(it))));
            Ok(())
        };
        let mut seen_cases = BTreeSet::new();
        for step in 0..=create_host(INITIAL_SEED).count_steps(take) {
            for fault in Fault::ALL {
                reported.take();
                let mut host = create_host(fault.derive_seed(step));
                let code = host.run_with_fault(fault, step, take).err().map(|it| it.get_code());
                let count_commits = |host: &Host| {
                    let neighbor = host.open_clone(NEIGHBOR).unwrap();
                    neighbor.sync();
                    neighbor.query("SELECT count(assignee) FROM issues")
                };
                let victim = host.open_clone(VICTIM).unwrap();
                let is_in_doubt = victim.get_status().unwrap().has_request_in_doubt;
                let has_pulled = victim.query("SELECT count(assignee) FROM issues") == "1";
                let context = format!("{fault:?} at step {step} gave {code:?}");
                seen_cases.insert((is_in_doubt, count_commits(&host)));
                drop(victim);

                // The sync that settles the request is interrupted too.
                let _ = host.run_with_fault(fault, step / 2, settle);
                settle(&host).unwrap();
                let (reported, commit_count) = (reported.take(), count_commits(&host));
                assert_eq!(
                    commit_count,
                    u8::from(is_in_doubt || has_pulled).to_string(),
                    "{context}"
                );
                let reported = Vec::from_iter(reported.into_iter().map(|(_, rows)| rows));
                assert_eq!(reported, vec!["a"; commit_count.parse().unwrap()], "{context}");
                assert!(code.is_some() || has_pulled && !is_in_doubt, "{context}");
                if let Fault::FullDisk | Fault::FailedSync = fault {
                    let denies_effect = code.is_some_and(|it| it != ErrorCode::InDoubt);
                    assert!(!denies_effect || commit_count == "0", "{context}");
                }
                seen_cases
                    .extend(reported.first().filter(|_| is_in_doubt).map(|it| (true, it.clone())));
                let victim = host.open_clone(VICTIM).unwrap();
                let next_issue = if commit_count == "1" { "b" } else { "a" };
                assert_eq!(take_issue(&victim, "ada").unwrap(), next_issue, "{context}");
            }
        }
        // Requests that were never recorded, lost replies, finished requests, and their settled rows.
        for (is_in_doubt, value) in [(false, "0"), (true, "1"), (false, "1"), (true, "a")] {
            assert!(seen_cases.contains(&(is_in_doubt, value.to_owned())), "{seen_cases:?}");
        }
    });
}
