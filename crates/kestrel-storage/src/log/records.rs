//! Reads the replica's [`Record`]s from the frames of its log.

use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::record::Record;

use super::format::{Frame, format_segment_path};
use super::scan::LogSummary;
use crate::error::Result;
use crate::store::Store;

pub(crate) fn decode_records(mut payload: &[u8]) -> std::result::Result<Vec<Record>, DecodeError> {
    let mut records = Vec::new();
    while !payload.is_empty() {
        records.push(codec::decode_prefix(&mut payload)?);
    }
    Ok(records)
}

/// Returns the sequence through which a checkpoint or the archive must reach before `record` may be dropped.
pub(crate) fn get_retention_sequence(record: &Record) -> Sequence {
    match record {
        Record::Batch(batch) => batch.get_sequence(),
        Record::Committed(proof) => proof.body.0.point.sequence,
        _ => Sequence(0),
    }
}

impl Store {
    /// Calls `visit` for each record of `frames`, which are from segment `number`.
    pub(crate) fn visit_records<'a>(
        &self,
        number: u64,
        frames: impl IntoIterator<Item = Frame<'a>>,
        mut visit: impl FnMut(Record),
    ) -> Result<()> {
        for frame in frames {
            let records = decode_records(frame.payload);
            let records = records
                .map_err(|error| self.report_unusable(&format_segment_path(number), error))?;
            records.into_iter().for_each(&mut visit);
        }
        Ok(())
    }

    /// Calls `visit` for each record from segment `first_number` on.
    pub(crate) fn scan_records(
        &self,
        first_number: u64,
        mut visit: impl FnMut(Record),
    ) -> Result<LogSummary> {
        self.scan_log(first_number, |segment| {
            self.visit_records(segment.number, segment.frames, &mut visit)
        })
    }
}
