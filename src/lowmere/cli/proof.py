"""`lowmere proof` and `lowmere check-proof`: a month's signed record, for the network operator."""

import csv
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any
from urllib.parse import urlencode

import typer

from lowmere.cli.inputs import FeederId
from lowmere.cli.remote import ApiClient, Json, show
from lowmere.errors import Unavailable, UserError
from lowmere.operator.connection import feeder_path, segment

if TYPE_CHECKING:
    from lowmere.core.protocol.proof import ProofSignatures, SignedProof

MOST_LISTED = 20  # excesses, of those in the file
MOST_BYTES = 2**25


def proof(
    api: ApiClient,
    feeder: FeederId,
    month: Annotated[str, typer.Argument(help="Such as 2027-03: this month, or one of the last 13.")],
    out: Annotated[Path | None, typer.Option(help="FEEDER-MONTH.csv, if left out.", dir_okay=False)] = None,
    timezone: Annotated[str, typer.Option(help="The time zone of the month, if not the co-op's.")] = "",
) -> None:
    """Write each quarter-hour's draw and cap as CSV, and the replicas' signatures beside it."""
    from lowmere.core.protocol.codec import Malformed, encode_json
    from lowmere.core.protocol.proof import ProofSignatures, countersign
    from lowmere.core.protocol.replica_list import verify_list
    from lowmere.operator.revoked_keys import cluster_key_of, kept_list, private_cluster_key
    from lowmere.provision.operator import read_operator_config
    from lowmere.runtime.files import write_atomically, writing

    operator, out = read_operator_config(api.config), out or Path(f"{segment(feeder)}-{month}.csv")
    if not (key := cluster_key_of(api.config, operator)):
        raise UserError(f"{api.config}: `cluster_key` is missing; copy it from a replica.toml")
    answers = list(_ask_each(api, operator.replicas, feeder, {"month": month, "timezone": timezone}))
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
    with writing(out):
        write_atomically(_signatures_of(out), encode_json(signed))
        write_atomically(out, table)
    how = f"To check them: lowmere check-proof {out.name} --key {key.hex()}"
    if not found["countersigned"]:
        how += f" --replica-list {found['replica_list']}"
    api.show(found | {"key": key.hex()}, "\n".join([*_lines(found), f"Wrote {out} and {out}.sig. {how}"]))


def check_proof(
    file: Annotated[
        Path, typer.Argument(help="The CSV, with its .sig beside it.", exists=True, dir_okay=False)
    ],
    key: Annotated[str, typer.Option(help="The co-op's public key, which you had from it beforehand.")],
    replica_list: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="The number of the co-op's replica list, which you had from it. Older lists are refused. "
            "A proof that the co-op did not countersign needs it.",
        ),
    ] = None,
    json: Json = False,
) -> None:
    """Check that most of a co-op's replicas signed a month's proof, and summarise it. It needs no network."""
    from lowmere.core.protocol.codec import Malformed, decode_json
    from lowmere.core.protocol.proof import ProofSignatures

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
    if found["replica_list"] < (replica_list or 0):
        raise UserError(
            f"{file} is NOT proved: it is signed by the older replica list {found['replica_list']}"
        )
    if not (found["countersigned"] or replica_list):
        signers = "one replica" if len(found["signed_by"]) == 1 else "replicas"
        raise UserError(
            f"{file} is NOT proved: only {signers} signed it, whose keys may since have been revoked. "
            "Ask the co-op to write it again where its keys are kept, or for the number of its replica list "
            "when the proof was made, and give that as --replica-list"
        )
    show(found, json, "\n".join(_lines(found)))


def _signatures_of(file: Path) -> Path:
    return file.with_name(f"{file.name}.sig")


def _ask_each(
    api: ApiClient, urls: tuple[str, ...], feeder: str, query: dict[str, object]
) -> Iterator["SignedProof"]:
    """The answer of each replica that can give one. Raises Unavailable if none can."""
    from lowmere.core.protocol.proof import SignedProof

    for url in urls:
        try:
            path = f"{feeder_path(feeder)}/proof?{urlencode(query)}"
            answer = api.ask("GET", path, into=SignedProof, only=url, is_patient=False)
        except Unavailable:
            if url == urls[-1] and "until_s" not in query:
                raise
        else:
            query = query | {"until_s": answer.until_s}
            yield answer


def _summary(table: bytes, signed: "ProofSignatures", key: bytes) -> dict[str, Any]:
    """What a proof says. Raises Malformed unless a majority signed it."""
    from lowmere.core.protocol.proof import signers_of

    signers, listed = signers_of(table, signed, key)
    rows = list(csv.DictReader(table.decode().splitlines()))
    verdicts = [row["over_cap"] for row in rows]
    return {
        "feeder_id": rows[0]["feeder_id"],
        "constraints": ", ".join(dict.fromkeys(row["constraint"] for row in rows)),
        "first": rows[0]["start"],
        "last": rows[-1]["start"],
        "over_cap": {each: verdicts.count(each) for each in ("no", "yes", "possibly", "unknown")},
        "excesses": [row for row in rows if row["over_cap"] in ("yes", "possibly")],
        "signed_by": signers,
        "countersigned": bool(signed.countersignature),
        "replica_list": listed.number,
    }


def _lines(found: dict[str, Any]) -> Iterator[str]:
    yield "{feeder_id} ({constraints}), in the quarter-hours that start from {first} to {last}:".format_map(
        found
    )
    counts = "{no} within the cap, {yes} over it, {possibly} possibly over it, {unknown} not measured enough."
    yield counts.format_map(found["over_cap"])
    for row in found["excesses"][:MOST_LISTED]:
        yield "  {start}  {constraint}: {draw_kw} kW ({least_kw} to {most_kw}), cap {cap_kw} kW".format_map(
            row
        )
    if (more := len(found["excesses"]) - MOST_LISTED) > 0:
        yield f"  and {more} more, which are in the file"
    yield f"Signed by {', '.join(found['signed_by'])}, of the co-op's replica list {found['replica_list']}."
    yield f"{'Countersigned' if found['countersigned'] else 'Not countersigned'} with the co-op's own key."
