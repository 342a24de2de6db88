//! The remote's last receipt, which the users of a store send with each sync. It stops a sole
//! voter whose disk was rolled back. The remote ignores an invalid one, so errors are ignored too.

use std::sync::Arc;

use anabranch_protocol::DatabaseId;
use anabranch_store::{DiskStore, File, OpenMode};

const MAX_RECEIPT_LENGTH: usize = 256;

pub(crate) struct ReceiptFile {
    file: Arc<dyn File>,
    pub receipt: Vec<u8>,
}

impl ReceiptFile {
    pub fn open(store: &DiskStore, database_id: DatabaseId) -> Option<Self> {
        let path = store.directory().join(format!("receipt-{database_id:.24}"));
        let file = store.get_file_system().open(&path, OpenMode::OpenOrCreate).ok()?;
        let mut buffer = [0; MAX_RECEIPT_LENGTH];
        let length = file.read_at(&mut buffer, 0).ok()?;
        Some(Self { file, receipt: buffer[..length].to_vec() })
    }

    pub fn replace_receipt(self, receipt: &[u8]) {
        if receipt != self.receipt && receipt.len() <= MAX_RECEIPT_LENGTH {
            let _ = self.file.write_all_at(receipt, 0);
        }
    }
}
