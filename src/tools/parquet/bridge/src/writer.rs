//! Transposes rows into optional columns, and writes them with zstd.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::basic::{Compression, LogicalType, Repetition, TimeUnit, Type as PhysicalType};
use parquet::column::writer::ColumnWriter;
use parquet::data_type::ByteArray;
use parquet::errors::Result;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::Type;

use crate::Host;
use crate::values::Tag;

#[derive(Clone, Default)]
struct ColumnValues {
    levels: Vec<i16>,
    words: Vec<i64>,
    texts: Vec<ByteArray>,
}

pub struct Writer {
    pub host: Host,
    column_count: usize,
    file: SerializedFileWriter<Host>,
}

fn build_field(name: &str, tag: Tag) -> Result<Arc<Type>> {
    let (physical_type, logical_type) = match tag {
        Tag::Int => (PhysicalType::INT64, None),
        Tag::Double => (PhysicalType::DOUBLE, None),
        Tag::Bool => (PhysicalType::BOOLEAN, None),
        Tag::Text => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
        Tag::Timestamp => {
            (PhysicalType::INT64, Some(LogicalType::timestamp(true, TimeUnit::MILLIS)))
        }
        _ => unreachable!("the column {name} has a tag that only the reader produces"),
    };
    let builder = Type::primitive_type_builder(name, physical_type);
    builder
        .with_repetition(Repetition::OPTIONAL)
        .with_logical_type(logical_type)
        .build()
        .map(Arc::new)
}

fn write_column(writer: &mut ColumnWriter, values: &ColumnValues) -> Result<usize> {
    let levels = Some(values.levels.as_slice());
    let words = values.words.iter();
    match writer {
        ColumnWriter::Int64ColumnWriter(writer) => writer.write_batch(&values.words, levels, None),
        ColumnWriter::DoubleColumnWriter(writer) => {
            let numbers: Vec<f64> = words.map(|word| f64::from_bits(*word as u64)).collect();
            writer.write_batch(&numbers, levels, None)
        }
        ColumnWriter::BoolColumnWriter(writer) => {
            writer.write_batch(&words.map(|word| *word != 0).collect::<Vec<_>>(), levels, None)
        }
        ColumnWriter::ByteArrayColumnWriter(writer) => {
            writer.write_batch(&values.texts, levels, None)
        }
        _ => unreachable!("build_field uses no other physical type"),
    }
}

impl Writer {
    pub fn create_file<'a>(
        host: Host,
        columns: impl Iterator<Item = (Cow<'a, str>, Tag)>,
    ) -> Result<Self> {
        let fields: Vec<_> =
            columns.map(|(name, tag)| build_field(&name, tag)).collect::<Result<_>>()?;
        let column_count = fields.len();
        let schema = Type::group_type_builder("schema").with_fields(fields).build()?;
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        let file = SerializedFileWriter::new(host, Arc::new(schema), Arc::new(properties.build()))?;
        Ok(Self { host, column_count, file })
    }

    pub fn write_row_group(&mut self, rows: &[u8]) -> Result<()> {
        let mut columns = vec![ColumnValues::default(); self.column_count];
        let mut rows = Bytes::copy_from_slice(rows);
        while rows.has_remaining() {
            rows.advance(1);
            for column in &mut columns {
                let (tag, word) = (rows.get_u8(), rows.get_i64_le());
                column.levels.push((tag != Tag::Null as u8).into());
                if tag == Tag::Text as u8 {
                    column.texts.push(rows.split_to(word as usize).into());
                } else if tag != Tag::Null as u8 {
                    column.words.push(word);
                }
            }
        }
        let mut group = self.file.next_row_group()?;
        for values in columns {
            let mut writer = group.next_column()?.expect("the schema has column_count columns");
            write_column(writer.untyped(), &values)?;
            writer.close()?;
        }
        group.close().map(drop)
    }

    pub fn write_footer(&mut self) -> Result<()> {
        self.file.finish().map(drop)
    }
}
