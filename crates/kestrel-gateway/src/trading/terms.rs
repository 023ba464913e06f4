//! Reads the terms of a request. A field is accepted only if the book follows it or it cannot change the meaning.

use std::str::FromStr;

use kestrel_book::{ClientOrderId, NewOrder, Operation, ParseError, Price, Side, TimeInForce};

use crate::dictionary::{Section, get_section, is_tag_known};
use crate::message::Message;
use crate::reports::refusal::{OrderRejectCode, Refusal};
use crate::tag::{self, Tag};

/// The fields of a new order or replace that the gateway reads.
const ORDER_TAGS: [Tag; 12] = [
    tag::EXPIRE_DATE,
    tag::EXPIRE_TIME,
    tag::ACCOUNT,
    tag::CL_ORD_ID,
    tag::EXEC_INST,
    tag::ORDER_QTY,
    tag::ORD_TYPE,
    tag::ORIG_CL_ORD_ID,
    tag::PRICE,
    tag::SIDE,
    tag::SYMBOL,
    tag::TIME_IN_FORCE,
];
const MASS_CANCEL_TAGS: [Tag; 4] = [
    tag::CL_ORD_ID,
    tag::MASS_CANCEL_REQUEST_TYPE,
    tag::SIDE,
    tag::SYMBOL,
];
/// Fields that describe the sender or repeat what other fields say.
const HARMLESS_TAGS: &[Tag] = &[
    21,  // HandlInst
    37,  // OrderID
    58,  // Text
    60,  // TransactTime
    100, // ExDestination
    106, 348, 349, // Issuer
    107, 350, 351, // SecurityDesc
    229, // TradeOriginationDate
    354, 355, // EncodedText
    376, // ComplianceID
    377, // SolicitedFlag
    453, 447, 448, 452, 523, 802, 803, // Parties
    526, // SecondaryClOrdID
    528, // OrderCapacity
    529, // OrderRestrictions
    581, // AccountType
    582, // CustOrderCapacity
    583, // ClOrdLinkID
    660, // AcctIDSource
];
/// Fields that are harmless with the value that an order without them has.
const DEFAULT_FIELDS: [(Tag, &[u8]); 3] = [
    (63, b"0"),   // SettlType: regular
    (114, b"N"),  // LocateReqd
    (167, b"CS"), // SecurityType: common stock
];
/// Fields that may hold terms, outside the body or outside FIX 4.4. `ignore_unknown_tags` does not cover them.
const FOREIGN_TERM_TAGS: &[Tag] = &[
    91,  // SecureData
    213, // XmlData
    205, // MaturityDay
    1084, 1085, 1086, 1087, 1088, 1138, // Display instructions
    1089, // MatchIncrement
    1090, // MaxPriceLevels
    1094, // PegPriceType
    1100, // TriggerType
    1629, // ExposureDuration
    2362, // SelfMatchPreventionID
];

pub fn refuse_unsupported(text: impl ToString) -> Refusal {
    Refusal::new(OrderRejectCode::Unsupported, text)
}

/// Refuses the first field that is neither one of `read_tags` nor harmless.
fn check_fields(message: &Message<'_>, read_tags: &[Tag]) -> Result<(), Refusal> {
    // The session layer has rejected an unknown tag, unless the session ignores those.
    let is_supported = |tag: Tag, value: &[u8]| {
        read_tags.contains(&tag)
            || !FOREIGN_TERM_TAGS.contains(&tag)
                && (get_section(tag) != Section::Body
                    || HARMLESS_TAGS.contains(&tag)
                    || DEFAULT_FIELDS.contains(&(tag, value))
                    || !is_tag_known(tag, message.get_type()))
    };

    match message
        .fields
        .iter()
        .find(|(tag, value)| !is_supported(*tag, value))
    {
        Some((tag, _)) => Err(refuse_unsupported(format!("tag {tag} is not supported"))),
        None => Ok(()),
    }
}

fn parse_field<T: FromStr<Err = ParseError>>(
    message: &Message<'_>,
    tag: Tag,
    code: OrderRejectCode,
) -> Result<T, Refusal> {
    let value = message.get_value(tag);
    let value = value.ok_or_else(|| Refusal::new(code, format!("tag {tag} is missing")))?;
    String::from_utf8_lossy(value)
        .parse()
        .map_err(|error| Refusal::new(code, format!("tag {tag}: {error}")))
}

/// Returns the side, and whether it is a short sale.
pub fn parse_side(message: &Message<'_>) -> Result<(Side, bool), Refusal> {
    match message.get_value(tag::SIDE) {
        Some(b"1") => Ok((Side::Buy, false)),
        Some(b"2") => Ok((Side::Sell, false)),
        Some(b"5") => Ok((Side::Sell, true)),
        _ => Err(refuse_unsupported("tag 54 (Side) must be 1, 2 or 5")),
    }
}

