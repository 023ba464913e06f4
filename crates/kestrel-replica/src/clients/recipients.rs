//! Selects the links of one client that get a message, when several processes or routes share its key.

use kestrel_protocol::message::client::RouteId;

use kestrel_protocol::nonce::ProcessSet;
use mio::Token;

/// One client on one link.
pub struct Attachment {
    pub token: Token,
    pub route: RouteId,
    /// The processes whose envelopes have arrived on the link. A backup receives only a sample of the envelopes.
    pub processes: ProcessSet,
}

/// The links that a message is for.
#[derive(Clone, Copy)]
pub enum Recipients {
    Link(Token),
    All,
    Processes(ProcessSet),
}

/// Why a link gets a copy of a message, which determines the cost of that copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyKind {
    /// Another link of this thread gets the message too, or has precedence.
    pub is_duplicate: bool,
    /// The link is known to be a recipient. Otherwise it has sent no envelope that would rule that out.
    pub is_requested: bool,
}

impl Attachment {
    pub fn new(token: Token, route: RouteId) -> Self {
        Self {
            token,
            route,
            processes: ProcessSet::default(),
        }
    }

    fn is_recipient(&self, recipients: Recipients) -> bool {
        match recipients {
            Recipients::Link(token) => self.token == token,
            Recipients::All => true,
            Recipients::Processes(processes) => self.processes.intersects(processes),
        }
    }

    /// A direct link has one process, and a relay's link any number.
    fn may_have_unknown_process(&self) -> bool {
        self.route != RouteId::Direct || self.processes == ProcessSet::default()
    }
}

/// Iterates over those of `attachments` that get a message for `recipients`, newest first.
pub fn select_attachments(
    attachments: &[Attachment],
    recipients: Recipients,
) -> impl Iterator<Item = (Token, CopyKind)> {
    let is_only_link = attachments.len() == 1;
    let has_recipient = attachments.iter().any(|link| link.is_recipient(recipients));
    // Indexed by `is_requested`.
    let mut has_first_copy = [has_recipient, false];

    attachments.iter().rev().filter_map(move |attachment| {
        let is_requested = attachment.is_recipient(recipients);
        let may_be_recipient = matches!(recipients, Recipients::Processes(_))
            && (is_only_link || attachment.may_have_unknown_process());
        (is_requested || may_be_recipient).then(|| {
            let kind = CopyKind {
                is_duplicate: std::mem::replace(
                    &mut has_first_copy[usize::from(is_requested)],
                    true,
                ),
                is_requested,
            };
            (attachment.token, kind)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_process(index: u64) -> ProcessSet {
        ProcessSet::from_nonce(index << 20)
    }

    #[test]
    fn reply_skips_the_direct_links_of_other_processes_and_prefers_its_sender() {
        let routes = [0, 0, 0, 1].map(|index| [RouteId::Direct, RouteId::Relay(0)][index]);
        let mut attachments = Vec::from_iter(
            (0..)
                .zip(routes)
                .map(|(index, route)| Attachment::new(Token(index), route)),
        );
        for index in [0, 1, 3] {
            attachments[index].processes = create_process(index as u64);
        }
        let list_copies = |process| {
            let copies =
                select_attachments(&attachments, Recipients::Processes(create_process(process)));
            Vec::from_iter(
                copies.map(|(token, kind)| (token.0, kind.is_requested, kind.is_duplicate)),
            )
        };

        assert_eq!(
            list_copies(0),
            [(3, false, true), (2, false, true), (0, true, false)]
        );
        assert_eq!(list_copies(9), [(3, false, false), (2, false, true)]);
    }
}
