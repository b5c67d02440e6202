"""Making the tokens with which farms join. Only the operator's machine has the key for that."""

import csv
import io
import os
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

from lowmere.errors import Unavailable, UserError
from lowmere.operator.connection import Connection, feeder_path
from lowmere.replica.answers.farms import ListedFarm
from lowmere.runtime.files import write_atomically, writing
from lowmere.runtime.tables.writing import as_text_cell

COLUMNS = ["site_id", "token"]
BATCH_FARMS = 10_000  # on the feeders that are invited in one change: as many as on the largest one
MOST_PROCESSES = 8  # that make tokens


def invite_into_file(
    api: Connection, keys: Path, days: float, listed: Sequence[ListedFarm], out: Path
) -> int:
    """Invites the listed farms that have yet to join, into a new CSV file. Returns how many."""
    unjoined = [each for each in listed if each.standing in ("new", "invited")]
    try:
        out.touch(0o600, exist_ok=False)
    except OSError as error:
        raise UserError(f"{out}: can't be made ({error.strerror})") from None
    left = {each.site_id: each.feeder_id for each in unjoined}
    try:
        with writing(out), out.open("w", newline="") as file:
            rows = csv.writer(file, lineterminator="\n")
            rows.writerow(COLUMNS)
            for tokens in invite(api, keys, days, unjoined, Counter(each.feeder_id for each in listed)):
                for name in tokens:
                    del left[name]
                rows.writerows((as_text_cell(name), token) for name, token in tokens.items())
                file.flush()
    except UserError as error:
        if len(left) == len(unjoined):
            out.unlink()
            raise
        raise Unavailable(
            f"{len(unjoined) - len(left)} farm(s) were invited, so their earlier tokens are void, and "
            f"{out} was kept. Feeders that are left: {', '.join(sorted(set(left.values())))}. "
            f"Run this again, into a new file. It stopped because: {error}"
        ) from None
    return len(unjoined)


def invite_new(api: Connection, keys: Path, days: float, listed: Sequence[ListedFarm], out: Path) -> int:
    """Adds a token to a CSV file for each listed farm that has neither keys nor a token. Returns how many.

    Each is on the disk before the cluster knows it, so none is lost. One that the cluster never came to know
    leaves its farm new, and the next run replaces it.
    """
    new = [each for each in listed if each.standing == "new"]
    stale = {as_text_cell(each.site_id) for each in new}
    with writing(out):
        text = out.read_bytes().decode(errors="replace") if out.exists() else ""
        header, *rows = list(csv.reader(text[: text.rfind("\n") + 1].splitlines())) or [
            text.split() or COLUMNS
        ]
        if header != COLUMNS:
            raise UserError(f"{out} is not a file of tokens; name a new file")
        write_atomically(out, _as_csv([header, *(row for row in rows if row and row[0] not in stale)]), 0o600)
        with out.open("ab") as file:

            def keep(tokens: dict[str, str]) -> None:
                file.write(_as_csv((as_text_cell(name), token) for name, token in tokens.items()))
                file.flush()
                os.fsync(file.fileno())

            return sum(
                map(len, invite(api, keys, days, new, Counter(each.feeder_id for each in listed), keep))
            )


def _as_csv(rows: Iterable[Sequence[str]]) -> bytes:
    csv.writer(text := io.StringIO(), lineterminator="\n").writerows(rows)
    return text.getvalue().encode()


def invite(
    api: Connection,
    keys: Path,
    days: float,
    listed: Sequence[ListedFarm],
    sizes: Mapping[str, int],
    keep: Callable[[dict[str, str]], None] = lambda tokens: None,
) -> Iterator[dict[str, str]]:
    """The tokens of a few feeders at a time, once the cluster knows them. `sizes` count all their farms.

    `keep` is given them before the cluster is.
    """
    from lowmere.operator.revoked_keys import known_replicas
    from lowmere.provision.operator import Inviter, note_invitations, read_operator_config
    from lowmere.runtime.pool import process_pool

    operator, by_feeder = read_operator_config(api.config), dict[str, list[str]]()
    inviter = Inviter(keys, operator, known_replicas(api.config, operator))
    for each in listed:
        by_feeder.setdefault(each.feeder_id, []).append(each.site_id)
    # Making keys is the slow part, so other processes do it while this one talks to the API.
    with process_pool(min(len(by_feeder), os.cpu_count() or 1, MOST_PROCESSES) or 1, "fork") as pool:
        told = api.ask("GET", "invitation-terms") if len(by_feeder) > 1 else {}
        jobs, noises_kw = {}, {}
        for feeder_id, site_ids in sorted(by_feeder.items()):
            terms = told.get(feeder_id) or api.ask("GET", f"{feeder_path(feeder_id)}/invitation-terms")
            noises_kw[feeder_id] = noise_kw = _least_noise_kw(feeder_id, terms, api.tell)
            jobs[feeder_id] = pool.submit(inviter.invite, feeder_id, site_ids, noise_kw, terms["round_s"])
        for batch in _batches({feeder_id: sizes.get(feeder_id, 0) for feeder_id in jobs}):
            tokens, public_keys, bodies = dict[str, str](), dict[str, bytes](), {}
            for feeder_id in batch:
                made, its_keys = jobs[feeder_id].result()
                tokens, public_keys = tokens | made, public_keys | its_keys
                body = {"enrolment_key": inviter.public_key, "keys": its_keys, "life_s": days * 86400}
                bodies[feeder_id] = body | {"least_noise_kw": noises_kw[feeder_id]}
            keep(tokens)
            api.ask("POST", "invitations", {"feeders": bodies}, into=bytes)
            try:
                note_invitations(keys, public_keys)
            except OSError as error:  # The earlier tokens are void by now, so these must still be given out.
                api.tell(f"The invitations are not noted for `lowmere replicas confirm`: {error}")
            yield tokens


def _batches(sizes: Mapping[str, int]) -> list[list[str]]:
    """Feeders to invite together, given their sizes. Every owner reads the store after a change."""
    from lowmere.core.protocol.joining import MOST_FEEDERS_INVITED

    batches: list[list[str]] = []
    for feeder_id, size in sizes.items():
        last = batches[-1] if batches else []
        if 0 < len(last) < MOST_FEEDERS_INVITED and size + sum(sizes[each] for each in last) <= BATCH_FARMS:
            last.append(feeder_id)
        else:
            batches.append([feeder_id])
    return batches


def _least_noise_kw(feeder_id: str, terms: dict[str, Any], tell: Callable[[str], object]) -> float:
    """The noise on which a feeder's tokens insist."""
    from lowmere.core.secagg.noise import noise_for

    noise_kw, round_s = noise_for(terms["cap_kw"]), terms["round_s"]
    whose = f"its smallest branch, {branch}, has a cap" if (branch := terms.get("branch_id")) else "a cap"
    # A replica gave those figures, so the operator, who knows the true ones, must see them.
    tell(
        f"Feeder {feeder_id} has rounds of {round_s:g} s, and {whose} of {terms['cap_kw']:g} kW. So its "
        f"tokens insist on {noise_kw:g} kW of noise. If either figure is wrong, don't hand them out.",
    )
    return noise_kw
