//! The issues of the queue, and the check of what the agents were told.

use anyhow::{Result, ensure};
use serde::Deserialize;

use super::QueueOptions;

/// The priority of an issue is its ID times the first, modulo the second.
const PRIORITY_FACTOR: i64 = 7919;
const PRIORITY_COUNT: i64 = 101;

/// An issue that an agent was given by an attempt that ran from `start` to `end`.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Claim {
    pub agent: usize,
    pub id: i64,
    pub start: u64,
    pub end: u64,
}

#[derive(Debug, PartialEq, Deserialize)]
pub struct FinalRow {
    id: i64,
    assignee: Option<String>,
    status: String,
    claim_count: i64,
}

pub fn format_agent_name(index: usize) -> String {
    format!("agent-{index}")
}

pub fn format_issue_insert(issue_count: usize) -> String {
    format!(
        "INSERT INTO issues (id, priority, title)
         WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {issue_count})
         SELECT i, i % {PRIORITY_COUNT} * {PRIORITY_FACTOR} % {PRIORITY_COUNT},
           'The title of the issue with the number ' || i FROM n"
    )
}

fn get_rank(claim: &Claim) -> (i64, i64) {
    (claim.id * PRIORITY_FACTOR % PRIORITY_COUNT, claim.id)
}

/// `rows` are in the order of their IDs.
pub fn check_claims(options: &QueueOptions, claims: &[Claim], rows: &[FinalRow]) -> Result<()> {
    let status = if options.closes_issues { "closed" } else { "claimed" };
    check_rows(claims, rows, options.issue_count, status).and(check_order(claims))
}

fn check_rows(claims: &[Claim], rows: &[FinalRow], issue_count: usize, status: &str) -> Result<()> {
    let mut claims = claims.to_vec();
    claims.sort_by_key(|claim| claim.id);
    for (claim, row) in claims.iter().zip(rows) {
        let (assignee, status) = (Some(format_agent_name(claim.agent)), status.to_owned());
        let expected = FinalRow { id: claim.id, assignee, status, claim_count: 1 };
        ensure!(*row == expected, "the claims in the order of IDs have {claim:?} beside {row:?}");
    }
    let counts = [claims.len(), rows.len()];
    ensure!(counts == [issue_count; 2], "{issue_count} issues have {counts:?} claims and rows");
    Ok(())
}

/// Fails if a claim has ended before the start of one that got an earlier issue of the queue.
fn check_order(claims: &[Claim]) -> Result<()> {
    let mut claims = claims.to_vec();
    claims.sort_by_key(get_rank);
    let Some(mut last_started) = claims.first() else { return Ok(()) };
    for claim in &claims {
        ensure!(claim.end >= last_started.start, "{claim:?} has overtaken {last_started:?}");
        last_started = std::cmp::max_by_key(last_started, claim, |claim| claim.start);
    }
    Ok(())
}

#[test]
fn check_finds_each_kind_of_wrong_answer() {
    let create_row = |id, claim_count| FinalRow {
        id,
        assignee: Some(format_agent_name(0)),
        status: "closed".into(),
        claim_count,
    };
    let check = |claims: &[Claim], claim_count| {
        let rows = [create_row(1, claim_count), create_row(2, 1)];
        check_rows(claims, &rows, 2, "closed").and(check_order(claims)).is_ok()
    };
    let first = Claim { agent: 0, id: 1, start: 10, end: 20 };
    let second = Claim { id: 2, start: 5, end: 15, ..first };
    assert!(check(&[second, first], 1));
    assert!(!check(&[first, second], 2));
    assert!(!check(&[first], 1));
    assert!(!check(&[first, first, second], 1));
    assert!(!check(&[first, Claim { agent: 1, ..second }], 1));
    assert!(!check(&[first, Claim { end: 9, ..second }], 1));
}
