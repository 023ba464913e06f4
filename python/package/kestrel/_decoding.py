"""Builds the dataclasses from the dicts into which the native module serializes the book's types."""

import dataclasses
from collections.abc import Callable, Mapping
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import cache
from types import NoneType, UnionType
from typing import Any, TypeVar, get_args, get_origin, get_type_hints

from . import _native, events, operations, results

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
    "kill_switch": events.KillSwitch,
}
_TIMESTAMP_US_MAX = (datetime.max.replace(tzinfo=UTC) - EPOCH) // MICROSECOND


def _decode_timestamp(timestamp_us: int) -> datetime:
    return EPOCH + min(timestamp_us, _TIMESTAMP_US_MAX) * MICROSECOND


def _find_converter(annotation: Any) -> _Converter | None:
    """Return the function that gives a value the type `annotation`, or `None` if it needs no conversion."""
    if annotation is Decimal:
        return Decimal
    if annotation is datetime:
        return _decode_timestamp
    if annotation is date:
        return date.fromisoformat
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
def _list_fields(record_class: Any) -> list[tuple[str, Any, _Converter | None]]:
    """Return the name, the default and the converter of each field."""
    annotations = get_type_hints(record_class)
    fields = dataclasses.fields(record_class)
    return [(field.name, field.default, _find_converter(annotations[field.name])) for field in fields]


def decode_record(record_class: type[_T], fields: Mapping[str, Any]) -> _T:
    """Return an instance from the `fields` that it has. The serializer omits some that have their default."""
    values = []
    for name, default, convert in _list_fields(record_class):  # type: ignore[arg-type]
        value = fields[name] if default is dataclasses.MISSING else fields.get(name, default)
        values.append(value if convert is None else convert(value))
    return record_class(*values)


def decode_response(
    number: int,
    position: int | None,
    reject_reason: str | None,
    quantities: Mapping[str, int] | None,
    receipt: bytes | None,
) -> results.Response:
    decoded_quantities = results.Quantities(**quantities) if quantities else None
    return results.Response(number, position, reject_reason, decoded_quantities, receipt)


def decode_level(fields: Mapping[str, Any]) -> results.DepthLevel:
    return decode_record(results.DepthLevel, fields)


def _decode_time_in_force(value: str | Mapping[str, Any]) -> str:
    """Return the text that `NewOrder` accepts."""
    if isinstance(value, str):
        return value
    if "gtd" in value:
        return f"gtd:{value['gtd']}"
    return f"gtt:{_decode_timestamp(value['gtt']).isoformat()}".replace("+00:00", "Z")


def _decode_labels(tag: str | None) -> dict[str, str | None]:
    # The serializer writes a tag's bytes with backslash escapes.
    cl_ord_id, account = _native.parse_labels((tag or "").encode().decode("unicode_escape").encode("latin-1"))
    return {"cl_ord_id": cl_ord_id, "account": account}


def decode_order(order: Mapping[str, Any]) -> results.Order:
    state = order["state"]
    labels = _decode_labels(order["annotation"] and order["annotation"]["tag"])
    time_in_force = _decode_time_in_force(state["time_in_force"])
    return decode_record(results.Order, {**state, **labels, "time_in_force": time_in_force})


def decode_market_status(result: Mapping[str, Any]) -> results.MarketStatus:
    return decode_record(results.MarketStatus, result["Market"]["status"])


def _decode_operation(request: Mapping[str, Any]) -> operations.Operation:
    ((kind, content),) = request["operation"].items()
    fields = {**content, **_decode_labels(request["tag"])}
    if request.get("replaces_as_post_only"):
        fields["is_post_only"] = True
    if fields.get("price") is not None:
        fields["price"] = Decimal(fields["price"])
    if kind == "New":
        return operations.NewOrder(**{**fields, "time_in_force": _decode_time_in_force(fields["time_in_force"])})
    return operations.Cancel(**fields) if kind == "Cancel" else operations.Replace(**fields)


def _decode_request(position: int, resume_cursor: str, request: Mapping[str, Any]) -> events.CopiedRequest:
    quantities = request["outcome"].get("Ok")
    return events.CopiedRequest(
        position,
        resume_cursor,
        _decode_timestamp(request["timestamp"]),
        request["session"],
        _decode_operation(request),
        request["outcome"].get("Err"),
        results.Quantities(**quantities) if quantities else None,
    )


def decode_event(
    position: int, resume_cursor: str, variant: Mapping[str, Any], labels: tuple[str | None, str | None]
) -> Any:
    """Return the `Event` for a variant of the book's `EventKind` or `CopiedChange`."""
    ((kind, content),) = variant.items()
    if event_class := _EVENT_CLASSES.get(kind):
        content.update(position=position, resume_cursor=resume_cursor, cl_ord_id=labels[0], account=labels[1])
        return decode_record(event_class, content)
    if kind == "market_status":
        return events.MarketUpdate(position, resume_cursor, decode_record(results.MarketStatus, content))
    if kind == "drop_copy":
        change = decode_event(position, resume_cursor, content["change"], labels)
        return events.DropCopy(position, resume_cursor, content["client"], change)
    if kind == "request":
        return _decode_request(position, resume_cursor, content)
    return events.OtherEvent(position, resume_cursor, kind, content)


def decode_stream_timestamp(timestamp_us: int) -> datetime | None:
    return _decode_timestamp(timestamp_us) if timestamp_us else None


def decode_update(decoded_events: list[events.Event], resume_cursor: str, timestamp_us: int) -> events.Update:
    return events.Update(decoded_events, resume_cursor, decode_stream_timestamp(timestamp_us))
