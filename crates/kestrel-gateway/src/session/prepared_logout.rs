//! A Logout that another thread can send while the main thread hangs in a write to the disk.

use kestrel_client::SessionId;
use kestrel_protocol::ids::Timestamp;

use super::message_type::LOGOUT;
use super::{OutputBuffer, Session};
use crate::message::{Fields, Header};
use crate::store::{Coverage, SessionStore};
use crate::tag;

pub const STALLED_DISK_TEXT: &str = "The gateway's disk does not respond";

/// It is valid until the session's next message takes a MsgSeqNum.
pub struct PreparedLogout {
    pub session: SessionId,
    pub number: u64,
    sender: String,
    target: String,
    route: Fields,
}

impl PreparedLogout {
    pub fn format_message(&self, time: Timestamp) -> OutputBuffer {
        let header = Header {
            message_type: LOGOUT,
            number: self.number,
            sender: &self.sender,
            target: &self.target,
            time,
            original_time: None,
        };
        let fields = self.route.clone().add_value(tag::TEXT, STALLED_DISK_TEXT);
        let mut buffer = OutputBuffer::default();
        header.write_message(&fields.0, buffer.format_bytes());
        buffer
    }
}

impl Session {
    /// Returns `None` unless the session's note reserves the next MsgSeqNum, which a restart then skips without a record.
    pub fn prepare_logout(&self, store: &SessionStore) -> Option<PreparedLogout> {
        let required = Coverage {
            revision: store.counters.decisions.revision,
            reset_count: store.counters.decisions.reset_count,
            last_number: store.counters.last_outgoing + 1,
        };
        (self.is_logged_on() && store.coverage.covers_output(required)).then(|| PreparedLogout {
            session: store.id,
            number: required.last_number,
            sender: self.local_comp_id.clone(),
            target: self.config.comp_id.clone(),
            route: self.logon_route.clone(),
        })
    }
}
