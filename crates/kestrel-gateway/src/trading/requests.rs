//! Turns a trader's message into a pending request, or answers it at once.

use kestrel_book::{
    ClientOrderId, ClientTag, NewOrder, Operation, OrderLabels, Replacement, SelfTradePrevention,
};
use kestrel_protocol::ids::{Position, Timestamp};
use kestrel_protocol::request::SessionError;

use super::orders::{NameHash, NameUse, PendingRequest, Retirement, SessionOrders};
use super::terms::{
    parse_mass_cancel, parse_order, parse_side, refuse_unsupported, truncate_expire_time,
};
use super::venue_day::VenueDay;
use crate::SessionConfig;
use crate::application::BusinessRejection;
use crate::message::{Fields, Message};
use crate::reports::fix_tag::{FixTag, build_request_tag};
use crate::reports::format::{
    CancelRejection, EXECUTION_REPORT, ExecutionId, ExecutionReport, MASS_CANCEL_REPORT,
    NO_ORDER_ID, ORDER_CANCEL_REJECT, add_mass_cancel_refusal, code,
};
use crate::reports::order_entry::{OrderEntry, describe_new_order};
use crate::reports::refusal::{OrderRejectCode, Refusal};
use crate::store::Table;
use crate::tag::{self, Tag};

pub const NEW_ORDER: u8 = b'D';
pub const CANCEL: u8 = b'F';
pub const REPLACE: u8 = b'G';
pub const MASS_CANCEL: u8 = b'q';
const STATUS_REQUEST: u8 = b'H';

/// Requests per session that may wait for the cluster: two seconds at 50,000 a second.
const PENDING_REQUESTS_MAX: usize = 100_000;
/// The longest ClOrdID and Account.
const IDENTIFIER_BYTES_MAX: usize = 64;
/// The longest TotalAffectedOrders field, which the continuation of a mass cancel adds to its tag.
const CANCELED_COUNT_BYTES: usize = "533=18446744073709551615|".len();
const UNKNOWN_ORDER_TEXT: &str =
    "unknown order; one that finished on an earlier day answers only to tag 37 (OrderID)";

/// One application message with its circumstances.
pub struct Request<'a> {
    pub message: &'a Message<'a>,
    pub config: &'a SessionConfig,
    pub term_position: Position,
    /// Why the cluster refuses the session, if it does.
    pub refusal: Option<SessionError>,
    pub venue_day: VenueDay,
    /// The connection has cancel on disconnect.
    pub needs_lease: bool,
    pub now: Timestamp,
}

impl<'a> Request<'a> {
    pub fn get_type(&self) -> u8 {
        self.message.get_type()[0]
    }

    /// Returns an empty value for an absent field.
    pub fn get_value(&self, tag: Tag) -> &'a [u8] {
        self.message.get_value(tag).unwrap_or_default()
    }

    fn format_route(&self) -> Fields {
        Fields::default().add_reverse_route(|tag| self.message.get_value(tag))
    }

    /// Returns the time after which an order or replace must not execute.
    fn compute_expiry(&self) -> Option<Timestamp> {
        let age_max_us = u64::from(self.config.order_age_max_ms?.get()) * 1000;
        let sending_times =
            [tag::SENDING_TIME, tag::ORIG_SENDING_TIME].map(|tag| self.message.get_time(tag));
        let start_time = sending_times
            .into_iter()
            .flatten()
            .fold(self.now, Timestamp::min);
        Some(Timestamp(start_time.0 + age_max_us))
    }

    /// Returns the earliest time that the message gives its first transmission.
    fn find_original_time(&self) -> Option<Timestamp> {
        let is_resend = self.message.is_flag_set(tag::POSS_RESEND)
            || self.message.is_flag_set(tag::POSS_DUP_FLAG);
        let resend_tags = is_resend.then_some([tag::ORIG_SENDING_TIME, tag::TRANSACT_TIME]);
        let tags = resend_tags.into_iter().flatten().chain([tag::SENDING_TIME]);
        tags.filter_map(|tag| self.message.get_time(tag)).min()
    }

    fn build_tag(&self, account: &[u8], spare_bytes: usize) -> Result<ClientTag, Refusal> {
        if self.get_value(tag::CL_ORD_ID).len().max(account.len()) > IDENTIFIER_BYTES_MAX {
            return Err(refuse_unsupported(format!(
                "tags 11 (ClOrdID) and 1 (Account) may have {IDENTIFIER_BYTES_MAX} bytes"
            )));
        }
        build_request_tag(self.message, account, spare_bytes).map_err(|_| {
            refuse_unsupported(format!(
                "tags 11 and 1 and the header's routing fields may have {} bytes together",
                OrderLabels::BYTES_MAX - spare_bytes
            ))
        })
    }
}

