//! `kestrel firm approve`, `withdraw` and `approvals`: the changes that need a quorum of firms.

use std::fmt::{self, Display};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, bail};
use clap::error::ErrorKind;
use kestrel_book::{
    ExtendedOperation, MarketOperation, Operation, OperationResult, RejectReason, Request, Symbol,
};
use kestrel_config::format_public_key;
use kestrel_protocol::admin::{
    AdminError, AdminOperation, AdminResult, QuorumChange, SignatureEvidence,
};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{ClientId, ReplicaId, RulesVersion, Sequence};
use kestrel_protocol::quota::{Quotas, Resource};

use super::evidence::find_evidence;
use super::market_changes::{
    MarketChangeArguments, check_time_zone, describe_change, is_change_in_effect,
    resolve_rule_change,
};
use super::members::{
    cancel_suspended_orders, check_member_change, format_limit_changes, parse_limit_changes,
    read_member_change,
};
use super::quotas::{QuotaAssignment, format_quota};
use super::{check_applied, execute_admin_operation};
use crate::commands::market::{read_pages, read_symbol_page};
use crate::connection::{Connection, FirmArguments};
use crate::describe::describe_result;
use crate::output::escape_control_characters;

const APPLIED: &str = "applied";
const IN_EFFECT: &str = "already in effect";
/// Stands for the quotas that `kestrel cluster assemble` writes.
const STANDARD_QUOTAS: &str = "standard";

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum ChangeKind {
    /// List symbols
    List,
    /// Halt symbols
    Halt,
    /// End the halt of symbols
    Resume,
    /// Replace quotas of firms, each given as NAME=VALUE; `standard` is those of a new cluster
    Quotas,
    /// Suspend clients that have an invalid signature in the final history of this firm's replica
    Suspend,
    /// End the suspension of clients
    Reinstate,
    /// Suspend the keys of firms, revoke all their clients and cancel their orders
    SuspendFirm,
    /// End the suspension of the keys of firms
    ReinstateFirm,
    /// Give a replica id the keys and the addresses in a file from `kestrel keys firm`
    Member,
    /// Replace limits of the cluster, each given as NAME=VALUE
    Limits,
    /// Change the trading hours; an omitted option keeps its value
    Schedule,
    /// Add holidays, each given as YYYY-MM-DD
    Holiday,
    /// Remove holidays
    NoHoliday,
    /// Halt all symbols
    HaltMarket,
    /// End the halt of all symbols
    ResumeMarket,
    /// Change the tick size or the band of symbols, or without a symbol the venue's default; an omitted option keeps its value
    SymbolRules,
    /// Let symbols follow the venue's default again
    NoSymbolRules,
    /// Move the centre of bands, each given as SYMBOL=PRICE
    ReferencePrice,
    /// Change the default notional limit or self-trade prevention; an omitted option keeps its value
    ClientRules,
}

impl Display for ChangeKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = clap::ValueEnum::to_possible_value(self).expect("no variant is skipped");
        formatter.write_str(value.get_name())
    }
}

#[derive(clap::Args)]
pub struct ChangeArguments {
    /// The kind of change
    change: Option<ChangeKind>,
    /// The symbols, quotas, limits, dates, client ids, firm ids or the firm file
    #[arg(value_delimiter = ',')]
    values: Vec<String>,
    /// For `quotas`: the firms whose quotas change [default: all]
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    of_firms: Vec<u16>,
    /// For `suspend`: the batch with the invalid signature [default: search the whole history]
    #[arg(long, value_name = "N")]
    sequence: Option<u64>,
    #[command(flatten)]
    firm: FirmArguments,
    #[command(flatten)]
    market: MarketChangeArguments,
}

/// One change that the firms approve.
#[derive(Clone)]
enum Change {
    Symbol(ChangeKind, Symbol),
    Engine(QuorumChange),
    Market(MarketOperation),
}

