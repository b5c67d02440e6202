"""Gathering the replicas' signatures on a month's record, and checking them."""

import csv
import statistics
import time
from collections import Counter
from datetime import datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import urlencode

from msgspec import Struct
from msgspec.structs import asdict

from lowmere.core.grid.time import INTERVAL_S
from lowmere.errors import Unavailable, UserError
from lowmere.operator.connection import Connection, feeder_path, segment

if TYPE_CHECKING:
    from lowmere.core.protocol.proof import ProofSignatures, SignedProof

MOST_BYTES = 2**25


class ProofSummary(Struct, frozen=True):
    """What a month's proof says, and who signed it."""

    feeder_id: str
    constraints: str
    first: str  # the start of its first quarter-hour
    last: str
    over_cap: dict[str, int]  # rows, by verdict: no, yes, possibly or unknown
    excesses: list[dict[str, str]]  # the rows that were or may have been over their cap
    signed_by: list[str]
    countersigned: bool  # with the co-op's own key
    replica_list: int
    binding_s: dict[str, int]  # for each cap that had no room left at times: for how long


class WrittenProof(ProofSummary, frozen=True):
    """A proof that has just been written."""

    key: str  # the co-op's public key, which checks it
    file: str


def write_proof(api: Connection, feeder: str, month: str, out: Path | None, timezone: str) -> WrittenProof:
    """Writes the table that most replicas give, and their signatures. By default it is FEEDER-MONTH.csv."""
    from lowmere.core.protocol.codec import Malformed, encode_json
    from lowmere.core.protocol.proof import ProofSignatures, countersign
    from lowmere.core.protocol.replica_list import verify_list
    from lowmere.operator.revoked_keys import cluster_key_of, kept_list, private_cluster_key
    from lowmere.provision.operator import read_operator_config
    from lowmere.runtime.files import write_atomically, writing

    operator, out = read_operator_config(api.config), out or Path(f"{segment(feeder)}-{month}.csv")
    if not (key := cluster_key_of(api.config, operator)):
        raise UserError(f"{api.config}: `cluster_key` is missing; copy it from a replica.toml")
    query: dict[str, object] = {"month": month, "timezone": timezone}
    answers = _ask_each(api, operator.replicas, feeder, query)
    if len({each.until_s for each in answers}) > 1:  # The middle one is no single wrong clock's.
        until_s = statistics.median_high(each.until_s for each in answers)
        answers = _ask_each(api, operator.replicas, feeder, query | {"until_s": until_s})
    tables = [each.table for each in answers]
    table = max(tables, key=tables.count).encode()
    try:
        lists = [each.signed.replica_list for each in answers]
        if (kept := kept_list(api.config, operator)) and kept.signed:
            lists.append(kept.signed)
        signed = ProofSignatures(
            max(lists, key=lambda each: verify_list(each, key).number),
            {name: value for each in answers for name, value in each.signed.signatures.items()},
        )
        if private_key := private_cluster_key(api.config):
            signed = countersign(table, signed, private_key)
        found = _summary(table, signed, key)
    except Malformed as error:
        raise Unavailable(f"no proof was written: {error}. See `lowmere status`, and try again") from None
    _refuse_if_cut_short(datetime.fromisoformat(found.last))
    with writing(out):
        write_atomically(_signatures_of(out), encode_json(signed))
        write_atomically(out, table)
    return WrittenProof(**asdict(found), key=key.hex(), file=str(out))


def check_proof(file: Path | str, key: str, replica_list: int | None = None) -> ProofSummary:
    """Raises UserError unless most of the co-op's replicas signed the file. It needs no network.

    `key` is the co-op's public key in hex. A proof with no countersignature needs the list's number too.
    """
    from lowmere.core.protocol.codec import Malformed, decode_json
    from lowmere.core.protocol.proof import ProofSignatures

    file = Path(file)
    if len(key) != 64 or key.strip("0123456789abcdefABCDEF"):
        raise UserError("--key must be 64 hexadecimal digits, as `lowmere proof` prints it")
    try:
        if max(file.stat().st_size, _signatures_of(file).stat().st_size) > MOST_BYTES:
            raise Malformed(f"it is larger than {MOST_BYTES >> 20} MiB")
        signed = decode_json(_signatures_of(file).read_bytes(), ProofSignatures)
        found = _summary(file.read_bytes(), signed, bytes.fromhex(key))
    except OSError as error:
        raise UserError(f"can't read {error.filename}: {error.strerror}") from None
    except Malformed as error:
        advice = "It must be byte for byte as it was written: saving it from a spreadsheet changes it"
        raise UserError(f"{file} is NOT proved: {error}. {advice}") from None
    if found.replica_list < (replica_list or 0):
        raise UserError(f"{file} is NOT proved: it is signed by the older replica list {found.replica_list}")
    if not (found.countersigned or replica_list):
        signers = "one replica" if len(found.signed_by) == 1 else "replicas"
        raise UserError(
            f"{file} is NOT proved: only {signers} signed it, whose keys may since have been revoked. "
            "Ask the co-op to write it again where its keys are kept, or for the number of its replica list "
            "when the proof was made, and give that as --replica-list"
        )
    return found


def _signatures_of(file: Path) -> Path:
    return file.with_name(f"{file.name}.sig")


def _ask_each(
    api: Connection, urls: tuple[str, ...], feeder: str, query: dict[str, object]
) -> list["SignedProof"]:
    """The answer of each replica that can give one. If none can, it raises the error that says most."""
    from lowmere.core.protocol.proof import SignedProof

    answers, errors = [], list[Exception]()
    for url in urls:
        try:
            path = f"{feeder_path(feeder)}/proof?{urlencode(query)}"
            answers.append(api.ask("GET", path, into=SignedProof, only=url, is_patient=False))
        except UserError as error:  # A slow clock finds no record of a month that has just begun.
            errors.append(error)
    if not answers:
        raise min(errors, key=lambda each: isinstance(each, Unavailable))
    return answers


def _refuse_if_cut_short(last: datetime) -> None:
    """Raises Unavailable if a month has ended by this machine's clock, and its last row is not its last."""
    end = last + timedelta(seconds=INTERVAL_S)
    months_end = (last.replace(day=1, hour=0, minute=0) + timedelta(days=32)).replace(day=1)
    if end < months_end and months_end.timestamp() <= time.time():
        raise Unavailable(
            f"no proof was written: the month has ended, but the replicas' table ends at {end.isoformat()}. "
            "Try again in a minute, or else set their clocks or this machine's right"
        )


def _summary(table: bytes, signed: "ProofSignatures", key: bytes) -> ProofSummary:
    """What a proof says. Raises Malformed unless a majority signed it."""
    from lowmere.core.protocol.proof import signers_of

    signers, listed = signers_of(table, signed, key)
    rows = list(csv.DictReader(table.decode().splitlines()))
    verdicts = [row["over_cap"] for row in rows]
    binding_s = Counter[str]()
    for row in rows:  # A proof of 0.6.0 lacks that column.
        binding_s[row["constraint"]] += int(row.get("binding_s") or 0)
    return ProofSummary(
        feeder_id=rows[0]["feeder_id"],
        constraints=", ".join(dict.fromkeys(row["constraint"] for row in rows)),
        first=rows[0]["start"],
        last=rows[-1]["start"],
        over_cap={each: verdicts.count(each) for each in ("no", "yes", "possibly", "unknown")},
        excesses=[row for row in rows if row["over_cap"] in ("yes", "possibly")],
        signed_by=signers,
        countersigned=bool(signed.countersignature),
        replica_list=listed.number,
        binding_s=dict((+binding_s).most_common()),
    )
