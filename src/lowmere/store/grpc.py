"""etcd's own protocol, for its frequent calls. Its JSON gateway costs it two to four times the CPU.

Requests and replies have the same form either way: the gateway's names are those of etcd's `rpc.proto`.
"""

import struct
from collections.abc import Callable, Mapping
from typing import Any, NamedTuple
from urllib.parse import unquote

import msgspec
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from google.protobuf.message import DecodeError, Message

from lowmere.store.replies import (
    Event,
    Header,
    Pair,
    Range,
    Response,
    StoreUnavailable,
    TxnReply,
    WatchResult,
    failure_of,
)

# Without the last, a member that knows of no leader holds a request instead of failing it.
HEADERS = (":method", "POST"), ("content-type", "application/grpc"), ("te", "trailers"), ("hasleader", "true")
_PREFIX = struct.Struct(">BI")  # of each message: whether it is compressed, and its length

# The part of etcd's schema that is used: each field's type, name and number. A `*` marks a list.
_ENUMS = {
    "Result": "EQUAL GREATER LESS NOT_EQUAL",
    "Target": "VERSION CREATE MOD VALUE LEASE",
    "Order": "NONE ASCEND DESCEND",
}
_MESSAGES = {
    "Header": "uint64 member_id 2, int64 revision 3",
    "Pair": "bytes key 1, int64 create_revision 2, int64 mod_revision 3, int64 version 4, bytes value 5",
    "Compare": "Result result 1, Target target 2, bytes key 3, int64 mod_revision 6, bytes value 7, "
    "int64 lease 8, bytes range_end 64",
    "Range": "bytes key 1, bytes range_end 2, int64 limit 3, int64 revision 4, Order sort_order 5, "
    "bool serializable 7, bool keys_only 8, bool count_only 9, int64 min_mod_revision 10",
    "Put": "bytes key 1, bytes value 2, bool ignore_value 5",
    "Delete": "bytes key 1, bytes range_end 2",
    "Operation": "Range request_range 1, Put request_put 2, Delete request_delete_range 3",
    "Txn": "*Compare compare 1, *Operation success 2, *Operation failure 3",
    "Found": "*Pair kvs 2, int64 count 4",
    "Response": "Found response_range 1",
    "TxnReply": "Header header 1, bool succeeded 2, *Response responses 3",
    "NewWatch": "bytes key 1, bytes range_end 2, int64 start_revision 3",
    "Watch": "NewWatch create_request 1",
    "Event": "bool is_deletion 1, Pair kv 2",
    "WatchReply": "Header header 1, bool created 3, bool canceled 4, *Event events 11",
    "Status": "",
    "StatusReply": "Header header 1, int64 dbSize 3, uint64 leader 4, uint64 raftIndex 5, "
    "uint64 raftTerm 6, uint64 raftAppliedIndex 7, *string errors 8, int64 dbSizeInUse 9",
}


def _message_types() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto", syntax="proto3")
    for name, values in _ENUMS.items():
        file.enum_type.add(
            name=name, value=[{"name": n, "number": at} for at, n in enumerate(values.split())]
        )
    for name, fields in _MESSAGES.items():
        message = file.message_type.add(name=name)
        for marked, field, number in map(str.split, filter(None, fields.split(","))):
            kind = marked.removeprefix("*")
            typed = {"type_name": kind} if kind[0].isupper() else {"type": f"TYPE_{kind.upper()}"}
            label = "LABEL_OPTIONAL" if kind == marked else "LABEL_REPEATED"
            message.field.add(name=field, number=int(number), label=label, **typed)
    (pool := descriptor_pool.DescriptorPool()).Add(file)
    return {name: message_factory.GetMessageClass(pool.FindMessageTypeByName(name)) for name in _MESSAGES}


_TYPES = _message_types()


class Method(NamedTuple):
    """One of etcd's calls."""

    path: str
    request_type: str
    reply_type: str
    convert: Callable[[Any, Any], Any]  # a reply, to the type that the caller asked for

    def encode(self, request: Any) -> bytes:
        """The body of a request that is given as the gateway would take it."""
        message = _TYPES[self.request_type](**request).SerializeToString()
        return _PREFIX.pack(0, len(message)) + bytes(message)

    def take_replies(self, unread: bytearray, reply_type: object) -> list[Any]:
        """Takes the whole replies out of what has come of a body. Raises StoreUnavailable."""
        replies = []
        while len(unread) >= _PREFIX.size:
            if (end := _PREFIX.size + _PREFIX.unpack_from(unread)[1]) > len(unread):
                break
            try:
                message = _TYPES[self.reply_type].FromString(unread[_PREFIX.size : end])
            except DecodeError as error:
                raise StoreUnavailable(f"etcd's answer can't be read: {error}") from None
            del unread[:end]
            replies.append(self.convert(message, reply_type))
        return replies


def require_success(headers: Mapping[str, str]) -> None:
    """Raises StoreUnavailable or BadRequest unless an answer's trailers say that its call succeeded."""
    if (code := headers.get("grpc-status", "")) != "0":
        reason = unquote(headers.get("grpc-message", f"etcd answered {headers.get(':status')}"))
        raise failure_of(int(code) if code.isdecimal() else 0, reason)


def _pair(found: Any) -> Pair:
    return Pair(found.key, found.mod_revision, found.create_revision, found.version, found.value)


def _response(response: Any) -> Response:
    if not response.HasField("response_range"):
        return Response()
    found = response.response_range
    return Response(Range(list(map(_pair, found.kvs)), found.count))


def _txn_reply(reply: Any, _: object) -> TxnReply:
    header = Header(reply.header.revision, reply.header.member_id)
    return TxnReply(header, reply.succeeded, list(map(_response, reply.responses)))


def _watch_result(reply: Any, _: object) -> WatchResult:
    events = [Event(_pair(each.kv), "DELETE" if each.is_deletion else "PUT") for each in reply.events]
    return WatchResult(Header(reply.header.revision), reply.created, reply.canceled, events)


def _by_name(reply: Any, reply_type: Any) -> Any:
    def plain(value: Any) -> Any:
        if isinstance(value, Message):
            return {field.name: plain(each) for field, each in value.ListFields()}
        return value if isinstance(value, int) else list(value)

    return msgspec.convert(plain(reply), reply_type)


WATCH = Method("etcdserverpb.Watch/Watch", "Watch", "WatchReply", _watch_result)
METHODS = {  # by the gateway's path
    "kv/txn": Method("etcdserverpb.KV/Txn", "Txn", "TxnReply", _txn_reply),
    "maintenance/status": Method("etcdserverpb.Maintenance/Status", "Status", "StatusReply", _by_name),
}
