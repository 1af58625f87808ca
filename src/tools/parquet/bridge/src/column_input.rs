//! Reads a range of a file through a window, so that an object store gets few, large requests.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use parquet::errors::Result;
use parquet::file::reader::{ChunkReader, Length};

use crate::Host;

#[derive(Clone)]
pub struct ColumnInput {
    host: Host,
    end_offset: u64,
    window_bytes: usize,
    window: Arc<Mutex<(u64, Bytes)>>,
}

impl ColumnInput {
    pub fn new(host: Host, end_offset: u64, window_bytes: usize) -> Self {
        Self { host, end_offset, window_bytes, window: Arc::default() }
    }

    /// Returns at least `size` bytes from `offset`.
    fn fill_window(&self, offset: u64, size: usize) -> io::Result<Bytes> {
        let remaining_bytes = self.end_offset.saturating_sub(offset) as usize;
        if size > remaining_bytes {
            return Err(io::Error::other(format!("{size} bytes at {offset} are out of range")));
        }
        let mut window = self.window.lock().unwrap();
        if offset < window.0 || offset + size as u64 > window.0 + window.1.len() as u64 {
            let read_size = size.max(self.window_bytes).min(remaining_bytes);
            *window = (offset, self.host.read_range(offset, read_size)?.into());
        }
        Ok(window.1.slice((offset - window.0) as usize..))
    }
}

impl Length for ColumnInput {
    fn len(&self) -> u64 {
        self.end_offset
    }
}

impl ChunkReader for ColumnInput {
    type T = InputCursor;

    fn get_read(&self, offset: u64) -> Result<InputCursor> {
        Ok(InputCursor { input: self.clone(), offset })
    }

    fn get_bytes(&self, offset: u64, size: usize) -> Result<Bytes> {
        Ok(self.fill_window(offset, size)?.slice(..size))
    }
}

pub struct InputCursor {
    input: ColumnInput,
    offset: u64,
}

impl Read for InputCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offset >= self.input.end_offset {
            return Ok(0);
        }
        let size = self.input.fill_window(self.offset, 1)?.as_ref().read(buffer)?;
        self.offset += size as u64;
        Ok(size)
    }
}
