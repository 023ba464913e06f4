"""Builds the dataclasses from the dicts into which the native module serializes the book's types."""

import dataclasses
from collections.abc import Callable, Mapping
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from functools import cache
from types import NoneType, UnionType
from typing import Any, TypeVar, get_args, get_origin, get_type_hints

from . import _native, events, results

_T = TypeVar("_T")
_Converter = Callable[[Any], Any]

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MICROSECOND = timedelta(microseconds=1)
_EVENT_CLASSES: dict[str, type[events.Event]] = {
    "execution": events.Execution,
    "cancellation": events.Cancellation,
    "trade": events.Trade,
    "symbol_status": events.SymbolStatus,
    "depth": events.DepthUpdate,
}


def _decode_timestamp(timestamp_us: int) -> datetime:
    return EPOCH + timestamp_us * MICROSECOND


def _find_converter(annotation: Any) -> _Converter | None:
    """Return the function that gives a value the type `annotation`, or `None` if it needs no conversion."""
    if annotation is Decimal:
        return Decimal
    if annotation is datetime:
        return _decode_timestamp
    if isinstance(annotation, type) and dataclasses.is_dataclass(annotation):
        return lambda fields: decode_record(annotation, fields)

    origin = get_origin(annotation)
    if origin not in (list, UnionType):
        return None
    convert = _find_converter(next(argument for argument in get_args(annotation) if argument is not NoneType))
    if convert is None:
        return None
    if origin is list:
        return lambda values: [convert(value) for value in values]
    return lambda value: None if value is None else convert(value)


@cache
def _list_converters(record_class: Any) -> list[tuple[str, _Converter | None]]:
    annotations = get_type_hints(record_class)
    return [(field.name, _find_converter(annotations[field.name])) for field in dataclasses.fields(record_class)]


def decode_record(record_class: type[_T], fields: Mapping[str, Any]) -> _T:
    converters = _list_converters(record_class)  # type: ignore[arg-type]
    return record_class(*[fields[name] if convert is None else convert(fields[name]) for name, convert in converters])


def decode_response(fields: "_native._ResponseFields") -> results.Response:
    number, position, reject_reason, quantities = fields
    return results.Response(number, position, reject_reason, results.Quantities(**quantities) if quantities else None)


def decode_order(order: Mapping[str, Any]) -> results.Order:
    cl_ord_id, account = _native.parse_labels(order["annotation"]["tag"]) if order["annotation"] else (None, None)
    return decode_record(results.Order, {**order["state"], "cl_ord_id": cl_ord_id, "account": account})


def _decode_event(resume_cursor: str, event: Mapping[str, Any]) -> events.Event:
    ((kind, content),) = event["kind"].items()
    event_class = _EVENT_CLASSES.get(kind)
    if event_class is None:
        return events.OtherEvent(event["position"], resume_cursor, kind, content)
    return decode_record(event_class, {**content, "position": event["position"], "resume_cursor": resume_cursor})


def decode_update(fields: "_native._UpdateFields") -> events.Update:
    encoded_events, resume_cursor, timestamp_us = fields
    decoded_events = [_decode_event(cursor, event) for cursor, event in encoded_events]
    return events.Update(decoded_events, resume_cursor, _decode_timestamp(timestamp_us) if timestamp_us else None)
