//! Checks everything that a snapshot promises, without writing.

use anabranch_base::compute_hash;
use anabranch_tree::BulkContext;
use anabranch_tree::bulk::Stage;

use super::IndexEmitter;
use super::constraints::ConstraintScanner;
use crate::{AccessPath, Result, Snapshot, TableError, TableSchema, TableTrees, Violation};

impl Snapshot {
    /// Reads every node, row and index entry. Fails if a tree is damaged, a row is invalid or not
    /// canonical, or an index differs from its rows. Otherwise returns at most `limit` violations
    /// of UNIQUE constraints and foreign keys. CHECK constraints are not evaluated.
    pub fn verify(&self, context: &BulkContext, limit: usize) -> Result<Vec<Violation>> {
        self.schema.validate()?;
        for (&table, trees) in &self.tables {
            verify_table(context, self.schema.require_table(table)?, trees)?;
        }
        let mut scanner = ConstraintScanner::new(context, self, limit);
        self.schema.tables.values().try_for_each(|table| scanner.scan_table(table))?;
        Ok(scanner.violations)
    }
}

/// An index is compared with its rows through the sum of the hashes of its entries, which does not
/// depend on their order and so needs no sort.
fn verify_table(context: &BulkContext, table: &TableSchema, trees: &TableTrees) -> Result<()> {
    for (&id, tree) in &trees.indexes {
        table.get_index(id)?;
        tree.validate(context.nodes())?;
    }
    trees.rows.validate(context.nodes())?;

    let (mut job, index_ids) = (context.start_job(), table.list_index_ids());
    let stage = Stage::new(format!("verify {}", table.name));
    let rows = job.scan_tree(&stage, &trees.rows, |rows, _| {
        let mut emitter = IndexEmitter::new(table, &index_ids)?;
        let mut sums = vec![0; index_ids.len()];
        while let Some((key, value)) = rows.next()? {
            table.decode_untrusted_row(key, value)?;
            emitter.emit_entries(key, value, |position, entry| {
                sums[position] = add_entry_hash(sums[position], entry);
                Ok(())
            })?;
        }
        Ok::<_, TableError>(sums)
    })?;
    for (position, index) in table.indexes.iter().enumerate() {
        let tree = trees.get_tree(AccessPath::Index(index.id));
        let stage = Stage::new(format!("verify {}", index.name));
        let entries = job.scan_tree(&stage, &tree, |entries, _| {
            let mut sum = 0;
            while let Some((entry, value)) = entries.next()? {
                sum = add_entry_hash(sum, entry).wrapping_add(value.len() as u128);
            }
            Ok::<_, TableError>(sum)
        })?;
        let expected = rows.results.iter().map(|sums| sums[position]).fold(0, u128::wrapping_add);
        if entries.results.into_iter().fold(0, u128::wrapping_add) != expected {
            let (entry_count, row_count) = (tree.len(), trees.rows.len());
            return Err(TableError::InconsistentIndex {
                table: table.name.clone(),
                index: index.name.clone(),
                reason: format!("its {entry_count} entries are not those of the {row_count} rows"),
            });
        }
    }
    Ok(())
}

fn add_entry_hash(sum: u128, entry: &[u8]) -> u128 {
    let hash = compute_hash(entry);
    sum.wrapping_add(u128::from_le_bytes(std::array::from_fn(|index| hash[index])))
}