impl Display for Change {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Symbol(kind, symbol) => write!(formatter, "{kind} {symbol}"),
            Self::Market(ref operation) => formatter.write_str(&describe_change(operation)),
            Self::Engine(QuorumChange::SetQuota {
                firm,
                resource,
                value,
            }) => {
                write!(
                    formatter,
                    "quota {resource}={} of firm {firm}",
                    format_quota(value)
                )
            }
            Self::Engine(QuorumChange::Suspend(client)) => write!(formatter, "suspend {client}"),
            Self::Engine(QuorumChange::Reinstate(client)) => {
                write!(formatter, "reinstate {client}")
            }
            Self::Engine(QuorumChange::SetMember { firm, member_entry }) => {
                let key = format_public_key(&member_entry.member.replica_key);
                write!(
                    formatter,
                    "member {firm} with replica key {key:.16} at {}",
                    member_entry.addresses
                )
            }
            Self::Engine(QuorumChange::SuspendFirm(firm)) => {
                write!(formatter, "suspend-firm {firm}")
            }
            Self::Engine(QuorumChange::SetLimits(changes)) => {
                write!(formatter, "limits {}", format_limit_changes(&changes))
            }
        }
    }
}

pub fn exit_with_usage_error(message: impl Display) -> ! {
    clap::Error::raw(ErrorKind::ValueValidation, format!("{message}\n")).exit()
}

pub fn parse_value<T: FromStr<Err: Display>>(text: &str) -> T {
    let result = text.trim().parse();
    result.unwrap_or_else(|error| {
        exit_with_usage_error(format_args!("invalid value {text:?}: {error}"))
    })
}

impl ChangeArguments {
    fn list_changes(&self) -> anyhow::Result<Vec<Change>> {
        let kind = self
            .change
            .unwrap_or_else(|| exit_with_usage_error("the kind of change is missing; see --help"));
        if !self.of_firms.is_empty() && kind != ChangeKind::Quotas {
            exit_with_usage_error("--of-firms applies to quotas only");
        }
        if self.sequence.is_some() && kind != ChangeKind::Suspend {
            exit_with_usage_error("--sequence applies to suspend only");
        }

        if let Some(operations) = self.market.list_operations(kind, &self.values)? {
            return Ok(operations.into_iter().map(Change::Market).collect());
        }

        let values = self.values.iter();
        let parse_client = |text: &String| ClientId(parse_value(text));
        Ok(match kind {
            ChangeKind::Quotas => self.list_quota_changes()?,
            ChangeKind::Suspend => values
                .map(|text| Change::Engine(QuorumChange::Suspend(parse_client(text))))
                .collect(),
            ChangeKind::Reinstate => values
                .map(|text| Change::Engine(QuorumChange::Reinstate(parse_client(text))))
                .collect(),
            ChangeKind::SuspendFirm => values
                .map(|text| Change::Engine(QuorumChange::SuspendFirm(ReplicaId(parse_value(text)))))
                .collect(),
            ChangeKind::ReinstateFirm => values
                .map(|text| ClientId::from_firm(ReplicaId(parse_value(text))))
                .map(|client| Change::Engine(QuorumChange::Reinstate(client)))
                .collect(),
            ChangeKind::Member => match &self.values[..] {
                [path] => vec![Change::Engine(read_member_change(Path::new(path))?)],
                _ => exit_with_usage_error(
                    "member takes one firm file, because one member changes at a time",
                ),
            },
            ChangeKind::Limits => {
                let changes = parse_limit_changes(&self.values)
                    .unwrap_or_else(|error| exit_with_usage_error(error));
                vec![Change::Engine(QuorumChange::SetLimits(changes))]
            }
            kind => values
                .map(|text| Change::Symbol(kind, parse_value(text)))
                .collect(),
        })
    }

