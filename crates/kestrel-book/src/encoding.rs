//! Faster equivalents of the derived encoding, for the operations, results and events that most requests have.

use kestrel_protocol::codec;
use kestrel_protocol::ids::Position;
use kestrel_protocol::varint::{Reader, write_varint};

use crate::operation::{NEEDS_LEASE_BIT, ORDER_FLAGS_MAX, POST_ONLY_BIT, SHORT_SALE_BIT};
use crate::{
    ClientOrderId, DepthUpdate, Event, EventKind, Execution, NewOrder, Operation, OperationResult,
    OrderResult, OrderUpdate, Price, Quantity, RejectReason, Replacement, SelfTradePrevention,
    Side, Symbol, TimeInForce, Trade, TradeId,
};

/// Indexes of enum variants.
const NEW_TAG: u8 = 0;
const CANCEL_TAG: u8 = 1;
const REPLACE_TAG: u8 = 2;
const ACCEPTED_TAG: u8 = 0;
const EXECUTION_TAG: u8 = 0;
const TRADE_TAG: u8 = 2;
const DEPTH_TAG: u8 = 3;
const ORDER_UPDATE_TAG: u8 = 5;

/// Stores the operation in `output`, or `None` if `input` is malformed.
#[inline(always)]
pub fn decode_operation(input: &[u8], output: &mut Option<Operation>) {
    if read_trading_operation(input, output).is_none() {
        *output = decode_other_operation(input);
    }
}

#[cold]
fn decode_other_operation(input: &[u8]) -> Option<Operation> {
    codec::decode(input).ok()
}

#[inline(always)]
fn read_variant<T: Copy, const COUNT: usize>(
    reader: &mut Reader<'_>,
    variants: &[T; COUNT],
) -> Option<T> {
    variants.get(usize::from(reader.read_byte()?)).copied()
}

/// Writes `output` in place, because a wide copy of freshly stored narrow fields stalls the processor.
#[inline(always)]
fn read_trading_operation(input: &[u8], output: &mut Option<Operation>) -> Option<()> {
    let reader = &mut Reader(input);
    let (tag, client_order_id) = (reader.read_byte()?, ClientOrderId(reader.read_u64()?));
    match tag {
        NEW_TAG => {
            let flags;
            *output = Some(Operation::New(NewOrder {
                client_order_id,
                symbol: Symbol::from_bytes(*reader.read_bytes(8)?.first_chunk()?)?,
                side: read_variant(reader, &Side::ALL)?,
                price: if read_variant(reader, &[false, true])? {
                    Some(Price(reader.read_u64()?))
                } else {
                    None
                },
                quantity: Quantity(reader.read_u64()?),
                time_in_force: read_variant(reader, &TimeInForce::ALL)?,
                is_post_only: {
                    flags = reader
                        .read_byte()
                        .filter(|flags| *flags <= ORDER_FLAGS_MAX)?;
                    flags & POST_ONLY_BIT != 0
                },
                is_short_sale: flags & SHORT_SALE_BIT != 0,
                needs_lease: flags & NEEDS_LEASE_BIT != 0,
                self_trade_prevention: read_variant(reader, &SelfTradePrevention::ALL)?,
            }));
        }
        CANCEL_TAG => {
            let original_client_order_id = ClientOrderId(reader.read_u64()?);
            *output = Some(Operation::Cancel {
                client_order_id,
                original_client_order_id,
            });
        }
        REPLACE_TAG => {
            *output = Some(Operation::Replace(Replacement {
                client_order_id,
                original_client_order_id: ClientOrderId(reader.read_u64()?),
                price: Price(reader.read_u64()?),
                quantity: Quantity(reader.read_u64()?),
                includes_fills: read_variant(reader, &[false, true])?,
            }));
        }
        _ => return None,
    }
    reader.0.is_empty().then_some(())
}

/// Appends the encoding of `result` as an [`OperationResult`].
#[inline(always)]
pub fn encode_order_result(result: Result<OrderResult, RejectReason>, output: &mut Vec<u8>) {
    match result {
        Ok(quantities) => {
            output.push(ACCEPTED_TAG);
            write_varint(quantities.filled_quantity.0, output);
            write_varint(quantities.open_quantity.0, output);
            write_varint(quantities.canceled_quantity.0, output);
            write_varint(quantities.cumulative_quantity.0, output);
        }
        Err(reason) => codec::encode_into(&OperationResult::Rejected(reason), output),
    }
}

#[inline(always)]
pub fn encode_event(event: &Event, output: &mut Vec<u8>) {
    if let EventKind::Depth(DepthUpdate {
        symbol,
        side,
        level,
    }) = event.kind
        && let Ok(quantity) = u64::try_from(level.quantity)
    {
        write_varint(event.position.0, output);
        output.push(DEPTH_TAG);
        output.extend_from_slice(&symbol.to_bytes());
        output.push(side as u8);
        write_varint(level.price.0, output);
        write_varint(quantity, output);
        write_varint(level.order_count.into(), output);
    } else if let EventKind::Execution(execution) = &event.kind {
        encode_execution(event.position, execution, output);
    } else if let EventKind::Trade(trade) = &event.kind {
        encode_trade(event.position, trade, output);
    } else if let EventKind::DropCopy(_) | EventKind::CopiedOrder(_) = event.kind {
        codec::encode_into(event, output);
    } else {
        let mut buffer = [0; Event::ENCODED_BYTES_MAX];
        output.extend_from_slice(
            postcard::to_slice(event, &mut buffer).expect("an event fits in ENCODED_BYTES_MAX"),
        );
    }
}