/// Cuts an ExpireTime to the milliseconds that a report shows.
pub fn truncate_expire_time(mut time_in_force: TimeInForce) -> TimeInForce {
    if let TimeInForce::Gtt(time) = &mut time_in_force {
        time.0 -= time.0 % 1000;
    }
    time_in_force
}

fn parse_time_in_force(message: &Message<'_>) -> Result<TimeInForce, Refusal> {
    let value = message.get_value(tag::TIME_IN_FORCE);
    let expiry_tags = [tag::EXPIRE_TIME, tag::EXPIRE_DATE];
    if value != Some(b"6")
        && let Some(tag) = expiry_tags
            .iter()
            .find(|tag| message.get_value(**tag).is_some())
    {
        return Err(refuse_unsupported(format!("tag {tag} needs TimeInForce 6")));
    }

    match value {
        None | Some(b"0") => Ok(TimeInForce::Day),
        Some(b"1") => Ok(TimeInForce::Gtc),
        Some(b"3") => Ok(TimeInForce::Ioc),
        Some(b"4") => Ok(TimeInForce::Fok),
        Some(b"6") => match (
            message.get_time(tag::EXPIRE_TIME),
            message.get_value(tag::EXPIRE_DATE),
        ) {
            (Some(time), None) => Ok(truncate_expire_time(TimeInForce::Gtt(time))),
            (None, Some(_)) => {
                parse_field(message, tag::EXPIRE_DATE, OrderRejectCode::Other).map(TimeInForce::Gtd)
            }
            _ => Err(refuse_unsupported(
                "TimeInForce 6 needs either tag 432 (ExpireDate) or tag 126 (ExpireTime)",
            )),
        },
        _ => Err(refuse_unsupported(
            "tag 59 (TimeInForce) must be 0, 1, 3, 4 or 6",
        )),
    }
}

fn parse_price(message: &Message<'_>) -> Result<Option<Price>, Refusal> {
    let parse_value = || parse_field::<Price>(message, tag::PRICE, OrderRejectCode::Other);
    match (
        message.get_value(tag::ORD_TYPE),
        message.get_value(tag::PRICE),
    ) {
        (Some(b"2"), _) => parse_value().map(Some),
        (Some(b"1"), None) => Ok(None),
        // Some engines always send a price, and make it 0 for a market order.
        (Some(b"1"), Some(_)) if parse_value()?.0 == 0 => Ok(None),
        (Some(b"1"), Some(_)) => Err(refuse_unsupported(
            "tag 44 (Price) would not limit a market order",
        )),
        _ => Err(refuse_unsupported("tag 40 (OrdType) must be 1 or 2")),
    }
}

/// Reads the terms of a new order or replace.
pub fn parse_order(message: &Message<'_>, id: ClientOrderId) -> Result<NewOrder, Refusal> {
    check_fields(message, &ORDER_TAGS)?;
    let quantity = parse_field(message, tag::ORDER_QTY, OrderRejectCode::IncorrectQuantity)?;
    let price = parse_price(message)?;
    let time_in_force = match parse_time_in_force(message)? {
        // A market order never rests. It keeps an explicit expiry, which the book checks.
        TimeInForce::Day if price.is_none() => TimeInForce::Gtc,
        value => value,
    };
    let is_post_only = match message.get_value(tag::EXEC_INST) {
        None => false,
        Some(b"6") => true,
        Some(_) => return Err(refuse_unsupported("tag 18 (ExecInst) must be 6 or absent")),
    };

    let symbol = parse_field(message, tag::SYMBOL, OrderRejectCode::UnknownSymbol)?;
    let (side, is_short_sale) = parse_side(message)?;
    Ok(NewOrder {
        time_in_force,
        is_post_only,
        is_short_sale,
        ..NewOrder::new(id, symbol, side, price, quantity)
    })
}

/// A field that narrows the request is refused, because ignoring it would cancel other orders too.
pub fn parse_mass_cancel(message: &Message<'_>) -> Result<Operation, Refusal> {
    check_fields(message, &MASS_CANCEL_TAGS)?;
    let symbol = match message.get_value(tag::MASS_CANCEL_REQUEST_TYPE) {
        Some(b"1") => Some(parse_field(
            message,
            tag::SYMBOL,
            OrderRejectCode::UnknownSymbol,
        )?),
        Some(b"7") => None,
        _ => {
            return Err(refuse_unsupported(
                "tag 530 (MassCancelRequestType) must be 1 or 7",
            ));
        }
    };
    let side = match message.get_value(tag::SIDE).map(|_| parse_side(message)) {
        None => None,
        Some(Ok((side, false))) => Some(side),
        Some(_) => {
            return Err(refuse_unsupported(
                "tag 54 (Side) of a mass cancel must be 1 or 2",
            ));
        }
    };
    Ok(Operation::MassCancel {
        symbol,
        side,
        start: None,
    })
}
