//! The seeded tracker data set.
//!
//! Each row is a pure function of the seed, the table and the row's index. Generation therefore
//! parallelizes, and the checker can regenerate any row without storing the data.

pub mod row;
pub mod schema;

use std::fmt::{self, Display};
use std::io::Write;
use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

use self::row::Row;
use self::schema::{Profile, Table};
use crate::random::{Random, Stream};
use crate::time::{SECOND, check_interrupt};

/// Generated history covers 2025-01-01 up to this time, 2026-01-01; a run's rows follow it.
pub const HISTORY_END: u64 = 1_767_225_600 * SECOND;
const HISTORY_LENGTH: u64 = 365 * 86_400 * SECOND;
const BATCH_ROW_COUNT: u64 = 4096;
const ACTOR_COUNT: u64 = 3400;
const EVENT_KINDS: [&str; 6] =
    ["updated", "updated", "status_changed", "commented", "label_added", "closed"];

/// Microseconds since the Unix epoch, displayed as the product displays a TIMESTAMP.
#[derive(Clone, Copy)]
pub struct Timestamp(pub u64);

impl Display for Timestamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = jiff::Timestamp::from_microsecond(self.0 as i64).map_err(|_| fmt::Error)?;
        write!(formatter, "{time:.6}")
    }
}

/// The primary key of the generated issue with this index.
#[derive(Clone, Copy)]
pub struct IssueId(pub u64);

impl Display for IssueId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // Multiplication by an odd number permutes the 32-bit integers.
        write!(formatter, "is-{:08x}", (self.0 as u32).wrapping_mul(0x9e37_79b1))
    }
}

pub struct Dataset {
    pub profile: Profile,
    pub issue_count: u64,
    seed: u64,
    agent_count: u32,
    words: Vec<String>,
}

impl Dataset {
    /// Divides `row_count` over issues, dependencies, comments and events at 1 : 3 : 6 : 50.
    pub fn new(profile: Profile, row_count: u64, agent_count: u32, seed: u64) -> Self {
        let mut random = Random::new(seed, Stream::Words, 0);
        let mut generate_word = || -> String {
            let syllable_count = 1 + random.draw_below(4);
            let mut draw_letter = |letters: &[u8]| char::from(*random.choose_item(letters));
            (0..syllable_count)
                .flat_map(|_| [draw_letter(b"bcdfghklmnprstvz"), draw_letter(b"aeiou")])
                .collect()
        };
        let words = (0..8192).map(|_| generate_word()).collect();
        Self { profile, issue_count: (row_count / 60).max(2), seed, agent_count, words }
    }

    pub fn get_row_count(&self, table: Table) -> u64 {
        match table {
            Table::Issues => self.issue_count,
            Table::Dependencies => self.issue_count * 3,
            Table::Comments => self.issue_count * 6,
            Table::Events => self.issue_count * 50,
            Table::Agents => self.agent_count.into(),
        }
    }

    /// Returns `created_at` of row `index`. It increases with `index`.
    pub fn get_creation_time(&self, table: Table, index: u64) -> Timestamp {
        let interval = HISTORY_LENGTH / self.get_row_count(table);
        Timestamp(HISTORY_END - HISTORY_LENGTH + index * interval)
    }

    /// Issues in this range are open and unassigned.
    pub fn get_open_issues(&self) -> Range<u64> {
        self.issue_count / 2..self.issue_count
    }

    /// Whether event `index` equals its predecessor apart from `id`. Only odd indexes do.
    pub fn is_duplicate_event(&self, index: u64) -> bool {
        index % 2 == 1 && Random::new(self.seed, Stream::Duplicate, index).draw_bool(0.02)
    }

    pub fn get_commented_issue(&self, comment_index: u64) -> u64 {
        let mut random = Random::new(self.seed, Stream::Comment, comment_index);
        self.draw_recent_issue(&mut random, Table::Comments, comment_index)
    }

