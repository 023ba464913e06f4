//! A temporary file of compressed blocks of encoded values, which several threads decode for one consumer.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::Context;
use kestrel_protocol::codec;
use serde::de::DeserializeOwned;

/// Items of [`map_in_parallel`] that are in preparation or wait for the consumer.
const PENDING_ITEMS_MAX: usize = 6;

#[derive(Default)]
pub(super) struct BlockFile {
    file: Option<Arc<File>>,
    length: u64,
}

pub(super) enum Block {
    InMemory(Vec<u8>),
    Stored {
        file: Arc<File>,
        offset: u64,
        length: usize,
    },
}

impl BlockFile {
    pub fn write_block(&mut self, encoded: &[u8]) -> anyhow::Result<Block> {
        self.append_block(encoded)
            .context("cannot write a temporary file; set TMPDIR to a directory with free space")
    }

    fn append_block(&mut self, encoded: &[u8]) -> io::Result<Block> {
        let mut file = match &mut self.file {
            Some(file) => file.clone(),
            absent => absent.insert(Arc::new(tempfile::tempfile()?)).clone(),
        };
        let (compressed, offset) = (zstd::bulk::compress(encoded, 1)?, self.length);
        file.write_all(&compressed)?;
        self.length += compressed.len() as u64;
        Ok(Block::Stored {
            file,
            offset,
            length: compressed.len(),
        })
    }
}

impl Block {
    pub fn decode_values<T: DeserializeOwned>(self) -> anyhow::Result<Vec<T>> {
        let encoded = match self {
            Self::InMemory(encoded) => encoded,
            Self::Stored {
                file,
                offset,
                length,
            } => {
                let mut compressed = vec![0; length];
                file.read_exact_at(&mut compressed, offset)
                    .and_then(|()| zstd::decode_all(&compressed[..]))
                    .context("cannot read a temporary file")?
            }
        };
        let (mut remainder, mut values) = (&encoded[..], Vec::new());
        while !remainder.is_empty() {
            values.push(codec::decode_prefix(&mut remainder)?);
        }
        Ok(values)
    }
}

/// Returns `prepare` of each item, in order. Each call gets its own thread, so it should take milliseconds.
pub(super) fn map_in_parallel<I: Send + 'static, T: Send + 'static>(
    items: Vec<I>,
    prepare: fn(I) -> T,
) -> impl Iterator<Item = T> {
    let (sender, receiver) = mpsc::sync_channel(PENDING_ITEMS_MAX);
    let mut tasks = items
        .into_iter()
        .map(move |item| thread::spawn(move || prepare(item)));
    thread::spawn(move || tasks.try_for_each(|task| sender.send(task).ok()));
    receiver
        .into_iter()
        .map(|task| task.join().expect("prepare does not panic"))
}
