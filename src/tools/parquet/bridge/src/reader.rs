//! Reads the selected columns of a file in batches, and transposes them into rows.

use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::Arc;

use parquet::basic::{Repetition, Type as PhysicalType};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl, get_column_reader};
use parquet::data_type::DataType;
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::ParquetMetaData;
use parquet::file::serialized_reader::SerializedPageReader;

use crate::Host;
use crate::column_input::ColumnInput;
use crate::footer::read_footer;
use crate::shared_pages::{PageKey, SharedPageReader};
use crate::values::{
    Meaning, Tag, WORD_BYTES, append_bytes, append_int96, append_integer, append_word,
    resolve_meaning,
};

const BATCH_ROW_COUNT: u64 = 1024;

/// A top-level field of the schema.
pub struct Column {
    pub name: String,
    /// The index of its leaf and its meaning, or the name of its unsupported type.
    pub layout: std::result::Result<(usize, Meaning), String>,
    pub is_int96: bool,
    pub is_selected: bool,
}

fn check_row_count(actual_count: usize, expected_count: usize) -> Result<()> {
    if actual_count == expected_count {
        return Ok(());
    }
    Err(ParquetError::General("a column has fewer rows than its row group".to_string()))
}

trait ColumnCursor {
    fn skip_rows(&mut self, row_count: usize) -> Result<()>;
    fn read_batch(&mut self, row_count: usize) -> Result<()>;
    fn append_next_value(&mut self, output: &mut Vec<u8>);
}

struct TypedCursor<T: DataType, F> {
    reader: ColumnReaderImpl<T>,
    append_value: F,
    levels: Vec<i16>, // Empty for a required column.
    values: Vec<T::T>,
    row_index: usize,
    value_index: usize,
}

impl<T: DataType, F: Fn(&T::T, &mut Vec<u8>)> ColumnCursor for TypedCursor<T, F> {
    fn skip_rows(&mut self, row_count: usize) -> Result<()> {
        check_row_count(self.reader.skip_records(row_count)?, row_count)
    }

    fn read_batch(&mut self, row_count: usize) -> Result<()> {
        self.levels.clear();
        self.values.clear();
        (self.row_index, self.value_index) = (0, 0);
        let (read_count, _, _) =
            self.reader.read_records(row_count, Some(&mut self.levels), None, &mut self.values)?;
        check_row_count(read_count, row_count)
    }

    fn append_next_value(&mut self, output: &mut Vec<u8>) {
        if self.levels.get(self.row_index) == Some(&0) {
            append_word(Tag::Null, 0, output);
        } else {
            (self.append_value)(&self.values[self.value_index], output);
            self.value_index += 1;
        }
        self.row_index += 1;
    }
}

fn box_cursor<T: DataType>(
    reader: ColumnReaderImpl<T>,
    append_value: impl Fn(&T::T, &mut Vec<u8>) + 'static,
) -> Box<dyn ColumnCursor> {
    let (levels, values) = (Vec::new(), Vec::new());
    Box::new(TypedCursor { reader, append_value, levels, values, row_index: 0, value_index: 0 })
}

fn create_cursor(reader: ColumnReader, meaning: Meaning) -> Box<dyn ColumnCursor> {
    use ColumnReader::*;
    match reader {
        BoolColumnReader(reader) => {
            box_cursor(reader, |value, output| append_word(Tag::Bool, (*value).into(), output))
        }
        Int32ColumnReader(reader) => box_cursor(reader, move |value, output| {
            append_integer((*value).into(), (*value as u32).into(), meaning, output)
        }),
        Int64ColumnReader(reader) => box_cursor(reader, move |value, output| {
            append_integer(*value, *value as u64, meaning, output)
        }),
        Int96ColumnReader(reader) => box_cursor(reader, append_int96),
        FloatColumnReader(reader) => box_cursor(reader, |value, output| {
            append_word(Tag::Float, value.to_bits().into(), output)
        }),
        DoubleColumnReader(reader) => box_cursor(reader, |value, output| {
            append_word(Tag::Double, value.to_bits() as i64, output)
        }),
        ByteArrayColumnReader(reader) => {
            box_cursor(reader, move |value, output| append_bytes(value.data(), meaning, output))
        }
        FixedLenByteArrayColumnReader(reader) => {
            box_cursor(reader, move |value, output| append_bytes(value.data(), meaning, output))
        }
    }
}

pub struct Reader {
    pub host: Host,
    pub columns: Vec<Column>,
    pub output: Vec<u8>,
    file_id: usize,
    file_size: u64,
    metadata: ParquetMetaData,
    window_bytes: usize,
    group_end_rows: Vec<u64>,
    selected_rows: Range<u64>, // Without those of the batches that were read.
    cursors: Vec<Box<dyn ColumnCursor>>,
    unread_group_rows: Range<u64>, // Of `cursors`.
    unread_batch_row_count: usize,
}

