//! Maps Parquet's types to the tagged values of ParquetTag.

use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as PhysicalType};
use parquet::data_type::Int96;
use parquet::schema::types::ColumnDescriptor;

#[repr(u8)]
#[derive(Clone, Copy, PartialEq)]
pub enum Tag {
    Null,
    Int,
    Double,
    Bool,
    Text,
    Timestamp,
    LocalTimestamp,
    Date,
    Float,
    Decimal,
    Uuid,
    Nanoseconds,
}

/// The size of a tag and its word.
pub const WORD_BYTES: usize = 9;
const NANOSECONDS_PER_MILLISECOND: i64 = 1_000_000;
const JULIAN_DAY_OF_1970: i64 = 2_440_588;
const MAX_DECIMAL_DIGITS: i32 = 38;
const MILLISECONDS_PER_DAY: i64 = 86_400_000;

/// The meaning of a column's physical values.
#[derive(Clone, Copy, PartialEq)]
pub enum Meaning {
    Plain,
    Unsigned,
    Decimal { scale: u8 },
    Timestamp { tag: Tag, units_per_millisecond: i64 },
    Date,
    Uuid,
}

/// Fails with the name of an unsupported type.
pub fn resolve_meaning(column: &ColumnDescriptor) -> Result<Meaning, String> {
    use ConvertedType::*;
    let make_timestamp = |is_utc, units_per_millisecond| {
        let tag = if is_utc { Tag::Timestamp } else { Tag::LocalTimestamp };
        Ok(Meaning::Timestamp { tag, units_per_millisecond })
    };
    // The library derives the converted type from each logical type that has one.
    match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(timestamp)), _) => make_timestamp(
            timestamp.is_adjusted_to_u_t_c,
            match timestamp.unit {
                TimeUnit::MILLIS => 1,
                TimeUnit::MICROS => 1_000,
                TimeUnit::NANOS => 1_000_000,
            },
        ),
        (_, TIMESTAMP_MILLIS) => make_timestamp(true, 1),
        (_, TIMESTAMP_MICROS) => make_timestamp(true, 1_000),
        // Spark writes instants as INT96, and Impala writes local times. The host tells which.
        _ if column.physical_type() == PhysicalType::INT96 => make_timestamp(false, 1),
        (_, DATE) => Ok(Meaning::Date),
        (_, DECIMAL) if column.type_precision() > MAX_DECIMAL_DIGITS => {
            Err(format!("a decimal of more than {MAX_DECIMAL_DIGITS} digits"))
        }
        (_, DECIMAL) => Ok(Meaning::Decimal { scale: column.type_scale() as u8 }),
        (_, UINT_8 | UINT_16 | UINT_32 | UINT_64) => Ok(Meaning::Unsigned),
        (Some(LogicalType::Uuid), _) => Ok(Meaning::Uuid),
        (_, INT_8 | INT_16 | INT_32 | INT_64 | UTF8 | ENUM | JSON) => Ok(Meaning::Plain),
        (None | Some(LogicalType::Unknown), NONE) => Ok(Meaning::Plain),
        (Some(LogicalType::Time(_)), _) | (_, TIME_MILLIS | TIME_MICROS) => {
            Err("a time of day".to_string())
        }
        (Some(logical_type), _) => Err(format!("the type {logical_type:?}")),
        (None, converted_type) => Err(format!("the type {converted_type}")),
    }
}

pub fn append_word(tag: Tag, word: i64, output: &mut Vec<u8>) {
    output.push(tag as u8);
    output.extend_from_slice(&word.to_le_bytes());
}

fn append_decimal(unscaled: i128, scale: u8, output: &mut Vec<u8>) {
    if let (0, Ok(integer)) = (scale, i64::try_from(unscaled)) {
        return append_word(Tag::Int, integer, output);
    }
    append_word(Tag::Decimal, scale.into(), output);
    output.extend_from_slice(&unscaled.to_le_bytes());
}

fn append_time(tag: Tag, milliseconds: i64, nanoseconds: i64, output: &mut Vec<u8>) {
    if nanoseconds != 0 {
        append_word(Tag::Nanoseconds, nanoseconds, output);
    }
    append_word(tag, milliseconds, output);
}

pub fn append_int96(value: &Int96, output: &mut Vec<u8>) {
    let words = value.data();
    let nanoseconds = (i64::from(words[1]) << 32) | i64::from(words[0]);
    let milliseconds = (i64::from(words[2] as i32) - JULIAN_DAY_OF_1970) * MILLISECONDS_PER_DAY
        + nanoseconds.div_euclid(NANOSECONDS_PER_MILLISECOND);
    let remainder = nanoseconds.rem_euclid(NANOSECONDS_PER_MILLISECOND);
    append_time(Tag::LocalTimestamp, milliseconds, remainder, output);
}

/// `unsigned` has the bits of `signed`, without an extended sign.
pub fn append_integer(signed: i64, unsigned: u64, meaning: Meaning, output: &mut Vec<u8>) {
    match meaning {
        Meaning::Unsigned => append_decimal(unsigned.into(), 0, output),
        Meaning::Decimal { scale } => append_decimal(signed.into(), scale, output),
        Meaning::Timestamp { tag, units_per_millisecond } => {
            let unit_nanoseconds = NANOSECONDS_PER_MILLISECOND / units_per_millisecond;
            let nanoseconds = signed.rem_euclid(units_per_millisecond) * unit_nanoseconds;
            append_time(tag, signed.div_euclid(units_per_millisecond), nanoseconds, output)
        }
        Meaning::Date => append_word(Tag::Date, signed * MILLISECONDS_PER_DAY, output),
        Meaning::Plain | Meaning::Uuid => append_word(Tag::Int, signed, output),
    }
}

pub fn append_bytes(bytes: &[u8], meaning: Meaning, output: &mut Vec<u8>) {
    if let Meaning::Decimal { scale } = meaning {
        let sign = if bytes.first().is_some_and(|byte| *byte >= 0x80) { -1 } else { 0 };
        let unscaled = bytes.iter().try_fold(sign, |value: i128, byte| {
            value.checked_mul(256).map(|shifted| shifted | i128::from(*byte))
        });
        return append_decimal(unscaled.expect("a decimal exceeds its precision"), scale, output);
    }
    let tag = if meaning == Meaning::Uuid { Tag::Uuid } else { Tag::Text };
    append_word(tag, bytes.len() as i64, output);
    output.extend_from_slice(bytes);
}
