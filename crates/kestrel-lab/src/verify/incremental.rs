//! Replays the final order while the load still runs, so that the archives can be pruned and the verdict comes early.

use anyhow::ensure;
use kestrel_protocol::batch::Batch;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{ClientId, Sequence};

use super::block_file::{Block, BlockFile, map_in_parallel};
use super::{ClientLog, Execution, Verdict, Verifier};

/// Encoded executions that are compressed together.
const BLOCK_BYTES: usize = 4 << 20;
/// Batches that wait in memory for their replay. Beyond it, the reading waits for the replay.
const HELD_BYTES_MAX: usize = 2 << 30;

/// Executions in final order, in compressed blocks in a temporary file.
#[derive(Default)]
pub(super) struct Spool {
    file: BlockFile,
    blocks: Vec<Block>,
    /// The encoded executions after the last block.
    buffer: Vec<u8>,
}

impl Spool {
    fn add_execution(&mut self, execution: &Execution) -> anyhow::Result<()> {
        codec::encode_into(execution, &mut self.buffer);
        if self.buffer.len() >= BLOCK_BYTES {
            self.blocks.push(self.file.write_block(&self.buffer)?);
            self.buffer.clear();
        }
        Ok(())
    }

    /// Passes each execution to `handle_execution`, while other threads decode the next blocks.
    pub fn read_executions(
        mut self,
        mut handle_execution: impl FnMut(&Execution),
    ) -> anyhow::Result<()> {
        self.blocks.push(Block::InMemory(self.buffer));
        for executions in map_in_parallel(self.blocks, Block::decode_values) {
            executions?.iter().for_each(&mut handle_execution);
        }
        Ok(())
    }
}

impl Verifier {
    /// Keeps the executions and events of `clients` in memory. Call it before the first replay.
    pub fn start_client_log(&mut self, clients: Vec<ClientId>) {
        self.engine.client_log = Some(ClientLog {
            clients,
            executions: Vec::new(),
            events: Vec::new(),
        });
    }

    pub fn get_client_log(&self) -> Option<&ClientLog> {
        self.engine.client_log.as_ref()
    }

    /// Compares the replicas, and replays what has become final since the last call.
    ///
    /// The batches are first read into memory, and `handle_read` then gets the sequence through which the archives are
    /// no longer needed. So a prune does not wait for the much slower reference book.
    pub fn replay_ahead(
        &mut self,
        handle_read: impl FnOnce(Sequence) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let Self {
            order,
            engine,
            spool,
        } = self;
        order.scan_replicas();
        let mut verdict = Verdict::default();
        order.report_conflicts(&mut verdict);
        ensure!(
            verdict.is_valid(),
            "verification failed: {:?}",
            verdict.violations
        );
        let mut spool_result = Ok(());
        let mut execute_batch = |batch: &Batch| {
            engine.execute_batch(batch, &mut |execution| {
                if spool_result.is_ok() {
                    spool_result = spool.add_execution(execution);
                }
            });
        };
        let (mut batches, mut held_bytes) = (Vec::new(), 0);
        // A disk can be wiped or rolled back while it is read. The next replay continues after the last proven batch,
        // and `check_histories` reports an error that persists.
        let _ = order.replay_batches(|batch| {
            batches.push(batch.clone());
            held_bytes += batch.get_size();
            if held_bytes > HELD_BYTES_MAX {
                batches.drain(..).for_each(|batch| execute_batch(&batch));
                held_bytes = 0;
            }
        });
        let result = handle_read(order.get_sequence());
        batches.into_iter().for_each(|batch| execute_batch(&batch));
        result.and(spool_result)
    }
}

#[cfg(test)]
mod tests {
    use kestrel_book::OperationResult;
    use kestrel_protocol::ids::{Epoch, SessionId};

    use super::*;

    #[test]
    fn spool_returns_its_blocks_and_its_buffer_in_order() {
        let (mut spool, mut position) = (Spool::default(), 0);
        while spool.blocks.len() < 2 || spool.buffer.is_empty() {
            let (client, session, epoch) = (ClientId(0), SessionId(0), Epoch(1));
            let result = OperationResult::Applied;
            spool
                .add_execution(&Execution {
                    position,
                    client,
                    session,
                    epoch,
                    operation: None,
                    result,
                })
                .unwrap();
            position += 1;
        }
        let mut positions = Vec::new();
        spool
            .read_executions(|execution| positions.push(execution.position))
            .unwrap();
        assert!(positions.into_iter().eq(0..position));
    }
}
