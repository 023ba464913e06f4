//! Turns the traders' messages into pending operations of the book, or refuses them.

use std::str::FromStr;

use bytes::Bytes;
use kestrel_book::{
    ClientOrderId, NewOrder, Operation, ParseError, RejectReason, Replacement, SelfTradePrevention,
    Side, TimeInForce,
};

use super::order::{Desk, ExecutionType, Order, Refusal, Status};
use crate::SessionConfig;
use crate::application::{BusinessRejection, queue_business_reject};
use crate::message::Message;
use crate::tag::{self, Tag};

/// Requests per session that may wait for the cluster: two seconds at 50,000 a second.
const PENDING_REQUESTS_MAX: usize = 100_000;
/// The longest ClOrdID and Account.
const IDENTIFIER_BYTES_MAX: usize = 64;
/// Instructions that the book cannot follow. Ignoring one would trade against the trader's intent.
const UNSUPPORTED_TAGS: [Tag; 5] = [
    tag::STOP_PX,
    tag::MIN_QTY,
    tag::MAX_FLOOR,
    tag::EXPIRE_TIME,
    tag::EFFECTIVE_TIME,
];

fn refuse_unsupported(text: impl ToString) -> Refusal {
    Refusal::new(text, 11, 99)
}

/// `order_code` is the OrdRejReason of a missing or invalid value.
fn parse_field<T: FromStr<Err = ParseError>>(
    message: &Message<'_>,
    tag: Tag,
    order_code: u8,
) -> Result<T, Refusal> {
    let value = message
        .get_value(tag)
        .ok_or_else(|| Refusal::new(format!("tag {tag} is missing"), order_code, 99))?;
    String::from_utf8_lossy(value)
        .parse()
        .map_err(|error| Refusal::new(format!("tag {tag}: {error}"), order_code, 99))
}

fn parse_side(code: u8) -> Result<Side, Refusal> {
    match code {
        b'1' => Ok(Side::Buy),
        b'2' => Ok(Side::Sell),
        _ => Err(refuse_unsupported("Side must be 1 or 2")),
    }
}

/// Reads the terms of a new order or replace, and stores the price and quantity in `order`.
fn parse_terms(
    message: &Message<'_>,
    order: &mut Order,
    client_order_id: ClientOrderId,
) -> Result<NewOrder, Refusal> {
    order.quantity = parse_field(message, tag::ORDER_QTY, 13)?;
    order.price = match message.get_value(tag::ORD_TYPE) {
        Some(b"1") => None,
        Some(b"2") => Some(parse_field(message, tag::PRICE, 99)?),
        _ => return Err(refuse_unsupported("OrdType must be 1 or 2")),
    };
    let time_in_force = match message.get_value(tag::TIME_IN_FORCE) {
        None | Some(b"0" | b"1") => TimeInForce::Gtc,
        Some(b"3") => TimeInForce::Ioc,
        Some(b"4") => TimeInForce::Fok,
        _ => return Err(refuse_unsupported("TimeInForce must be 0, 1, 3 or 4")),
    };
    let instruction = message.get_value(tag::EXEC_INST);
    if instruction.is_some_and(|value| value != b"6") {
        return Err(refuse_unsupported("ExecInst must be 6 or absent"));
    } else if let Some(tag) = UNSUPPORTED_TAGS
        .iter()
        .find(|&&tag| message.get_value(tag).is_some())
    {
        return Err(refuse_unsupported(format!("tag {tag} is not supported")));
    }
    let (symbol, side) = (
        parse_field(message, tag::SYMBOL, 1)?,
        parse_side(order.side)?,
    );
    let terms = NewOrder::new(client_order_id, symbol, side, order.price, order.quantity);
    Ok(NewOrder {
        time_in_force,
        is_post_only: instruction.is_some(),
        ..terms
    })
}

fn parse_mass_cancel(message: &Message<'_>, request: &Order) -> Result<Operation, Refusal> {
    let symbol = match message.get_value(tag::MASS_CANCEL_REQUEST_TYPE) {
        Some(b"1") => Some(parse_field(message, tag::SYMBOL, 1)?),
        Some(b"7") => None,
        _ => return Err(refuse_unsupported("MassCancelRequestType must be 1 or 7")),
    };
    let side = (request.side != 0)
        .then(|| parse_side(request.side))
        .transpose()?;
    Ok(Operation::MassCancel {
        symbol,
        side,
        start: None,
    })
}

