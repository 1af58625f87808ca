//! Lets the readers of one file share the decompressed pages that any of them still uses.
//! A page may have 100 MB, and threads that divide its rows would otherwise each need a copy.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::Result;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageKey {
    pub file_id: usize,
    pub group_index: usize,
    pub leaf_index: usize,
    pub page_index: usize,
}

/// Locked while its page is read.
type PageSlot = Mutex<Option<Page>>;

fn acquire_slot(key: PageKey) -> Arc<PageSlot> {
    static SLOTS: Mutex<BTreeMap<PageKey, Weak<PageSlot>>> = Mutex::new(BTreeMap::new());
    let mut slots = SLOTS.lock().unwrap_or_else(PoisonError::into_inner);
    if let Some(slot) = slots.get(&key).and_then(Weak::upgrade) {
        return slot;
    }
    slots.retain(|_, slot| slot.strong_count() > 0);
    let slot = Arc::default();
    slots.insert(key, Arc::downgrade(&slot));
    slot
}

/// Keeps a slot alive. It also gives each reader its own reference count, which every decoded
/// string increments.
struct SlotBuffer {
    bytes: Bytes,
    _slot: Arc<PageSlot>,
}

impl AsRef<[u8]> for SlotBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

pub struct SharedPageReader<R> {
    pub pages: R,
    pub next_key: PageKey,
}

impl<R: PageReader> SharedPageReader<R> {
    fn read_shared_page(&mut self) -> Result<Option<Page>> {
        let slot = acquire_slot(self.next_key);
        let mut stored_page = slot.lock().unwrap_or_else(PoisonError::into_inner);
        if stored_page.is_some() {
            self.skip_next_page()?;
        } else {
            *stored_page = self.pages.get_next_page()?;
            self.next_key.page_index += 1;
        }
        let Some(mut page) = stored_page.clone() else { return Ok(None) };
        let (Page::DataPage { buf, .. }
        | Page::DataPageV2 { buf, .. }
        | Page::DictionaryPage { buf, .. }) = &mut page;
        *buf = Bytes::from_owner(SlotBuffer { bytes: buf.clone(), _slot: slot.clone() });
        Ok(Some(page))
    }
}

impl<R: PageReader> PageReader for SharedPageReader<R> {
    /// Passes data pages without values, which the library takes for the end of the column.
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        loop {
            match self.read_shared_page()? {
                Some(page) if page.is_data_page() && page.num_values() == 0 => {}
                page => return Ok(page),
            }
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        // As get_next_page, this passes the pages of other types first.
        self.pages.peek_next_page()?;
        self.next_key.page_index += 1;
        self.pages.skip_next_page()
    }
}

impl<R: PageReader> Iterator for SharedPageReader<R> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