impl Reader {
    pub fn open_file(
        host: Host,
        file_id: usize,
        file_size: u64,
        window_bytes: usize,
    ) -> Result<Self> {
        let metadata = read_footer(&ColumnInput::new(host, file_size, 64 << 10))?;
        let schema = metadata.file_metadata().schema_descr();
        let fields = schema.root_schema().get_fields();
        let mut columns: Vec<Column> = fields
            .iter()
            .map(|field| Column {
                name: field.name().to_string(),
                layout: Err("a list, map or struct".to_string()),
                is_int96: false,
                is_selected: false,
            })
            .collect();
        for (leaf_index, leaf) in schema.columns().iter().enumerate() {
            let index = schema.get_column_root_idx(leaf_index);
            let field = &fields[index];
            if field.is_primitive() && field.get_basic_info().repetition() != Repetition::REPEATED {
                columns[index].layout = resolve_meaning(leaf).map(|meaning| (leaf_index, meaning));
                columns[index].is_int96 = leaf.physical_type() == PhysicalType::INT96;
            }
        }
        let row_count: i128 =
            metadata.row_groups().iter().map(|group| i128::from(group.num_rows())).sum();
        if row_count != metadata.file_metadata().num_rows().into()
            || metadata.row_groups().iter().any(|group| group.num_rows() < 0)
        {
            let message = "the row counts of the footer and of its row groups differ";
            return Err(ParquetError::General(message.to_string()));
        }
        let group_end_rows = metadata.row_groups().iter().scan(0, |end_row, group| {
            *end_row += group.num_rows() as u64;
            Some(*end_row)
        });
        let group_end_rows = group_end_rows.collect();
        Ok(Self {
            host,
            columns,
            output: Vec::new(),
            file_id,
            file_size,
            metadata,
            window_bytes,
            group_end_rows,
            selected_rows: 0..0,
            cursors: Vec::new(),
            unread_group_rows: 0..0,
            unread_batch_row_count: 0,
        })
    }

    pub fn get_group_row_count(&self, index: usize) -> Option<i64> {
        self.metadata.row_groups().get(index).map(|group| group.num_rows())
    }

    pub fn find_metadata(&self, key: &[u8]) -> Option<&str> {
        let entries = self.metadata.file_metadata().key_value_metadata()?;
        let entry = entries.iter().find(|entry| entry.key.as_bytes() == key)?;
        Some(entry.value.as_deref().unwrap_or_default())
    }

    pub fn select_rows(&mut self, rows: Range<u64>) {
        self.selected_rows = rows;
        self.unread_batch_row_count = 0;
    }

    fn open_group(&mut self, index: usize) -> Result<()> {
        let group = self.metadata.row_group(index);
        let (end_row, row_count) = (self.group_end_rows[index], usize::try_from(group.num_rows())?);
        self.unread_group_rows = end_row - row_count as u64..end_row;
        self.cursors.clear();
        for column in self.columns.iter().filter(|column| column.is_selected) {
            let (leaf_index, meaning) = column.layout.clone().map_err(ParquetError::General)?;
            let chunk = group.column(leaf_index);
            if let Some(path) = chunk.file_path().filter(|path| !path.is_empty()) {
                let message = format!("the column {:?} is in another file, {path:?}", column.name);
                return Err(ParquetError::General(message));
            }
            let (offset, size) = chunk.byte_range();
            let end_offset = offset.saturating_add(size).min(self.file_size);
            let input = Arc::new(ColumnInput::new(self.host, end_offset, self.window_bytes));
            let pages = SerializedPageReader::new(input, chunk, row_count, None)?;
            let next_key =
                PageKey { file_id: self.file_id, group_index: index, leaf_index, page_index: 0 };
            let pages = Box::new(SharedPageReader { pages, next_key });
            let reader = get_column_reader(chunk.column_descr_ptr(), pages);
            self.cursors.push(create_cursor(reader, meaning));
        }
        Ok(())
    }

    /// Moves the cursors to `row`. Within their group they skip forward, which keeps their
    /// dictionaries and decompresses no page that lies wholly before `row`.
    fn seek_row(&mut self, row: u64) -> Result<()> {
        if !self.unread_group_rows.contains(&row) {
            self.open_group(self.group_end_rows.partition_point(|end_row| *end_row <= row))?;
        }
        let skipped_count = usize::try_from(row - self.unread_group_rows.start)?;
        if skipped_count > 0 {
            // Readers that begin at random columns decompress their shared pages in parallel.
            let hash = RandomState::new().hash_one(row) as usize;
            let first_index = hash % self.cursors.len().max(1);
            let (earlier, later) = self.cursors.split_at_mut(first_index);
            later
                .iter_mut()
                .chain(earlier)
                .try_for_each(|cursor| cursor.skip_rows(skipped_count))?;
        }
        Ok(())
    }

    /// Returns false after the selected rows.
    fn read_batch(&mut self) -> Result<bool> {
        let Range { start, end } = self.selected_rows;
        if start >= end {
            return Ok(false);
        }
        self.seek_row(start)?;
        let batch_end = end.min(self.unread_group_rows.end).min(start + BATCH_ROW_COUNT);
        (self.selected_rows.start, self.unread_group_rows.start) = (batch_end, batch_end);
        self.unread_batch_row_count = usize::try_from(batch_end - start)?;
        for cursor in &mut self.cursors {
            cursor.read_batch(self.unread_batch_row_count)?;
        }
        Ok(true)
    }

    /// Replaces `output`, and returns its row count. Each row begins with a zero byte, so that it
    /// has a size even without a selected column.
    pub fn read_rows(&mut self, mut min_bytes: usize) -> Result<u64> {
        self.output.clear();
        let mut row_count = 0;
        while self.output.len() < min_bytes
            && (self.unread_batch_row_count > 0 || self.read_batch()?)
        {
            self.output.push(0);
            for cursor in &mut self.cursors {
                let offset = self.output.len();
                cursor.append_next_value(&mut self.output);
                if self.output[offset] == Tag::Nanoseconds as u8 {
                    min_bytes = min_bytes.saturating_add(WORD_BYTES);
                }
            }
            self.unread_batch_row_count -= 1;
            row_count += 1;
        }
        Ok(row_count)
    }
}
