//! Transfers the blocks of the model's configuration and tokenizer files to and from the ledger's archive.

use std::collections::BTreeMap;

use bytes::Bytes;
use moefed_protocol::Hash;
use moefed_protocol::model_files::format_block_key;
use moefed_record::{decode_record, encode_record};

use super::Admin;
use crate::connection::Request;
use crate::{ClientError, Result};

const BLOCK_FORMAT: u32 = 1;

fn format_block_path(hash: Hash) -> String {
    format!("/v1/archive/{}", format_block_key(hash))
}

impl Admin {
    pub(super) async fn import_file_blocks(&self, blocks: &[Vec<u8>]) -> Result<()> {
        for block in blocks {
            let body = encode_record(BLOCK_FORMAT, &Bytes::copy_from_slice(block));
            let request = Request::put(format_block_path(Hash::compute(block)), body.into());
            self.get_operator()?.send_request(&request).await?;
        }
        Ok(())
    }

    /// Returns the contents of each file that was imported with the model, by name.
    pub async fn fetch_model_files(&self) -> Result<BTreeMap<String, Vec<u8>>> {
        let mut files = BTreeMap::<String, Vec<u8>>::new();
        for (name, hashes) in &self.get_layout().await?.get_spec().files.block_hashes {
            let contents = files.entry(name.clone()).or_default();
            for hash in hashes {
                let body = self.get_operator()?.send_request(&Request::get(format_block_path(*hash))).await?;
                let block = decode_record::<Bytes>(BLOCK_FORMAT, &body).ok();
                let create_error = || ClientError::InvalidResponse(format!("block {hash} of {name} is damaged"));
                contents.extend(block.filter(|block| Hash::compute(block) == *hash).ok_or_else(create_error)?);
            }
        }
        Ok(files)
    }
}
