//! Finds the links of a client.
//!
//! A request brings up to two frames from each replica, and half of them arrive after it has completed. This table is
//! small enough to stay in the processor's cache, and rules those out before any link's state is loaded.

use foldhash::HashMap;
use kestrel_protocol::ids::ClientId;
use mio::Token;
use smallvec::SmallVec;

#[derive(Default)]
pub struct ClientLinks {
    /// The links that have sent an attach for the client.
    pub tokens: SmallVec<[Token; 1]>,
    /// It is false only if none of the links holds an incomplete reply.
    pub has_incomplete_replies: bool,
}

/// Each link names one client, which bounds the entries.
#[derive(Default)]
pub struct ClientTable(HashMap<ClientId, ClientLinks>);

impl ClientTable {
    pub fn get_links(&mut self, client: ClientId) -> Option<&mut ClientLinks> {
        self.0.get_mut(&client)
    }

    pub fn add_link(&mut self, client: ClientId, token: Token) {
        let tokens = &mut self.0.entry(client).or_default().tokens;
        if !tokens.contains(&token) {
            tokens.push(token);
        }
    }

    /// Returns whether `token` was the last link of `client`.
    pub fn remove_link(&mut self, client: ClientId, token: Token) -> bool {
        let is_last = self.get_links(client).is_some_and(|links| {
            links.tokens.retain(|other| *other != token);
            links.tokens.is_empty()
        });
        if is_last {
            self.0.remove(&client);
        }
        is_last
    }
}
