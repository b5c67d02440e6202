"""Joining with a token. The meter makes its own key, and sends only the public half."""

import hashlib
from pathlib import Path
from typing import Any

from msgspec import Struct

from lowmere.client.joining import apply_to, install_tls, joining_with, make_private_folders, pending_key
from lowmere.core.protocol.joining import METER_JOIN_PATH, MeterAdmission, MeterApplication, MeterToken
from lowmere.errors import UserError
from lowmere.meter.config import PERIOD_S, REPLICA_LIST, TLS_FILES, MeterConfig, Period, read_meter_config
from lowmere.runtime.config import BadConfig, config_bytes, read_config
from lowmere.runtime.files import write_atomically


class InstallerSettings(Struct, frozen=True, forbid_unknown_fields=True):
    """What meter.toml holds if the installer went on to add to it after a join that failed."""

    period_s: Period = PERIOD_S
    source: dict[str, Any] | None = None


def join(token_text: str, folder: Path) -> MeterConfig:
    """Writes the meter's key, certificate and meter.toml. After a failure it can be run again."""
    with joining_with(MeterToken, token_text, "lowmere meters add") as token:
        # Each token has its own pending key, so that trying one token loses no other's.
        pending = folder / f"joining-{hashlib.sha256(token.secret.encode()).hexdigest()[:16]}.key"
        if not _has_joined(folder):
            _settle(token, folder, pending, _installer_settings(folder))
        elif not pending.exists():  # Otherwise this token's join was interrupted while it tidied up.
            raise UserError(f"{folder} already holds a meter.toml; give --out a new folder")
        config = read_meter_config(folder / "meter.toml")
        pending.unlink()
    return config


def _has_joined(folder: Path) -> bool:
    try:
        read_config(folder / "meter.toml", MeterConfig)
    except BadConfig:
        return False
    return True


def _installer_settings(folder: Path) -> InstallerSettings:
    if not (path := folder / "meter.toml").exists():
        return InstallerSettings()
    try:
        return read_config(path, InstallerSettings)
    except BadConfig as error:
        raise UserError(
            f"{error}. Before a join it may hold only `period_s` and a [source] table; "
            "move it away, or give --out a new folder"
        ) from None


def _settle(token: MeterToken, folder: Path, pending: Path, settings: InstallerSettings) -> None:
    """Apply, and write the files. meter.toml is last, so that a whole one has all that it names beside it."""
    make_private_folders(folder)
    application = MeterApplication(token.feeder_id, token.meter_id, token.secret, pending_key(pending))
    admission = apply_to(token, METER_JOIN_PATH, application, MeterAdmission)
    install_tls(folder, TLS_FILES, pending, admission)
    write_atomically(folder / REPLICA_LIST, admission.replica_list)
    config = MeterConfig(
        feeder_id=token.feeder_id,
        meter_id=token.meter_id,
        cap_kw=admission.cap_kw,
        replicas=admission.replicas,
        cluster_key=admission.cluster_key.hex(),
        period_s=settings.period_s,
        source=settings.source,
    )
    write_atomically(folder / "meter.toml", config_bytes(config))