/// The order that a ClOrdID names.
struct Target {
    entry: OrderEntry,
    /// The order's own entry has not been answered.
    is_pending: bool,
}

impl SessionOrders<'_> {
    pub fn handle_request(&mut self, request: &Request<'_>) {
        let message = request.message;
        let [NEW_ORDER | CANCEL | REPLACE | MASS_CANCEL | STATUS_REQUEST] = message.get_type()
        else {
            return BusinessRejection::UnsupportedType.reject_message(self.store, message);
        };
        if request.config.drop_copy {
            return BusinessRejection::DropCopy.reject_message(self.store, message);
        }

        let counters = &mut self.store.counters;
        counters.activity_time = request.now;
        counters.activity_position = counters
            .activity_position
            .max(counters.day_start_position.unwrap_or_default());
        request
            .venue_day
            .update_opening(&mut counters.venue_opening, request.now);
        let name = request.get_value(tag::CL_ORD_ID);
        let earlier_use = self
            .find_current_name(name, request)
            .filter(|name_use| !name_use.is_retired_as(Retirement::Refused));
        if request.get_type() == STATUS_REQUEST {
            return self.report_status(request, earlier_use.as_ref());
        }

        let is_resend = message.is_flag_set(tag::POSS_RESEND);
        let is_duplicate = message.is_flag_set(tag::POSS_DUP_FLAG);
        let rejection = match &earlier_use {
            Some(_) if is_resend && request.get_type() == MASS_CANCEL => {
                BusinessRejection::RepeatedMassCancel
            }
            Some(name_use) if is_resend => return self.report_status(request, Some(name_use)),
            // The original's reports are on their way, or are repeated with the sequence.
            Some(_) if is_duplicate => return,
            None if (is_resend || is_duplicate) && !self.is_provably_new(request) => {
                BusinessRejection::UnprovenResend
            }
            _ if let Err(rejection) = self.check_availability(request) => {
                if earlier_use.is_none() {
                    self.record_refusal(NameHash::from_name(name), None);
                }
                rejection
            }
            _ => return self.admit_request(request, earlier_use.as_ref()),
        };
        rejection.reject_message(self.store, message);
    }

    fn check_availability(&self, request: &Request<'_>) -> Result<(), BusinessRejection> {
        match request.refusal {
            Some(error) => Err(BusinessRejection::SessionRefused(error)),
            None if self.has_capacity(request.config) => Ok(()),
            None => Err(BusinessRejection::NotAvailable),
        }
    }

    fn has_capacity(&self, config: &SessionConfig) -> bool {
        self.store.count_rows(Table::Requests) < PENDING_REQUESTS_MAX
            && self.store.count_new_messages() < config.unsent_reports_max.get() as u64
    }

    fn admit_request(&mut self, request: &Request<'_>, earlier_use: Option<&NameUse>) {
        let id = ClientOrderId(self.allocate_id());
        let result = match request.get_type() {
            _ if earlier_use.is_some() => Err(Refusal::new(
                OrderRejectCode::Duplicate,
                "the ClOrdID has been used",
            )),
            NEW_ORDER => parse_new_order(request, id),
            MASS_CANCEL => parse_mass_cancel(request.message).and_then(|operation| {
                Ok(PendingRequest {
                    operation,
                    replaces_as_post_only: false,
                    tag: request.build_tag(b"", CANCELED_COUNT_BYTES)?,
                    expiry: None,
                })
            }),
            _ => self.parse_amendment(request, id),
        };

        match (result, request.get_type()) {
            (Ok(pending), _) => self.put_request(id.0, &pending),
            (Err(refusal), NEW_ORDER) => self.refuse_order(request, id, &refusal, earlier_use),
            (Err(refusal), MASS_CANCEL) => self.refuse_mass_cancel(request, &refusal),
            (Err(refusal), _) => self.refuse_amendment(request, refusal, earlier_use.is_none()),
        }
    }

    fn find_target(&self, name_use: &NameUse) -> Option<Target> {
        let id = name_use.get_order_id()?;
        if let Some(entry) = self.find_order(id) {
            let is_pending = false;
            return Some(Target { entry, is_pending });
        }

        let request = self.store.find_row::<PendingRequest>(id.0)?;
        let Operation::New(order) = request.operation else {
            return None;
        };
        Some(Target {
            entry: OrderEntry::from_order(describe_new_order(&order, &request.tag, 0)),
            is_pending: true,
        })
    }

    /// Returns the order that the OrderID of `request` names.
    fn find_target_by_order_id(&self, request: &Request<'_>) -> Option<Target> {
        Some(Target {
            entry: self.find_order_by_order_id(request.message.get_number(tag::ORDER_ID)?)?,
            is_pending: false,
        })
    }

    /// Reads a cancel or replace. The book decides whether the target still rests, so it may be pending or closed here.
    fn parse_amendment(
        &self,
        request: &Request<'_>,
        id: ClientOrderId,
    ) -> Result<PendingRequest, Refusal> {
        let refuse_unknown = || Refusal::new(OrderRejectCode::UnknownOrder, "unknown OrigClOrdID");
        let original_use = self.find_current_name(request.get_value(tag::ORIG_CL_ORD_ID), request);
        let original_use = original_use.ok_or_else(refuse_unknown)?;
        let target = self.find_target(&original_use).ok_or_else(refuse_unknown)?;
        check_target(request, &original_use, &target)?;

        let target_id = target.entry.order.state.client_order_id;
        if request.get_type() == CANCEL {
            return Ok(PendingRequest {
                operation: Operation::Cancel {
                    client_order_id: id,
                    original_client_order_id: target_id,
                },
                replaces_as_post_only: false,
                tag: request.build_tag(b"", 0)?,
                expiry: None,
            });
        }

        let terms = parse_order(request.message, target_id)?;
        let price = terms.price.filter(|_| terms.time_in_force.is_resting());
        let price = price.ok_or_else(|| {
            refuse_unsupported("tags 40 and 59 of a replace must describe a resting limit order")
        })?;

        let state = &target.entry.order.state;
        let has_time_in_force = request.message.get_value(tag::TIME_IN_FORCE).is_some();
        if target.entry.is_open()
            && has_time_in_force
            && terms.time_in_force != truncate_expire_time(state.time_in_force)
        {
            return Err(refuse_unsupported(
                "a replace cannot change tags 59, 126 and 432",
            ));
        } else if terms.is_short_sale != state.is_short_sale {
            return Err(refuse_unsupported("a replace cannot change tag 54 (Side)"));
        }

        // Without an Account, the order keeps its own. The submission adds that to the tag, once it is certain.
        let account = request.message.get_value(tag::ACCOUNT);
        if account.is_none() {
            let order_tag = FixTag::from_tag(&target.entry.order.annotation.tag);
            let lengths = self.index.iter_account_lengths(target_id, id.0);
            let length_max = lengths.fold(order_tag.get_account().len(), usize::max);
            request.build_tag(&[0; ClientTag::BYTES_MAX][..length_max], 0)?;
        }

        Ok(PendingRequest {
            operation: Operation::Replace(Replacement {
                client_order_id: target_id,
                original_client_order_id: target_id,
                price,
                quantity: terms.quantity,
                includes_fills: true,
            }),
            replaces_as_post_only: terms.is_post_only,
            tag: request.build_tag(account.unwrap_or_default(), 0)?,
            expiry: request.compute_expiry(),
        })
    }

    /// The rejection of a duplicate shows the state of the existing order, so that the trader keeps it.
    fn refuse_order(
        &mut self,
        request: &Request<'_>,
        id: ClientOrderId,
        refusal: &Refusal,
        earlier_use: Option<&NameUse>,
    ) {
        let execution_id = ExecutionId::Local {
            term_position: request.term_position,
            session: self.store.id.0,
            number: id.0,
        };
        let fields = match earlier_use.and_then(|name_use| self.find_target(name_use)) {
            Some(Target { entry, is_pending }) => {
                let report = ExecutionReport {
                    pending_code: is_pending.then_some(code::PENDING_NEW),
                    execution_type: code::REJECTED,
                    execution_id,
                    name: request.get_value(tag::CL_ORD_ID),
                    ..ExecutionReport::from_order(&entry.order, entry.status, request.now)
                };
                report.format_fields(request.format_route())
            }
            None if earlier_use.and_then(NameUse::get_order_id).is_some() => {
                return BusinessRejection::UnknownTarget
                    .reject_message(self.store, request.message);
            }
            None => format_absent_order(request, code::REJECTED, execution_id),
        };
        self.store
            .queue_fields(EXECUTION_REPORT, refusal.add_fields(fields));
    }

    fn refuse_amendment(&mut self, request: &Request<'_>, refusal: Refusal, is_name_unused: bool) {
        let name = request.get_value(tag::CL_ORD_ID);
        let original_name = request.get_value(tag::ORIG_CL_ORD_ID);
        let original_use = self.find_current_name(original_name, request);
        let target = original_use.and_then(|name_use| self.find_target(&name_use));
        let target = target.or_else(|| self.find_target_by_order_id(request));
        if target.is_none() && self.may_name_unknown_order(original_name, request) {
            return BusinessRejection::UnknownTarget.reject_message(self.store, request.message);
        }

        // A request that was sent before this answer may name the refused one.
        if is_name_unused && let Some(target) = &target {
            let target_id = Some(target.entry.order.state.client_order_id);
            self.retire_name(NameHash::from_name(name), Retirement::Refused, target_id);
        }

        let rejection = CancelRejection {
            route: request.format_route(),
            name,
            original_name,
            is_replace: request.get_type() == REPLACE,
            refusal,
            is_target_pending: target.as_ref().is_some_and(|target| target.is_pending),
            target: target.map(|target| target.entry),
        };
        let fields = rejection.format_fields(request.now);
        self.store.queue_fields(ORDER_CANCEL_REJECT, fields);
    }

    fn refuse_mass_cancel(&mut self, request: &Request<'_>, refusal: &Refusal) {
        let echoed_tags = [tag::CL_ORD_ID, tag::MASS_CANCEL_REQUEST_TYPE, tag::SYMBOL];
        let request_fields = echoed_tags
            .into_iter()
            .fold(request.format_route(), |fields, tag| {
                fields.add_bytes(tag, request.get_value(tag))
            });
        let fields = add_mass_cancel_refusal(request_fields, refusal);
        self.store.queue_fields(MASS_CANCEL_REPORT, fields);
    }

    /// Reports the order that `name_use` names, in the state that has been reported so far.
    fn report_status(&mut self, request: &Request<'_>, name_use: Option<&NameUse>) {
        let named_target = name_use.and_then(|name_use| self.find_target(name_use));
        let target = match request.get_type() {
            STATUS_REQUEST => self.find_target_by_order_id(request).or(named_target),
            _ => named_target,
        };
        let fields = match target {
            None if request.get_type() != STATUS_REQUEST => {
                return BusinessRejection::UnprovenResend
                    .reject_message(self.store, request.message);
            }
            None if self.may_name_unknown_order(request.get_value(tag::CL_ORD_ID), request) => {
                return BusinessRejection::UnknownOutcome
                    .reject_message(self.store, request.message);
            }
            Some(Target { entry, is_pending }) => {
                let mut report =
                    ExecutionReport::from_order(&entry.order, entry.status, request.now);
                if is_pending {
                    report.pending_code = Some(code::PENDING_NEW);
                } else if let Some(NameUse::Pending(pending)) = name_use.filter(|_| entry.is_open())
                    && pending.operation.get_target_id() == Some(entry.order.state.client_order_id)
                {
                    report.original_name = report.name;
                    report.name = request.get_value(tag::CL_ORD_ID);
                    report.pending_code = Some(match pending.operation {
                        Operation::Cancel { .. } => code::PENDING_CANCEL,
                        _ => code::PENDING_REPLACE,
                    });
                }
                report.format_fields(request.format_route())
            }
            None => {
                let fields = format_absent_order(request, code::ORDER_STATUS, ExecutionId::Status);
                Refusal::new(OrderRejectCode::UnknownOrder, UNKNOWN_ORDER_TEXT).add_fields(fields)
            }
        };

        let request_id = request.get_value(tag::ORD_STATUS_REQ_ID);
        let fields = fields.add_bytes(tag::ORD_STATUS_REQ_ID, request_id);
        self.store.queue_fields(EXECUTION_REPORT, fields);
    }
}

