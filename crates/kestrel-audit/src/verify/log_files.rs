//! Opens the logs of a series, and decodes their entries on several threads.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::thread::Scope;

use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Sequence;

use crate::error::Result;
use crate::log_range::read_log_range;
use crate::pipeline::{DECODER_COUNT_MAX, spawn_parallel_stage};
use crate::signed_file::{EncodedEntry, Entry, EntryError, EntryReader, FormatVersion};

pub(super) const LOG_KIND: &str = "log";

pub(super) struct LogHeader {
    pub path: PathBuf,
    pub version: FormatVersion,
    /// The length of the file, or 0 for a pipe.
    pub file_bytes: u64,
    /// The last sequence, which is not verified yet. It is `None` for a pipe.
    pub claimed_end: Option<Sequence>,
}

pub(super) struct DecodedEntry {
    /// Its offset in its file.
    pub offset: u64,
    pub entry: std::result::Result<Entry, EntryError>,
}

struct LogFile {
    path: PathBuf,
    /// Set for a pipe, which cannot be opened twice. A regular file holds no buffer or descriptor until its turn.
    reader: Option<EntryReader>,
}

pub(super) struct LogFiles(Vec<LogFile>);

impl LogFiles {
    /// Checks the header of each of `paths`, so that a wrong argument fails before any long work.
    pub fn open(cluster: &Cluster, paths: &[PathBuf]) -> Result<(Self, VecDeque<LogHeader>)> {
        let (mut files, mut headers) = (Vec::new(), VecDeque::new());
        for path in paths {
            let reader = EntryReader::open(LOG_KIND, path, cluster)?;
            headers.push_back(LogHeader {
                path: path.clone(),
                version: reader.version,
                file_bytes: reader.file_bytes,
                claimed_end: read_log_range(cluster, path)
                    .and_then(|range| Some(range.end?.sequence)),
            });
            files.push(LogFile {
                path: path.clone(),
                reader: (!path.is_file()).then_some(reader),
            });
        }
        Ok((Self(files), headers))
    }

    /// Returns the entries of all files in order. Those of each file end with [`Entry::End`] or an error.
    pub fn spawn_decoders<'scope>(
        self,
        scope: &'scope Scope<'scope, '_>,
        cluster: &'scope Cluster,
        thread_count: usize,
    ) -> impl Iterator<Item = DecodedEntry> + Send {
        let read_file = |LogFile { path, reader }| {
            let result = reader.map_or_else(|| EntryReader::open(LOG_KIND, &path, cluster), Ok);
            let (mut reader, failure) = match result {
                Ok(reader) => (Some(reader), None),
                Err(error) => (None, Some(vec![EncodedEntry::from_open_error(error)])),
            };
            std::iter::from_fn(move || reader.as_mut()?.read_encoded_entries()).chain(failure)
        };
        let decode = |entries: Vec<EncodedEntry>| {
            let decoded = entries.into_iter().map(|encoded| DecodedEntry {
                offset: encoded.offset,
                entry: encoded.decode(),
            });
            decoded.collect::<Vec<_>>()
        };
        let items = self.0.into_iter().flat_map(read_file);
        spawn_parallel_stage(
            scope,
            "audit-decode",
            thread_count.min(DECODER_COUNT_MAX),
            items,
            decode,
        )
        .flatten()
    }
}
