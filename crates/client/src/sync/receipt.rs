//! The remote's last receipt, which the clones of a store show with each sync. It stops a sole
//! voter whose disk was rolled back. The remote ignores an invalid one, so errors are ignored too.

use std::sync::Arc;

use anabranch_protocol::DatabaseId;
use anabranch_store::{File, OpenMode};

use crate::storage::Stores;

const MAX_RECEIPT_LENGTH: usize = 256;

pub(super) struct ReceiptFile {
    file: Arc<dyn File>,
    pub receipt: Vec<u8>,
}

impl ReceiptFile {
    pub fn open(stores: &Stores, database_id: DatabaseId) -> Option<Self> {
        let path = stores.shared.directory().join(format!("receipt-{database_id:.24}"));
        let file = stores.file_system.open(&path, OpenMode::OpenOrCreate).ok()?;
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
