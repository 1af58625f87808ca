//! The C interface of ../../parquet_bridge.h, which documents each function and its pointers.
#![allow(clippy::missing_safety_doc)]

mod column_input;
mod footer;
mod reader;
mod shared_pages;
mod values;
mod writer;

use std::ffi::c_void;
use std::io;
use std::panic::{self, AssertUnwindSafe};
use std::slice;
use std::sync::Once;

use parquet::errors::{ParquetError, Result};

use reader::Reader;
use values::Tag;
use writer::Writer;

#[repr(C)]
#[derive(Clone, Copy)]
pub struct ByteSpan {
    data: *const u8,
    size: usize,
}

impl ByteSpan {
    fn from_slice(bytes: &[u8]) -> Self {
        Self { data: bytes.as_ptr(), size: bytes.len() }
    }

    unsafe fn as_slice<'a>(self) -> &'a [u8] {
        if self.size == 0 { &[] } else { unsafe { slice::from_raw_parts(self.data, self.size) } }
    }
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct Host {
    context: *mut c_void,
    read_bytes: extern "C" fn(*mut c_void, u64, *mut u8, usize) -> bool,
    write_bytes: extern "C" fn(*mut c_void, ByteSpan) -> bool,
    report_error: extern "C" fn(*mut c_void, ByteSpan),
}

// The library starts no thread, and the caller uses each reader or writer on one thread at a time.
unsafe impl Send for Host {}
unsafe impl Sync for Host {}

impl Host {
    fn read_range(&self, offset: u64, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; size];
        let is_read = (self.read_bytes)(self.context, offset, bytes.as_mut_ptr(), size);
        if is_read { Ok(bytes) } else { Err(io::Error::other("the read failed")) }
    }

    /// Reports an error or a panic, which damaged input can cause, and then returns None.
    fn catch_failure<T>(&self, operation: impl FnOnce() -> Result<T>) -> Option<T> {
        static SILENCE_PANICS: Once = Once::new();
        SILENCE_PANICS.call_once(|| panic::set_hook(Box::new(|_| {})));
        let message = match panic::catch_unwind(AssertUnwindSafe(operation)) {
            Ok(Ok(value)) => return Some(value),
            Ok(Err(ParquetError::General(message))) => message,
            Ok(Err(error)) => error.to_string(),
            Err(payload) => match payload.downcast::<String>() {
                Ok(message) => *message,
                Err(payload) => payload.downcast_ref::<&str>().unwrap_or(&"panic").to_string(),
            },
        };
        (self.report_error)(self.context, ByteSpan::from_slice(message.as_bytes()));
        None
    }
}

impl io::Write for Host {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let is_written = (self.write_bytes)(self.context, ByteSpan::from_slice(bytes));
        if is_written { Ok(bytes.len()) } else { Err(io::Error::other("the write failed")) }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[repr(C)]
pub struct InputColumn {
    name: ByteSpan,
    unsupported_type: ByteSpan,
    is_int96: bool,
}

#[repr(C)]
pub struct OutputColumn {
    name: ByteSpan,
    tag: Tag,
}

#[repr(C)]
pub struct Rows {
    bytes: ByteSpan,
    row_count: u64,
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_open_reader(
    host: &Host,
    file_id: usize,
    file_size: u64,
    window_bytes: usize,
) -> Option<Box<Reader>> {
    host.catch_failure(|| Reader::open_file(*host, file_id, file_size, window_bytes)).map(Box::new)
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_get_group_row_count(reader: &Reader, index: usize) -> i64 {
    reader.get_group_row_count(index).unwrap_or(-1)
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_select_rows(reader: &mut Reader, begin_index: u64, end_index: u64) {
    reader.select_rows(begin_index..end_index);
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_get_column(reader: &Reader, index: usize, out: &mut InputColumn) -> bool {
    let Some(column) = reader.columns.get(index) else { return false };
    let unsupported_type = column.layout.as_ref().err().map_or("", String::as_str);
    out.name = ByteSpan::from_slice(column.name.as_bytes());
    out.unsupported_type = ByteSpan::from_slice(unsupported_type.as_bytes());
    out.is_int96 = column.is_int96;
    true
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn parquet_find_metadata(
    reader: &Reader,
    key: ByteSpan,
    out: &mut ByteSpan,
) -> bool {
    let Some(value) = reader.find_metadata(unsafe { key.as_slice() }) else { return false };
    *out = ByteSpan::from_slice(value.as_bytes());
    true
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_select_column(reader: &mut Reader, index: usize) {
    reader.columns[index].is_selected = true;
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_read_rows(reader: &mut Reader, min_bytes: usize, out: &mut Rows) -> bool {
    let host = reader.host;
    let Some(row_count) = host.catch_failure(|| reader.read_rows(min_bytes)) else { return false };
    *out = Rows { bytes: ByteSpan::from_slice(&reader.output), row_count };
    true
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_free_reader(_reader: Option<Box<Reader>>) {}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn parquet_open_writer(
    host: &Host,
    columns: *const OutputColumn,
    column_count: usize,
) -> Option<Box<Writer>> {
    let columns = unsafe { slice::from_raw_parts(columns, column_count) }
        .iter()
        .map(|column| (String::from_utf8_lossy(unsafe { column.name.as_slice() }), column.tag));
    host.catch_failure(|| Writer::create_file(*host, columns)).map(Box::new)
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn parquet_write_row_group(writer: &mut Writer, rows: ByteSpan) -> bool {
    let host = writer.host;
    host.catch_failure(|| writer.write_row_group(unsafe { rows.as_slice() })).is_some()
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_write_footer(writer: &mut Writer) -> bool {
    let host = writer.host;
    host.catch_failure(|| writer.write_footer()).is_some()
}

#[unsafe(no_mangle)]
pub extern "C" fn parquet_free_writer(_writer: Option<Box<Writer>>) {}