    /// Of two values for one quota, the later counts.
    fn list_quota_changes(&self) -> anyhow::Result<Vec<Change>> {
        let mut assignments = Vec::new();
        for text in &self.values {
            if text == STANDARD_QUOTAS {
                assignments
                    .extend(Resource::ALL.map(|resource| (resource, Quotas::STANDARD[resource])));
            } else {
                let QuotaAssignment { resource, value } = parse_value(text);
                assignments.push((resource, value));
            }
        }

        let config = self.firm.get_directory().load_config()?;
        let mut firms = Vec::from_iter(self.of_firms.iter().copied().map(ReplicaId));
        if firms.is_empty() {
            firms.extend(config.cluster.iter_replicas());
        }

        let mut changes = Vec::new();
        for firm in firms {
            config.get_member(firm)?;
            for resource in Resource::ALL {
                if let Some(&(_, value)) = assignments
                    .iter()
                    .rfind(|(assigned, _)| *assigned == resource)
                {
                    changes.push(Change::Engine(QuorumChange::SetQuota {
                        firm,
                        resource,
                        value,
                    }));
                }
            }
        }
        Ok(changes)
    }

    /// Calls `process` for each change, and prints the state that it returns.
    fn process_changes(
        &self,
        process: impl Fn(&Connection, &Change) -> anyhow::Result<String>,
    ) -> anyhow::Result<()> {
        let changes = self.list_changes()?;
        let connection = self.firm.connect()?;
        for mut change in changes {
            let mut approved_form = change.clone();
            if let Change::Market(MarketOperation::ChangeRules(rule_change)) = &change {
                change = Change::Market(resolve_rule_change(&connection, rule_change)?);
                // Programs and earlier releases approve the form that names every value.
                let rank_form = |form| {
                    let (_, firms) = read_approvals(&connection, form)?;
                    anyhow::Ok((
                        firms
                            .iter()
                            .any(|firm| ClientId::from_firm(*firm) == connection.get_client_id()),
                        firms.len(),
                    ))
                };
                if rank_form(&change)? > rank_form(&approved_form)? {
                    approved_form = change.clone();
                }
            }
            let state = process(&connection, &approved_form).with_context(|| change.to_string())?;
            print_line!("{change}: {state}")?;
        }
        Ok(())
    }
}

pub fn approve_changes(arguments: &ChangeArguments) -> anyhow::Result<()> {
    arguments.process_changes(|connection, change| {
        // The round is read first, so that a quorum after any later read makes the approval fail.
        let (round, _) = read_approvals(connection, change)?;
        if let Change::Market(operation) = change {
            check_time_zone(connection, operation)?;
        }
        match *change {
            Change::Market(ref operation) if is_change_in_effect(connection, operation)? => {
                Ok(IN_EFFECT.to_owned())
            }
            Change::Market(ref operation) => {
                let operation = &operation.encode();
                send_approval(connection, &AdminOperation::Approve { round, operation })
            }
            Change::Symbol(kind, symbol)
                if is_symbol_change_in_effect(connection, kind, symbol)? =>
            {
                Ok(IN_EFFECT.to_owned())
            }
            Change::Symbol(kind, symbol) => {
                let operation = &encode_symbol_change(kind, symbol);
                send_approval(connection, &AdminOperation::Approve { round, operation })
            }
            Change::Engine(change) => {
                if let QuorumChange::SetMember { firm, member_entry } = &change {
                    check_member_change(&connection.config, *firm, member_entry)?;
                }
                let evidence = collect_evidence(arguments, connection, change)?;
                let approval = AdminOperation::ApproveChange {
                    round,
                    change,
                    evidence,
                };
                let state = send_approval(connection, &approval)?;
                match (change, &*state) {
                    (QuorumChange::SuspendFirm(firm), APPLIED) => {
                        print_line!("canceled all orders of firm {firm}")?
                    }
                    // A suspension under rules version 2 has left the orders in the book.
                    (QuorumChange::SuspendFirm(firm), IN_EFFECT) => {
                        cancel_suspended_orders(connection, firm)?
                    }
                    _ => {}
                }
                Ok(state)
            }
        }
    })
}

pub fn withdraw_approvals(arguments: &ChangeArguments) -> anyhow::Result<()> {
    arguments.process_changes(|connection, change| {
        let operation = match *change {
            Change::Market(ref operation) => AdminOperation::Withdraw {
                operation: &operation.encode(),
            },
            Change::Symbol(kind, symbol) => AdminOperation::Withdraw {
                operation: &encode_symbol_change(kind, symbol),
            },
            Change::Engine(change) => AdminOperation::WithdrawChange(change),
        };
        execute_admin_operation(connection, &operation)?;
        Ok("withdrawn".to_owned())
    })
}

