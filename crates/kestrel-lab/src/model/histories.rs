//! Small integers for the model's histories, and their translation to the production types.

use foldhash::HashMap;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{Sequence, View};
use kestrel_protocol::message::consensus::{Certificate, Report, Statement, Vote};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HistoryId(u16);

pub const GENESIS: HistoryId = HistoryId(0);
/// The values that a client batch can have.
pub const VALUES: [Entry; 2] = [Entry::Value(b'a'), Entry::Value(b'b')];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Entry {
    Value(u8),
    ViewStart(u8),
}

impl Entry {
    fn to_digest(self) -> Digest {
        let (Self::Value(byte) | Self::ViewStart(byte)) = self;
        Digest([byte; 32])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Certified {
    pub view: u8,
    pub history: HistoryId,
}

/// A replica's certificate, and the end of its voted chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Chain {
    pub certified: Certified,
    pub tip: HistoryId,
}

pub struct Histories {
    entries: Vec<Vec<Entry>>,
    points: Vec<HistoryPoint>,
    ids: HashMap<HistoryPoint, HistoryId>,
    children: HashMap<(HistoryId, Entry), HistoryId>,
}

impl Histories {
    pub fn new() -> Self {
        let genesis = HistoryPoint {
            sequence: Sequence(0),
            digest: Digest::default(),
        };
        let ids = HashMap::from_iter([(genesis, GENESIS)]);
        Self {
            entries: vec![Vec::new()],
            points: vec![genesis],
            ids,
            children: HashMap::default(),
        }
    }

    pub fn get_entries(&self, id: HistoryId) -> &[Entry] {
        &self.entries[usize::from(id.0)]
    }

    pub fn get_point(&self, id: HistoryId) -> HistoryPoint {
        self.points[usize::from(id.0)]
    }

    pub fn get_id(&self, point: &HistoryPoint) -> HistoryId {
        self.ids[point]
    }

    pub fn count_values(&self, id: HistoryId) -> usize {
        self.get_entries(id)
            .iter()
            .filter(|entry| matches!(entry, Entry::Value(_)))
            .count()
    }

    pub fn is_prefix(&self, prefix: HistoryId, history: HistoryId) -> bool {
        self.get_entries(history)
            .starts_with(self.get_entries(prefix))
    }

    pub fn extend(&mut self, parent: HistoryId, entry: Entry) -> HistoryId {
        if let Some(id) = self.children.get(&(parent, entry)) {
            return *id;
        }
        let id = HistoryId(
            self.points
                .len()
                .try_into()
                .expect("the bounds allow fewer than 65,536 histories"),
        );
        let point = self.get_point(parent).extend(&entry.to_digest());
        self.entries
            .push([self.get_entries(parent), &[entry]].concat());
        self.points.push(point);
        self.ids.insert(point, id);
        self.children.insert((parent, entry), id);
        id
    }

    pub fn to_certificate(&self, certified: Certified) -> Certificate {
        let (view, point) = (
            View(certified.view.into()),
            self.get_point(certified.history),
        );
        Certificate {
            body: Vote(Statement {
                view,
                point,
                results_digest: Digest::default(),
            }),
            signatures: Vec::new(),
        }
    }

    pub fn to_report(&self, chain: Chain) -> Report {
        let voted = &self.get_entries(chain.tip)[self.get_entries(chain.certified.history).len()..];
        let batch_digests = voted.iter().map(|entry| entry.to_digest()).collect();
        Report {
            certificate: self.to_certificate(chain.certified),
            batch_digests,
        }
    }

    /// Writes values as letters and view starts as digits.
    pub fn describe(&self, id: HistoryId) -> String {
        let to_character = |entry: &Entry| match *entry {
            Entry::Value(letter) => char::from(letter),
            Entry::ViewStart(view) => char::from(b'0' + view),
        };
        format!(
            "[{}]",
            self.get_entries(id)
                .iter()
                .map(to_character)
                .collect::<String>()
        )
    }
}