fn encode_execution(position: Position, execution: &Execution, output: &mut Vec<u8>) {
    write_varint(position.0, output);
    output.push(EXECUTION_TAG);
    write_varint(execution.timestamp.0, output);
    write_varint(execution.session.0.into(), output);
    write_varint(execution.client_order_id.0, output);
    output.extend_from_slice(&execution.symbol.to_bytes());
    output.extend_from_slice(&[execution.side as u8, execution.liquidity as u8]);
    write_varint(execution.price.0, output);
    write_varint(execution.quantity.0, output);
    write_varint(execution.leaves_quantity.0, output);
    write_varint(execution.cumulative_quantity.0, output);
    encode_trade_id(execution.trade_id, output);
    if execution.is_short_sale {
        output.push(1);
    }
}

fn encode_trade(position: Position, trade: &Trade, output: &mut Vec<u8>) {
    write_varint(position.0, output);
    output.push(TRADE_TAG);
    write_varint(trade.timestamp.0, output);
    output.extend_from_slice(&trade.symbol.to_bytes());
    output.push(trade.taker_side as u8);
    write_varint(trade.price.0, output);
    write_varint(trade.quantity.0, output);
    encode_trade_id(trade.trade_id, output);
}

/// `None` takes no byte.
#[inline(always)]
fn encode_trade_id(trade_id: Option<TradeId>, output: &mut Vec<u8>) {
    if let Some(TradeId { position, index }) = trade_id {
        output.push(1);
        write_varint(position.0, output);
        write_varint(index.into(), output);
    }
}

/// Encodes the event of `update` without moving the update into a box.
pub fn encode_update(position: Position, update: &OrderUpdate, output: &mut Vec<u8>) {
    codec::encode_into(&(position, ORDER_UPDATE_TAG, update), output);
}

#[cfg(test)]
mod tests {

    use super::*;
    use crate::{DepthLevel, OrderResult};

    /// Returns quadruples of distinct values, which together have every encoded length.
    fn iter_values() -> impl Iterator<Item = [u64; 4]> {
        (0..64).map(|shift| [0, 1, 9, 30].map(|offset| u64::MAX >> ((shift + offset) % 64)))
    }

    fn check_operation(input: &[u8]) {
        let mut operation = None;
        decode_operation(input, &mut operation);
        assert_eq!(operation, codec::decode(input).ok(), "{input:x?}");
    }

    #[test]
    fn operations_and_their_mutations_decode_as_in_the_codec() {
        for [id, original_id, price, quantity] in iter_values() {
            let (client_order_id, original_client_order_id) =
                (ClientOrderId(id), ClientOrderId(original_id));
            let (price, quantity, includes_fills) = (Price(price), Quantity(quantity), false);
            let order = NewOrder::new(
                client_order_id,
                "ACME".parse().unwrap(),
                Side::Buy,
                Some(price),
                quantity,
            );
            let replacement = Replacement {
                client_order_id,
                original_client_order_id,
                price,
                quantity,
                includes_fills,
            };
            let cancel = Operation::Cancel {
                client_order_id,
                original_client_order_id,
            };
            let market_order = Operation::New(NewOrder {
                price: None,
                ..order
            });
            for operation in [
                Operation::New(order),
                market_order,
                cancel,
                Operation::Replace(replacement),
            ] {
                let input = codec::encode(&operation);
                assert!(read_trading_operation(&input, &mut None).is_some());
                for index in 0..=input.len() {
                    check_operation(&input[..index]);
                    for byte in [0, 1, 2, 3, 0x7f, 0x80, 0x81, 0xff] {
                        check_operation(
                            &[
                                &input[..index],
                                &[byte],
                                input.get(index + 1..).unwrap_or(&[]),
                            ]
                            .concat(),
                        );
                    }
                }
            }
        }
    }

    #[test]
    fn results_and_events_encode_as_in_the_codec() {
        for values in iter_values() {
            let [
                filled_quantity,
                open_quantity,
                canceled_quantity,
                cumulative_quantity,
            ] = values.map(Quantity);
            let quantities = OrderResult {
                filled_quantity,
                open_quantity,
                canceled_quantity,
                cumulative_quantity,
            };
            let (result, mut output) = (OperationResult::Accepted(quantities), Vec::new());
            encode_order_result(Ok(result.get_quantities()), &mut output);
            let quantity = u128::from(values[1]) << 8;
            let level = DepthLevel {
                price: Price(values[0]),
                quantity,
                order_count: values[2] as u32,
            };
            let update = DepthUpdate {
                symbol: "ACME".parse().unwrap(),
                side: Side::Sell,
                level,
            };
            let event = Event {
                position: Position(values[3]),
                kind: EventKind::Depth(update),
            };
            encode_event(&event, &mut output);
            assert_eq!(output, codec::encode(&(result, event)));
        }
    }
}