pub fn show_approvals(arguments: &ChangeArguments) -> anyhow::Result<()> {
    if arguments.change.is_none() {
        return list_pending_changes(&arguments.firm.connect()?);
    }
    arguments.process_changes(|connection, change| {
        let (_, firms) = read_approvals(connection, change)?;
        Ok(describe_approvals(connection, &firms))
    })
}

fn list_pending_changes(connection: &Connection) -> anyhow::Result<()> {
    const UNNAMED_CHANGE: &str =
        "a change of an unlisted symbol whose name release 0.1.0 did not store";
    let approvals = read_pages(Digest::default(), |start| {
        match execute_admin_operation(connection, &AdminOperation::ListApprovals { start })? {
            AdminResult::Approvals { approvals, next } => Ok((approvals, next)),
            result => bail!("unexpected result {result:?}"),
        }
    })?;
    if approvals.is_empty() {
        return print_line!("There are no pending approvals.");
    }

    let unnamed_count = approvals
        .iter()
        .filter(|approval| approval.withdrawal.is_empty())
        .count();
    let named = Vec::from_iter(
        approvals
            .iter()
            .map(|approval| decode_change(&approval.withdrawal).map(|change| change.to_string())),
    );
    let mut found = find_unnamed_changes(connection, &named, unnamed_count)?;

    let mut lines = Vec::from_iter(approvals.iter().zip(named).map(|(approval, name)| {
        let take_found = || {
            let index = found
                .iter()
                .position(|(_, firms)| *firms == approval.firms)?;
            Some(found.swap_remove(index).0)
        };
        let change = name
            .or_else(take_found)
            .unwrap_or(UNNAMED_CHANGE.to_owned());
        escape_control_characters(&format!(
            "{change}: {}",
            describe_approvals(connection, &approval.firms)
        ))
    }));
    lines.sort_unstable();
    print_line!("{}", lines.join("\n"))
}

/// Another firm can approve any bytes.
/// Rules version 1 stored only the digest of an approved change. Returns up to `count` pending halts and resumptions
/// of the venue's symbols that are not among `named`, each with its approving firms.
fn find_unnamed_changes(
    connection: &Connection,
    named: &[Option<String>],
    count: usize,
) -> anyhow::Result<Vec<(String, Vec<ReplicaId>)>> {
    let mut found = Vec::new();
    if count == 0 {
        return Ok(found);
    }
    let read_page = |start| {
        read_symbol_page(connection, start).map(|(symbols, next)| (symbols, next.map(Some)))
    };
    for info in read_pages(None, read_page)? {
        let kind = if info.is_halted {
            ChangeKind::Resume
        } else {
            ChangeKind::Halt
        };
        let change = Change::Symbol(kind, info.symbol);
        let (_, firms) = read_approvals(connection, &change)?;
        if !firms.is_empty() && !named.contains(&Some(change.to_string())) {
            found.push((change.to_string(), firms));
        }
        if found.len() == count {
            break;
        }
    }
    Ok(found)
}

fn decode_change(withdrawal: &[u8]) -> Option<Change> {
    let operation = match codec::decode(withdrawal).ok()? {
        AdminOperation::WithdrawChange(change) => return Some(Change::Engine(change)),
        AdminOperation::Withdraw { operation } => operation,
        _ => return None,
    };
    match Request::decode(operation, RulesVersion::CURRENT)? {
        Request::Basic(Operation::ListSymbol(symbol)) => {
            Some(Change::Symbol(ChangeKind::List, symbol))
        }
        Request::Basic(Operation::HaltSymbol(symbol)) => {
            Some(Change::Symbol(ChangeKind::Halt, symbol))
        }
        Request::Basic(Operation::ResumeSymbol(symbol)) => {
            Some(Change::Symbol(ChangeKind::Resume, symbol))
        }
        Request::Extended(extended) => match *extended {
            ExtendedOperation::Market(operation) => Some(Change::Market(operation)),
            _ => None,
        },
        _ => None,
    }
}