fn parse_new_order(request: &Request<'_>, id: ClientOrderId) -> Result<PendingRequest, Refusal> {
    let prevention = request.config.self_trade_prevention;
    let order = NewOrder {
        self_trade_prevention: prevention.unwrap_or(SelfTradePrevention::Off),
        needs_lease: request.needs_lease,
        ..parse_order(request.message, id)?
    };
    let mut pending = PendingRequest {
        operation: Operation::New(order),
        replaces_as_post_only: false,
        tag: request.build_tag(request.get_value(tag::ACCOUNT), 0)?,
        expiry: request.compute_expiry(),
    };
    request
        .venue_day
        .limit_expiry(&mut pending, request.now, request.find_original_time());
    Ok(pending)
}

/// Refuses a cancel or replace whose fields describe another order than `target`.
fn check_target(
    request: &Request<'_>,
    original_use: &NameUse,
    target: &Target,
) -> Result<(), Refusal> {
    let order = &target.entry.order;
    let symbol = request.message.get_value(tag::SYMBOL);
    let order_id = request.message.get_number(tag::ORDER_ID);
    if parse_side(request.message)?.0 != order.state.side
        || symbol.is_some_and(|symbol| symbol != order.state.symbol.as_str().as_bytes())
    {
        Err(refuse_unsupported(
            "tags 54 (Side) and 55 (Symbol) must be those of the order",
        ))
    } else if !target.is_pending && order_id.is_some_and(|id| id != order.annotation.order_id) {
        Err(refuse_unsupported(
            "tag 37 (OrderID) must be that of the order",
        ))
    } else if target.entry.is_open() && original_use.is_retired_as(Retirement::Superseded) {
        Err(refuse_unsupported("tag 41 (OrigClOrdID) has been replaced"))
    } else {
        Ok(())
    }
}

