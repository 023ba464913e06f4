//! Verifies the checksums of the stored blocks, so that damage becomes a gap while the peers can still fill it.

use kestrel_protocol::ids::ReplicaId;

use super::peers::Fetch;
use super::{Backfill, Pass};
use crate::block_store::is_damage;
use crate::index::BlockId;
use crate::partition::PUBLIC_STATE_PARTITION;

/// Blocks that a periodic pass verifies. It covers a full default file in about an hour.
const SAMPLED_BLOCK_COUNT: usize = 256;

impl<Exchange: FnMut(ReplicaId, &[u8]) -> Option<Vec<u8>>> Backfill<'_, Exchange> {
    /// Verifies the next blocks in turn and the unreadable ones, or all if `is_complete` or one of those is damaged.
    pub(super) fn verify_files(&mut self, is_complete: bool, pass: &mut Pass) -> Option<()> {
        let mut blocks = self.list_blocks()?;
        let unreadable = self.update_history(|history| history.unreadable_blocks.clone())?;
        blocks.retain(|block| !unreadable.contains(block));
        self.verify_blocks(&Vec::from_iter(unreadable), pass)?;

        let first_index = blocks.partition_point(|block| Some(*block) <= self.last_sampled_block);
        blocks.rotate_left(first_index);
        let (sample, others) = blocks.split_at(blocks.len().min(SAMPLED_BLOCK_COUNT));
        self.last_sampled_block = sample.last().copied();
        if self.verify_blocks(sample, pass)? > 0 || is_complete {
            self.verify_blocks(others, pass)?;
        }
        Some(())
    }

    /// Returns the blocks that can be fetched from peers, in order.
    fn list_blocks(&self) -> Option<Vec<BlockId>> {
        let partition_count = self.update_history(|history| history.get_partitions().len())?;
        let mut ids = Vec::new();
        for index in (0..partition_count).filter(|index| *index != PUBLIC_STATE_PARTITION) {
            self.update_history(|history| {
                let blocks = history.get_partitions()[index].get_blocks();
                ids.extend(blocks.iter().map(|block| BlockId::new(index, block)));
            })?;
        }
        Some(ids)
    }

    /// Returns how many of `blocks` are damaged or unreadable.
    fn verify_blocks(&mut self, blocks: &[BlockId], pass: &mut Pass) -> Option<usize> {
        let mut failure_count = 0;
        for &block in blocks {
            let Some(result) = self.update_history(|history| history.verify_block(block))? else {
                continue;
            };
            let Err(error) = result.recv().ok()? else {
                self.update_history(|history| history.unreadable_blocks.remove(&block))?;
                continue;
            };

            if failure_count == 0 {
                tracing::warn!(%error, start = %block.start, "a stored event block has failed its verification");
            }
            failure_count += 1;
            self.set_backfilled(false);
            self.update_history(|history| history.handle_read_error(block, &error))?;
            if !is_damage(&error) {
                self.replace_unreadable_block(block, pass)?;
            }
        }
        Some(failure_count)
    }

    /// Removes `id` only if the peers can replace it. Their disks may have the same temporary fault.
    fn replace_unreadable_block(&mut self, id: BlockId, pass: &mut Pass) -> Option<()> {
        let block = self.update_history(|history| {
            history.get_partitions()[id.partition_index]
                .get_block(id)
                .copied()
        })?;
        let Some(block) = block else {
            return Some(());
        };
        match self
            .peers
            .fetch_block(id.partition_index, &(block.start..block.end), true)
        {
            Fetch::Confirmed { .. } => {
                _ = self.update_history(|history| history.remove_block(id))?
            }
            Fetch::Unconfirmed { may_be_held, .. } => pass.is_incomplete |= may_be_held,
        }
        Some(())
    }
}