fn encode_symbol_change(kind: ChangeKind, symbol: Symbol) -> Vec<u8> {
    codec::encode(&match kind {
        ChangeKind::List => Operation::ListSymbol(symbol),
        ChangeKind::Halt => Operation::HaltSymbol(symbol),
        ChangeKind::Resume => Operation::ResumeSymbol(symbol),
        _ => unreachable!("the other kinds change no symbol"),
    })
}

/// Returns the current round of `change`, and the firms that have approved it in that round.
fn read_approvals(
    connection: &Connection,
    change: &Change,
) -> anyhow::Result<(u64, Vec<ReplicaId>)> {
    let operation = match *change {
        Change::Market(ref operation) => AdminOperation::GetApprovals {
            operation: &operation.encode(),
        },
        Change::Symbol(kind, symbol) => AdminOperation::GetApprovals {
            operation: &encode_symbol_change(kind, symbol),
        },
        Change::Engine(change) => AdminOperation::GetChangeApprovals(change),
    };
    match execute_admin_operation(connection, &operation)? {
        AdminResult::Pending { round, firms } => Ok((round, firms)),
        result => bail!("unexpected result {result:?}"),
    }
}

fn describe_approvals(connection: &Connection, firms: &[ReplicaId]) -> String {
    let quorum_size = connection.config.cluster.get_quorum_size();
    let ids = Vec::from_iter(firms.iter().map(|firm| firm.0));
    format!(
        "pending, {} of {quorum_size} approvals, from firms {ids:?}",
        ids.len()
    )
}

/// An approval of a change that is in effect would count toward a later repetition. The engine refuses that for its
/// own changes, but does not know the state of the book.
fn is_symbol_change_in_effect(
    connection: &Connection,
    kind: ChangeKind,
    symbol: Symbol,
) -> anyhow::Result<bool> {
    let query = Operation::GetDepth {
        symbol,
        bids_below: None,
        asks_above: None,
    };
    match (connection.query_book(&query)?, kind) {
        (OperationResult::Rejected(RejectReason::UnknownSymbol), ChangeKind::List) => Ok(false),
        (OperationResult::Depth(depth), ChangeKind::Halt) => Ok(depth.is_halted),
        (OperationResult::Depth(depth), ChangeKind::Resume) => Ok(!depth.is_halted),
        (OperationResult::Depth(_), _) => Ok(true),
        (result, _) => bail!(describe_result(&result)),
    }
}

fn collect_evidence(
    arguments: &ChangeArguments,
    connection: &Connection,
    change: QuorumChange,
) -> anyhow::Result<Option<SignatureEvidence>> {
    let QuorumChange::Suspend(client) = change else {
        return Ok(None);
    };
    let key = match execute_admin_operation(connection, &AdminOperation::GetClientKey(client))? {
        AdminResult::ClientKey(key) => key,
        result => bail!("unexpected result {result:?}"),
    };
    let store = arguments.firm.create_own_store(&connection.config);
    let sequence = arguments.sequence.map(Sequence);
    find_evidence(&store, &connection.config.cluster, client, &key, sequence).map(Some)
}

fn send_approval(connection: &Connection, approval: &AdminOperation<'_>) -> anyhow::Result<String> {
    match execute_admin_operation(connection, approval) {
        Ok(AdminResult::Pending { firms, .. }) => {
            return Ok(describe_approvals(connection, &firms));
        }
        Ok(AdminResult::Executed { result }) => check_applied(&codec::decode(&result)?)?,
        Ok(AdminResult::Applied) => {}
        Ok(result) => bail!("unexpected result {result:?}"),
        Err(error) => {
            return match error.downcast_ref() {
                Some(AdminError::WrongRound { .. } | AdminError::AlreadyInEffect) => {
                    Ok(IN_EFFECT.to_owned())
                }
                _ => Err(error),
            };
        }
    }
    Ok(APPLIED.to_owned())
}