/// Returns an ExecutionReport with OrdStatus Rejected that repeats the terms of `request` as they were received.
fn format_absent_order(request: &Request<'_>, execution_type: u8, id: ExecutionId) -> Fields {
    let symbol = request.message.get_value(tag::SYMBOL).unwrap_or(b"[N/A]");
    let quantity = request.message.get_value(tag::ORDER_QTY).unwrap_or(b"0");
    request
        .format_route()
        .add_value(tag::ORDER_ID, NO_ORDER_ID)
        .add_bytes(tag::CL_ORD_ID, request.get_value(tag::CL_ORD_ID))
        .add_bytes(tag::ORD_STATUS, &[code::REJECTED])
        .add_bytes(tag::ACCOUNT, request.get_value(tag::ACCOUNT))
        .add_bytes(tag::EXEC_ID, &id.format_bytes())
        .add_bytes(tag::EXEC_TYPE, &[execution_type])
        .add_bytes(tag::SYMBOL, symbol)
        .add_bytes(tag::SIDE, request.get_value(tag::SIDE))
        .add_bytes(tag::ORDER_QTY, quantity)
        .add_bytes(tag::PRICE, request.get_value(tag::PRICE))
        .add_number(tag::LEAVES_QTY, 0)
        .add_number(tag::CUM_QTY, 0)
        .add_number(tag::AVG_PX, 0)
        .add_time(tag::TRANSACT_TIME, request.now)
        .add_bytes(tag::ORD_TYPE, request.get_value(tag::ORD_TYPE))
}
