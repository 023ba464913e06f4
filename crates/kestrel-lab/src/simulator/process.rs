//! The volatile state of one replica process, which a crash discards.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kestrel_book::Book;
use kestrel_node::admission::Admission;
use kestrel_node::effect::{LedgerTask, SyncRequest};
use kestrel_node::executor::{ExecutionTask, Executor};
use kestrel_node::node::{Mempool, MempoolTask, Node, NodeOptions, SigningTask};
use kestrel_protocol::crypto::MacKey;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::{ClientId, Now, WritePosition};
use kestrel_protocol::record::Record;
use kestrel_storage::{Background, Ledger, Log, Opened};

use super::context::Timer;
use super::node::NodeInput;
use super::streams::StreamHost;

/// The log thread's state.
#[derive(Default)]
pub(super) struct LogQueue {
    /// Records that wait for the next write.
    pub records: Vec<Record>,
    pub running_sync: Option<SyncRequest>,
    pub synced_position: WritePosition,
    pub synced_at: Duration,
}

#[derive(Clone, Copy, Debug, strum::EnumCount)]
pub(super) enum TimerKind {
    /// The end of a drain of input.
    Drain,
    /// The node's own deadline.
    Deadline,
    /// The signatures, and the mempool's tasks that no request waits for.
    Tasks,
    Executor,
    Ledger,
}

pub(super) struct Process {
    pub node: Node,
    pub mempool: Mempool,
    pub mempool_tasks: Vec<MempoolTask>,
    pub signing_tasks: Vec<SigningTask>,
    pub admission: Admission,
    pub executor: Executor<Book>,
    pub log: Log,
    pub ledger: Ledger<Book>,
    pub background: Background,
    pub streams: StreamHost,
    pub directory: ClientDirectory,
    pub log_queue: LogQueue,
    pub execution_tasks: VecDeque<ExecutionTask>,
    pub ledger_tasks: VecDeque<LedgerTask>,
    pub finished_ledger_bytes: u64,
    /// The index and the MAC key of each attached client.
    pub attached_clients: BTreeMap<ClientId, (usize, MacKey)>,
    pub timers: [Timer; <TimerKind as strum::EnumCount>::COUNT],
    pub started_at: Duration,
    /// Consecutive polls after which the node's deadline was not in the future.
    pub spin_count: u32,
    /// The input that has arrived during a pause.
    pub paused_input: Option<VecDeque<NodeInput>>,
}

impl Process {
    pub fn new(
        opened: Opened<Book>,
        options: NodeOptions,
        streams: StreamHost,
        started_at: Duration,
    ) -> Self {
        let admission = Admission::new(options.identity.clone(), options.directory.clone());
        let mempool = Mempool::new(options.identity.clone(), options.directory.clone());
        let directory = options.directory.clone();
        let (node, executor) = Node::new(options, opened.state, Now::default());
        Self {
            node,
            mempool,
            mempool_tasks: Vec::new(),
            signing_tasks: Vec::new(),
            admission,
            executor,
            log: opened.log,
            ledger: opened.ledger,
            background: opened.background,
            streams,
            directory,
            log_queue: LogQueue::default(),
            execution_tasks: VecDeque::new(),
            ledger_tasks: VecDeque::new(),
            finished_ledger_bytes: 0,
            attached_clients: BTreeMap::new(),
            timers: Default::default(),
            started_at,
            spin_count: 0,
            paused_input: None,
        }
    }
}
