//! Writes the rows of a table in key order, in a form that an import reads back exactly.

use std::fmt::Write as _;
use std::io::{self, BufWriter, Write};

use anabranch_table::{AsValueRef, RowReader, Snapshot, ValueRef};
use anabranch_tree::NodeStore;

use crate::import::find_table;
use crate::{Format, Result, csv, json_lines};

const BUFFER_LENGTH: usize = 256 << 10;

/// Writes the visible columns of every row of the table named `table_name` to `output`, and
/// returns the number of rows.
pub fn export_rows(
    nodes: &NodeStore,
    snapshot: &Snapshot,
    table_name: &str,
    output: impl Write,
    format: Format,
) -> Result<u64> {
    let table = find_table(snapshot, table_name)?;
    let mut output = BufWriter::with_capacity(BUFFER_LENGTH, output);
    let hidden_index = table.get_hidden_key_index();
    let visible = table.list_visible_columns();
    let names: Vec<_> = visible.map(|(_, column)| ValueRef::Text(&column.name)).collect();
    let mut text_buffer = String::new();
    if format != Format::JsonLines {
        write_csv_record(&mut output, &names, format.get_delimiter(), &mut text_buffer)?;
    }
    let (rows, mut reader) = (snapshot.get_rows_tree(table.id), RowReader::new(&table));
    let mut entries = rows.scan(nodes);
    while let Some((key, value)) = entries.next()? {
        let mut cells = reader.read_row(key, value)?.get_cells()?;
        if let Some(index) = hidden_index {
            cells.remove(index);
        }
        match format {
            Format::JsonLines => write_json_object(&mut output, &names, &cells)?,
            _ => write_csv_record(&mut output, &cells, format.get_delimiter(), &mut text_buffer)?,
        }
    }
    output.flush()?;
    Ok(rows.len())
}

/// Writes `cells` as one line of CSV. `text_buffer` is scratch space that calls may share.
pub fn write_csv_record(
    output: &mut impl Write,
    cells: &[impl AsValueRef],
    delimiter: u8,
    text_buffer: &mut String,
) -> io::Result<()> {
    for (position, cell) in cells.iter().map(AsValueRef::as_value_ref).enumerate() {
        if position > 0 {
            output.write_all(&[delimiter])?;
        }
        match cell {
            ValueRef::Null => {}
            ValueRef::Text(text) | ValueRef::Json(text) => {
                csv::write_field(output, text, delimiter)?
            }
            _ => {
                text_buffer.clear();
                write!(text_buffer, "{cell}").map_err(io::Error::other)?;
                csv::write_field(output, text_buffer, delimiter)?;
            }
        }
    }
    output.write_all(b"\n")
}

fn write_json_object(
    output: &mut impl Write,
    names: &[ValueRef<'_>],
    cells: &[ValueRef<'_>],
) -> io::Result<()> {
    for (position, (&name, &cell)) in names.iter().zip(cells).enumerate() {
        output.write_all(if position == 0 { b"{" } else { b"," })?;
        json_lines::write_value(output, name)?;
        output.write_all(b":")?;
        json_lines::write_value(output, cell)?;
    }
    output.write_all(b"}\n")
}
