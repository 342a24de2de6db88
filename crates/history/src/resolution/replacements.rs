//! Undoes an update that is the net change of a delete and an insert.

use super::choice::Choice;
use super::sides::{Cells, SideWrite};
use crate::{Result, WriteKind};

impl Choice<'_> {
    /// Sets `undone` to the loser's writes since it last replaced the row `parent`, unless `undone`
    /// has a write of another commit.
    pub fn add_last_replacement(&self, parent: &Cells, undone: &mut Vec<SideWrite>) -> Result<()> {
        let mut writes = self.sides.list_writes(self.winner.to_opposite(), self.version, parent)?;
        let replacements = writes.iter().filter(|it| it.kind == WriteKind::Replacement);
        if let Some(last) = replacements.map(|it| &it.stamp).max_by_key(|it| it.position).cloned()
            && undone.iter().all(|it| it.stamp.id == last.id)
        {
            writes.retain(|it| it.stamp.includes(&last));
            *undone = writes;
        }
        Ok(())
    }
}
