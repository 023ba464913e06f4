//! Decides which session, if any, the first message of a connection logs on to.

use std::collections::BTreeMap;

use kestrel_protocol::ids::Now;

use crate::message::{BEGIN_STRING, Message};
use crate::session::{LOGON, is_sending_time_accurate};
use crate::tag::{self, Tag};
use crate::validation::{Violation, validate_message};
use crate::{GatewayConfig, SessionConfig};

#[derive(Debug, thiserror::Error)]
pub enum LogonRefusal {
    #[error("the first message is garbled")]
    Garbled,
    #[error("the first message is not a FIX.4.4 Logon")]
    NotLogon,
    #[error("TargetCompID (56) is not the gateway's comp_id")]
    WrongTarget,
    #[error("SendingTime (52) is more than 120 s from the gateway's clock")]
    SendingTime,
    #[error("SenderCompID (49) is not the comp_id of a session")]
    UnknownSender,
    #[error("tag {tag} of the Logon of {comp_id} is invalid: {violation}")]
    InvalidField {
        comp_id: String,
        tag: Tag,
        violation: Violation,
    },
    #[error("the Password (554) of {0} is wrong")]
    WrongPassword(String),
    #[error("the session is logged on over another connection")]
    AlreadyLoggedOn,
    #[error("the session's state could not be read from the cluster")]
    NotRecovered,
    #[error("this gateway is a standby, or may not serve the session")]
    Standby,
}

pub struct Authenticator {
    comp_id: String,
    sessions: BTreeMap<Vec<u8>, SessionConfig>,
}

impl Authenticator {
    pub fn new(config: GatewayConfig) -> Self {
        let mut authenticator = Self {
            comp_id: config.comp_id,
            sessions: BTreeMap::new(),
        };
        authenticator.set_sessions(&config.sessions);
        authenticator
    }

    pub fn set_sessions(&mut self, sessions: &[SessionConfig]) {
        let create_entry =
            |session: &SessionConfig| (session.comp_id.clone().into_bytes(), session.clone());
        self.sessions = sessions.iter().map(create_entry).collect();
    }

    /// Returns whether `session` is configured with exactly these settings.
    pub fn has_session(&self, session: &SessionConfig) -> bool {
        self.sessions.get(session.comp_id.as_bytes()) == Some(session)
    }

    pub fn get_comp_id(&self) -> &str {
        &self.comp_id
    }

    pub fn authenticate_logon(
        &self,
        message: &Message<'_>,
        now: Now,
    ) -> Result<&SessionConfig, LogonRefusal> {
        if message.get_type() != [LOGON]
            || message.get_value(tag::BEGIN_STRING) != Some(BEGIN_STRING)
        {
            return Err(LogonRefusal::NotLogon);
        } else if message.get_value(tag::TARGET_COMP_ID) != Some(self.comp_id.as_bytes()) {
            return Err(LogonRefusal::WrongTarget);
        } else if !is_sending_time_accurate(message, now) {
            return Err(LogonRefusal::SendingTime);
        }

        let sender = message.get_value(tag::SENDER_COMP_ID).unwrap_or_default();
        let config = self.sessions.get(sender);
        let config = config.ok_or(LogonRefusal::UnknownSender)?;
        check_fields(message, config).map_err(|(violation, tag)| LogonRefusal::InvalidField {
            comp_id: config.comp_id.clone(),
            tag: tag.unwrap_or(tag::MSG_TYPE),
            violation,
        })?;

        // The comparison of two hashes takes constant time.
        let received_hash = blake3::hash(message.get_value(tag::PASSWORD).unwrap_or_default());
        match &config.password {
            Some(password) if blake3::hash(password.as_bytes()) != received_hash => {
                Err(LogonRefusal::WrongPassword(config.comp_id.clone()))
            }
            _ => Ok(config),
        }
    }
}

fn check_fields(
    message: &Message<'_>,
    config: &SessionConfig,
) -> Result<(), (Violation, Option<Tag>)> {
    validate_message(message, config.ignore_unknown_tags)?;
    if message.get_number(tag::ENCRYPT_METHOD) != Some(0) {
        return Err((Violation::IncorrectValue, Some(tag::ENCRYPT_METHOD)));
    }
    Ok(())
}