    /// Returns the number of generated comments of each issue.
    pub fn count_comments(&self) -> Vec<u32> {
        let mut comment_counts = vec![0; self.issue_count as usize];
        for index in 0..self.get_row_count(Table::Comments) {
            comment_counts[self.get_commented_issue(index) as usize] += 1;
        }
        comment_counts
    }

    /// Draws an issue that existed when row `index` was created, most often a recent one.
    fn draw_recent_issue(&self, random: &mut Random, table: Table, index: u64) -> u64 {
        let newest = index / (self.get_row_count(table) / self.issue_count);
        newest - random.draw_skewed(newest + 1)
    }

    fn write_words(&self, random: &mut Random, mean_length: u64, output: &mut Vec<u8>) {
        let end = output.len() + (mean_length / 2 + random.draw_below(mean_length)) as usize;
        loop {
            let word = &self.words[random.draw_skewed(self.words.len() as u64) as usize];
            output.extend_from_slice(word.as_bytes());
            if output.len() >= end {
                return;
            }
            output.push(b' ');
        }
    }

    /// Returns words and spaces, which need no escaping in SQL.
    pub fn generate_text(&self, random: &mut Random, mean_length: u64) -> String {
        let mut text = Vec::new();
        self.write_words(random, mean_length, &mut text);
        String::from_utf8(text).expect("words are ASCII")
    }

    /// Returns the mean length of the text in an event's `old_value` and `new_value`.
    pub fn get_event_text_length(&self) -> u64 {
        if self.profile == Profile::Wide { 345 } else { 40 }
    }

    /// Replaces `row` with the cells named by `Table::get_generated_columns`.
    pub fn generate_row(&self, table: Table, index: u64, row: &mut Row) {
        row.clear();
        match table {
            Table::Issues => self.generate_issue(index, row),
            Table::Dependencies => self.generate_dependency(index, row),
            Table::Comments => self.generate_comment(index, row),
            Table::Events => self.generate_event(index, row),
            Table::Agents => [index, 0, 0, 0].into_iter().for_each(|cell| row.push_value(cell)),
        }
    }

    fn generate_issue(&self, index: u64, row: &mut Row) {
        let random = &mut Random::new(self.seed, Stream::Issue, index);
        let is_open = self.get_open_issues().contains(&index);
        let created_at = self.get_creation_time(Table::Issues, index);
        row.push_value(IssueId(index));
        row.push_with(|cell| self.write_words(random, 40, cell));
        row.push_with(|cell| self.write_words(random, 4 * self.get_event_text_length(), cell));
        row.push_value(if is_open { "open" } else { "closed" });
        row.push_value(random.draw_below(5));
        if is_open {
            row.push_null();
        } else {
            push_actor(random, row);
        }
        row.push_value(created_at);
        row.push_value(Timestamp(created_at.0 + random.draw_skewed(HISTORY_END - created_at.0)));
        row.push_value(random.draw_skewed(1000));
    }

    fn generate_dependency(&self, index: u64, row: &mut Row) {
        let random = &mut Random::new(self.seed, Stream::Dependency, index);
        row.push_value(IssueId(index / 3));
        row.push_value(IssueId(self.draw_recent_issue(random, Table::Dependencies, index)));
        row.push_value(random.choose_item(&["blocks", "parent-child", "related"]));
        push_actor(random, row);
        row.push_value(self.get_creation_time(Table::Dependencies, index));
    }

    fn generate_comment(&self, index: u64, row: &mut Row) {
        let random = &mut Random::new(self.seed, Stream::Comment, index);
        row.push_value(IssueId(self.draw_recent_issue(random, Table::Comments, index)));
        push_actor(random, row);
        row.push_with(|cell| self.write_words(random, 120, cell));
        row.push_value(self.get_creation_time(Table::Comments, index));
    }

