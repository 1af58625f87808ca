//! Reads a file's footer. Thrift skips a field whose type differs from its definition, but the
//! library decodes it. Writers have used ids of ColumnMetaData that the format assigned later, so
//! a footer that fails is read again without the fields that the reader does not need.

use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{FooterTail, ParquetMetaData, ParquetMetaDataReader};
use parquet::file::reader::{ChunkReader, Length};

use crate::column_input::ColumnInput;

/// FileMetaData.row_groups, RowGroup.columns and ColumnChunk.meta_data.
const COLUMN_METADATA_PATH: [i64; 3] = [4, 1, 3];
/// ColumnMetaData.dictionary_page_offset. Statistics and the offsets of indexes follow it.
const LAST_NEEDED_FIELD_ID: i64 = 11;
const MAX_DEPTH: usize = 64;
const TAIL_BYTES: usize = 8;

/// Copies a value of Thrift's compact protocol. Each method returns None for malformed input.
struct FooterFilter<'a> {
    input: &'a [u8],
    output: Vec<u8>,
    field_ids: Vec<i64>, // Of the enclosing fields.
}

impl FooterFilter<'_> {
    fn copy_bytes(&mut self, size: u64) -> Option<&[u8]> {
        let (bytes, rest) = self.input.split_at_checked(size.try_into().ok()?)?;
        self.input = rest;
        self.output.extend_from_slice(bytes);
        Some(bytes)
    }

    fn copy_varint(&mut self) -> Option<u64> {
        let size = self.input.iter().take(10).position(|byte| *byte < 0x80)? + 1;
        let bytes = self.copy_bytes(size as u64)?;
        Some(bytes.iter().rev().fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
    }

    fn copy_struct(&mut self, depth: usize) -> Option<()> {
        let mut field_id = 0i64;
        loop {
            let header = *self.input.first()?;
            self.input = &self.input[1..];
            let offset = self.output.len();
            if header == 0 {
                self.output.push(0);
                return Some(());
            }
            // The copy has absolute ids, which stay valid when a field is removed.
            self.output.push(header & 0x0f);
            if header >> 4 == 0 {
                field_id = i64::from(u16::try_from(self.copy_varint()?).ok()? / 2);
            } else {
                field_id += i64::from(header >> 4);
                let mut encoded_id = field_id * 2;
                while encoded_id >= 0x80 {
                    self.output.push(encoded_id as u8 | 0x80);
                    encoded_id >>= 7;
                }
                self.output.push(encoded_id as u8);
            }
            self.field_ids.push(field_id);
            // The type of a bool field is its value.
            if header & 0x0f > 2 {
                self.copy_value(header & 0x0f, depth + 1)?;
            }
            self.field_ids.pop();
            if self.field_ids == COLUMN_METADATA_PATH && field_id > LAST_NEEDED_FIELD_ID {
                self.output.truncate(offset);
            }
        }
    }

    fn copy_value(&mut self, value_type: u8, depth: usize) -> Option<()> {
        match value_type {
            _ if depth > MAX_DEPTH => None,
            1..=3 => self.copy_bytes(1).map(drop),
            4..=6 => self.copy_varint().map(drop),
            7 => self.copy_bytes(8).map(drop),
            8 => {
                let size = self.copy_varint()?;
                self.copy_bytes(size).map(drop)
            }
            9 | 10 => {
                let header = self.copy_bytes(1)?[0];
                let size =
                    if header >> 4 == 15 { self.copy_varint()? } else { (header >> 4).into() };
                (0..size).try_for_each(|_| self.copy_value(header & 0x0f, depth + 1))
            }
            11 => {
                let size = self.copy_varint()?;
                let types = if size > 0 { self.copy_bytes(1)?[0] } else { 0 };
                (0..size).try_for_each(|_| {
                    self.copy_value(types >> 4, depth + 1)?;
                    self.copy_value(types & 0x0f, depth + 1)
                })
            }
            12 => self.copy_struct(depth),
            _ => None,
        }
    }
}

fn read_filtered_footer(input: &ColumnInput) -> Option<ParquetMetaData> {
    let tail_offset = input.len().checked_sub(TAIL_BYTES as u64)?;
    let tail = FooterTail::try_from(&input.get_bytes(tail_offset, TAIL_BYTES).ok()?[..]).ok()?;
    let size = Some(tail.metadata_length()).filter(|_| !tail.is_encrypted_footer())?;
    let footer = input.get_bytes(tail_offset.checked_sub(size as u64)?, size).ok()?;
    let mut filter = FooterFilter { input: &footer, output: Vec::new(), field_ids: Vec::new() };
    filter.copy_struct(0)?;
    ParquetMetaDataReader::decode_metadata(&filter.output).ok()
}

pub fn read_footer(input: &ColumnInput) -> Result<ParquetMetaData> {
    let result = ParquetMetaDataReader::new().parse_and_finish(input);
    result.or_else(|error: ParquetError| read_filtered_footer(input).ok_or(error))
}
