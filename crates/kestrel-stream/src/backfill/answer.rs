//! Answers the backfill of another replica, which may be faulty.

use parking_lot::MutexGuard;

use super::{BackfillAnswer, BackfillRequest, compute_records_digest};
use crate::history::Lookup;
use crate::partition::RecordReader;
use crate::state::Shared;

/// Blocks that one request may read. A peer with smaller blocks than its source's becomes the source instead.
const BLOCK_COUNT_MAX: usize = 8;

/// Returns `None` if the request is invalid, or the service is not running.
pub(crate) fn answer_request(shared: &Shared, request: BackfillRequest) -> Option<BackfillAnswer> {
    let BackfillRequest {
        partition_index,
        mut range,
        is_confirmation,
    } = request;
    let mut phase = shared.phase.lock();

    let history = &phase.get_state()?.history;
    let held = history
        .get_partitions()
        .get(partition_index)?
        .find_range_before(range.end, history.get_end());
    if held.end < range.end {
        return Some(BackfillAnswer::Missing { held_end: held.end });
    }
    if !is_confirmation {
        range.start = range.start.max(held.start);
    }

    let mut output = Vec::new();
    let mut cursor = range.start;
    let mut block_count = 0;
    while cursor < range.end {
        match phase
            .get_state()?
            .history
            .look_up_records(partition_index, cursor)
        {
            Lookup::Records { end, records, .. } if block_count < BLOCK_COUNT_MAX => {
                for record in RecordReader(records)
                    .filter(|record| (cursor..range.end).contains(&record.cursor))
                {
                    output.extend_from_slice(record.encoded);
                }
                cursor = end;
                block_count += 1;
                MutexGuard::bump(&mut phase);
            }
            Lookup::Pending => shared.history_changed.wait(&mut phase),
            Lookup::Records { .. } | Lookup::Gap { .. } => {
                return Some(BackfillAnswer::Missing { held_end: cursor });
            }
        }
    }
    drop(phase);

    Some(if is_confirmation {
        BackfillAnswer::Digest(compute_records_digest(&output))
    } else {
        BackfillAnswer::Records {
            start: range.start,
            records: output.into(),
        }
    })
}