    fn generate_event(&self, index: u64, row: &mut Row) {
        let id = Random::new(!self.seed, Stream::Event, index).draw_u64();
        let index = index - u64::from(self.is_duplicate_event(index));
        let random = &mut Random::new(self.seed, Stream::Event, index);
        row.push_value(format_args!("{id:016x}"));
        row.push_value(IssueId(self.draw_recent_issue(random, Table::Events, index)));
        row.push_value(random.choose_item(&EVENT_KINDS));
        push_actor(random, row);
        for null_probability in [0.3, 0.0] {
            if random.draw_bool(null_probability) {
                row.push_null();
                continue;
            }
            row.push_with(|cell| {
                cell.extend_from_slice(b"{\"title\":\"");
                self.write_words(random, self.get_event_text_length(), cell);
                cell.extend_from_slice(b"\"}");
            });
        }
        row.push_value(self.get_creation_time(Table::Events, index));
    }

    /// Writes `table` as CSV with a header, generating batches in parallel in bounded memory.
    pub fn write_csv(&self, table: Table, output: &mut (impl Write + Send)) -> Result<()> {
        writeln!(output, "{}", table.get_generated_columns())?;
        let row_count = self.get_row_count(table);
        let generate_batch = |&start: &u64| {
            let (mut csv, mut row) = (Vec::new(), Row::default());
            for index in start..row_count.min(start + BATCH_ROW_COUNT) {
                self.generate_row(table, index, &mut row);
                row.write_csv(&mut csv);
            }
            csv
        };
        let starts: Vec<u64> = (0..row_count).step_by(BATCH_ROW_COUNT as usize).collect();
        let mut batches: Vec<Vec<u8>> = Vec::new();
        // Each round writes the previous round's batches; the empty last round only writes.
        for round in starts.chunks(64).chain([&[][..]]) {
            check_interrupt()?;
            let (write_result, next_batches) = rayon::join(
                || batches.iter().try_for_each(|batch| output.write_all(batch)),
                || round.par_iter().map(generate_batch).collect(),
            );
            write_result?;
            batches = next_batches;
        }
        Ok(output.flush()?)
    }
}

fn push_actor(random: &mut Random, row: &mut Row) {
    row.push_value(format_args!("agent-{}", random.draw_skewed(ACTOR_COUNT)));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn generate_events(profile: Profile, seed: u64) -> Vec<Row> {
        let (mut csv, mut rows) = (Vec::new(), Vec::new());
        Dataset::new(profile, 24_000, 1, seed).write_csv(Table::Events, &mut csv).unwrap();
        row::read_csv(&csv[..], |row| rows.push(row.clone())).unwrap();
        rows.split_off(1)
    }

    #[test]
    fn events_have_the_specified_mean_size() {
        for (profile, expected) in [(Profile::Standard, 150..175), (Profile::Wide, 670..730)] {
            let rows = generate_events(profile, 1);
            let cells = rows.iter().flat_map(Row::iter_cells).flatten();
            let mean_size = cells.map(<[u8]>::len).sum::<usize>() / rows.len();
            assert!(expected.contains(&mean_size), "{profile:?}: {mean_size}");
        }
    }

    #[test]
    fn events_are_time_ordered_with_unique_ids_and_one_percent_duplicates() {
        let mut rows = generate_events(Profile::Standard, 1);
        let ids: BTreeSet<_> = rows.iter().map(|row| row.iter_cells().next()).collect();
        assert_eq!(ids.len(), 20_000);
        assert!(rows.is_sorted_by_key(|row| row.iter_cells().last()));
        rows.iter_mut().for_each(Row::remove_first_cell);
        let duplicate_count = 20_000 - rows.iter().collect::<BTreeSet<_>>().len();
        assert!((160..240).contains(&duplicate_count), "{duplicate_count}");
    }

    #[test]
    fn the_seed_determines_the_rows() {
        let rows = generate_events(Profile::Standard, 1);
        assert!(rows == generate_events(Profile::Standard, 1));
        assert!(rows != generate_events(Profile::Standard, 2));
        assert_eq!(Timestamp(HISTORY_END).to_string(), "2026-01-01T00:00:00.000000Z");
    }
}
