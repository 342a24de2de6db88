//! The rule on inserts that have moved to another ordinal of their content key.
//!
//! A move retracts the insert and adds a [`WriteKind::Copy`]. The insert and its copies are *instances* of one
//! row. Two retractions count once, so the status of one instance does not show that the row has moved twice,
//! or that a revert has missed its copy.

use anabranch_table::{RowId, SchemaVersion, TableSchema};
use itertools::Itertools;

use super::key_check::KeyCheck;
use super::target_history::TargetHistory;
use super::violation::{Rule, Violation, Witness};
use crate::merge::amended::AmendedWrite;
use crate::merge::cell::DecodedWrite;
use crate::merge::writes::WriteReader;
use crate::stamp::Stamp;
use crate::{Result, WriteKind, WriteTarget};

/// An insert or one of its copies.
pub(crate) struct Instance {
    pub key: WriteTarget,
    pub write: DecodedWrite,
    history: TargetHistory,
}

impl Instance {
    pub fn get_amended(&self) -> Option<&AmendedWrite> {
        self.history.find_amended(&self.write)
    }

    pub fn is_effective(&self) -> bool {
        self.history.is_effective(&self.write, |_| true)
    }

    /// Returns whether it is in effect in the state that the commit `author` produced.
    pub fn is_effective_for(&self, author: &Stamp) -> bool {
        self.history.is_effective(&self.write, |stamp| author.includes(stamp))
    }

    fn to_witness(&self) -> Witness<'_> {
        Witness { stamp: &self.write.stamp, amended: self.get_amended() }
    }
}

impl WriteReader<'_> {
    /// Returns the insert that `write` is a copy of, or else `write`. Its author chose the row's parents.
    pub(super) fn find_moved_insert(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        write: DecodedWrite,
    ) -> Result<DecodedWrite> {
        let (WriteKind::Copy(identity), Some(key)) = (write.write.kind, &write.write.original_key)
        else {
            return Ok(write);
        };
        let (row, position) = (RowId { table: table.id, key: key.clone() }, write.stamp.position);
        let history = self.read_key(version, &row, position)?;
        let mut inserts = history.writes.iter().filter(|it| it.stamp.position < position);
        match inserts.rfind(|insert| insert.get_copy_identity(&row) == identity) {
            Some(insert) => self.find_moved_insert(version, table, insert.clone()),
            None => Ok(write),
        }
    }

    /// Returns the instances of the row that `insert` is one of, in effect or not.
    pub fn list_instances(
        &self,
        version: SchemaVersion,
        table: &TableSchema,
        insert: &DecodedWrite,
    ) -> Result<Vec<Instance>> {
        let first = self.find_moved_insert(version, table, insert.clone())?;
        let row = RowId { table: table.id, key: first.write.key.clone() };
        let (identity, position) = (first.get_copy_identity(&row), first.stamp.position);
        let copies = self.reader.list_copies(version, &identity, position + 1)?;
        let mut instances = Vec::new();
        for (stamp, row) in [(first.stamp, row)].into_iter().chain(copies) {
            let key = WriteTarget::from_key(version, row);
            let history = self.read_target(&key, stamp.position)?;
            let write = history.list_writes().find(|write| write.stamp == stamp).cloned();
            instances.extend(write.map(|write| Instance { key, write, history }));
        }
        Ok(instances)
    }
}

impl KeyCheck<'_> {
    /// Rule 6: at most one instance of a row is in effect, and none after a concurrent revert of the row.
    pub(super) fn check_moves(&mut self) -> Result<()> {
        let writes = self.history.list_key_writes().filter(|_| self.table.content_key.is_some());
        for insert in writes.filter(|it| it.write.is_plain_insert()) {
            let Some(amended) = insert.amended else { continue };
            // A merge has checked the other instances when it added the only retraction.
            if insert.is_effective() || amended.list_retractions().len() > 1 {
                let reader = self.rows.get_writes();
                self.check_instances(&reader.list_instances(
                    self.key.version,
                    self.table,
                    insert.write,
                )?)?;
            }
        }
        Ok(())
    }

    fn check_instances(&mut self, instances: &[Instance]) -> Result<()> {
        let mut effective = instances.iter().filter(|it| it.is_effective());
        let Some(kept) = effective.next() else { return Ok(()) };
        let deciding = kept.get_amended().into_iter().flat_map(AmendedWrite::list_commits);
        let deciding = deciding.chain([&kept.write.stamp]).collect_vec();
        let amended = instances.iter().filter_map(Instance::get_amended);
        let reverts = amended.flat_map(AmendedWrite::list_retractions).filter(|retraction| {
            !instances.iter().any(|it| it.is_effective_for(retraction))
                && !deciding.iter().any(|it| it.includes(retraction))
        });
        #[cfg(debug_assertions)]
        let (effective, reverts) = {
            let is_checked = |mutation| self.rows.history.mutation != Some(mutation);
            (
                effective
                    .filter(|_| is_checked(crate::Mutation::AcceptTwoInstances))
                    .collect_vec()
                    .into_iter(),
                reverts
                    .filter(|_| is_checked(crate::Mutation::IgnoreRevertOfMovedInsert))
                    .collect_vec()
                    .into_iter(),
            )
        };
        for other in effective.map(Instance::to_witness).chain(reverts.map(Witness::from_commit)) {
            let violation = Violation::new(Rule::DisputedKey, [kept.to_witness(), other]);
            self.report(violation.with_causes(instances.iter().map(|it| it.key.clone())))?;
        }
        Ok(())
    }
}