impl Desk<'_> {
    pub fn handle_request(&mut self, message: &Message<'_>, config: &SessionConfig) {
        let self_trade_prevention = config
            .self_trade_prevention
            .unwrap_or(SelfTradePrevention::Off);
        let &[message_type @ (b'D' | b'F' | b'G' | b'H' | b'q')] = message.get_type() else {
            return queue_business_reject(
                self.store,
                self.index,
                message,
                BusinessRejection::UnsupportedType,
            );
        };
        let copy_value = |tag| Bytes::copy_from_slice(message.get_value(tag).unwrap_or_default());
        let get_character = |tag| message.get_value(tag).map_or(0, |value| value[0]);
        let mut request = Order {
            name: copy_value(tag::CL_ORD_ID),
            original_name: if b"FG".contains(&message_type) {
                copy_value(tag::ORIG_CL_ORD_ID)
            } else {
                Bytes::new()
            },
            account: copy_value(tag::ACCOUNT),
            symbol: copy_value(tag::SYMBOL),
            side: get_character(tag::SIDE),
            ..Order::default()
        };
        let session = self.store.get_session(self.index);
        let [known_id, target_id] =
            [&request.name, &request.original_name].map(|it| session.find_order_id(it));
        if message_type == b'H' {
            return self.report_status(message, &request, known_id);
        } else if known_id.is_some()
            && (message.is_flag_set(tag::POSS_RESEND) || message.is_flag_set(tag::POSS_DUP_FLAG))
        {
            return;
        } else if session.pending_ids.len() >= PENDING_REQUESTS_MAX
            || session.unsent.len() >= config.unsent_reports_max.get()
        {
            return queue_business_reject(
                self.store,
                self.index,
                message,
                BusinessRejection::NotAvailable,
            );
        }
        let id = ClientOrderId(self.allocate_id());
        let operation = match message_type {
            _ if known_id.is_some() => Err(Refusal::new("the ClOrdID has been used", 6, 6)),
            _ if request.name.len().max(request.account.len()) > IDENTIFIER_BYTES_MAX => {
                Err(refuse_unsupported(format!(
                    "ClOrdID and Account may have {IDENTIFIER_BYTES_MAX} bytes"
                )))
            }
            b'D' => parse_terms(message, &mut request, id).map(|it| {
                Operation::New(NewOrder {
                    self_trade_prevention,
                    ..it
                })
            }),
            b'q' => parse_mass_cancel(message, &request),
            _ => self.parse_amendment(message, &mut request, id, target_id),
        };
        match (operation, message_type) {
            (Ok(operation), _) => {
                let order_id = if message_type == b'D' {
                    id.0
                } else {
                    request.order_id
                };
                let is_post_only =
                    request.is_post_only || message.get_value(tag::EXEC_INST).is_some();
                self.put_order(
                    id.0,
                    Order {
                        status: Status::Pending(operation),
                        order_id,
                        is_post_only,
                        ..request
                    },
                );
            }
            // The rejection of a duplicate shows the state of the existing order, so that the trader keeps it.
            (Err(refusal), b'D') => {
                let existing = known_id
                    .and_then(|id| self.find_current_order(id))
                    .filter(|order| order.order_id != 0);
                let order = Order {
                    name: request.name.clone(),
                    ..existing.cloned().unwrap_or(request)
                };
                self.queue_order_rejection(&order, &refusal);
            }
            (Err(refusal), b'q') => {
                self.queue_mass_cancel_report(
                    &request,
                    get_character(tag::MASS_CANCEL_REQUEST_TYPE),
                    Some(&refusal),
                );
            }
            (Err(refusal), _) => {
                self.queue_cancel_rejection(
                    &request,
                    target_id.unwrap_or(0),
                    message_type == b'G',
                    &refusal,
                );
            }
        }
    }

    /// Cancels all orders of the session, as if the trader had asked for it.
    pub fn cancel_all_orders(&mut self) {
        let (id, operation) = (
            self.allocate_id(),
            Operation::MassCancel {
                symbol: None,
                side: None,
                start: None,
            },
        );
        let name = format!("UNREAD-REPORTS-{id}").into();
        self.put_order(
            id,
            Order {
                status: Status::Pending(operation),
                name,
                ..Order::default()
            },
        );
    }

    /// Reads a cancel or replace. The book decides whether the target still rests, so it may be pending here.
    fn parse_amendment(
        &self,
        message: &Message<'_>,
        request: &mut Order,
        client_order_id: ClientOrderId,
        target_id: Option<u64>,
    ) -> Result<Operation, Refusal> {
        let target = target_id.and_then(|id| Some((ClientOrderId(id), self.get_order(id)?)));
        let (original_client_order_id, target) =
            target.ok_or_else(|| Refusal::new("unknown OrigClOrdID", 5, 1))?;
        if request.side != target.side
            || !request.symbol.is_empty() && request.symbol != target.symbol
        {
            return Err(refuse_unsupported(
                "Side and Symbol must be those of the order",
            ));
        }
        *request = Order {
            name: request.name.clone(),
            original_name: request.original_name.clone(),
            ..target.clone()
        };
        if message.get_type() == b"F" {
            return Ok(Operation::Cancel {
                client_order_id,
                original_client_order_id,
            });
        }
        let NewOrder {
            price,
            quantity,
            time_in_force,
            is_post_only,
            ..
        } = parse_terms(message, request, client_order_id)?;
        let price = price.filter(|_| {
            time_in_force == TimeInForce::Gtc && (target.is_post_only || !is_post_only)
        });
        let price = price
            .ok_or_else(|| refuse_unsupported("a replace can change only Price and OrderQty"))?;
        let replacement = Replacement {
            client_order_id,
            original_client_order_id,
            price,
            quantity,
            includes_fills: true,
        };
        Ok(Operation::Replace(replacement))
    }

    fn report_status(&mut self, message: &Message<'_>, request: &Order, id: Option<u64>) {
        let order = id
            .and_then(|id| self.find_current_order(id))
            .filter(|order| order.order_id != 0)
            .cloned();
        let request_id = message
            .get_value(tag::ORD_STATUS_REQ_ID)
            .unwrap_or_default();
        self.queue_report(
            order.as_ref().unwrap_or(request),
            ExecutionType::Status,
            |fields| {
                let refusal = order
                    .is_none()
                    .then(|| Refusal::from(RejectReason::UnknownOrder));
                let fields = fields.add_optional(
                    tag::ORD_REJ_REASON,
                    refusal.map(|refusal| refusal.order_code),
                );
                fields.add_bytes(tag::ORD_STATUS_REQ_ID, request_id)
            },
        );
    }
}
