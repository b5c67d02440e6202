"""Joining with a token. The farm makes its own keys, and sends only their public halves."""

import secrets
import shutil
import time
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from lowmere.client.joining import apply_to, install_tls, joining_with, make_private_folders, pending_key
from lowmere.core.grid.site import stricter_of
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.joining import JOIN_PATH, Admission, Application, Token
from lowmere.core.secagg.mask_keys import SignedMaskKey, mask_public_key, public_key
from lowmere.errors import UserError
from lowmere.farm.buffered_writer import in_plain
from lowmere.farm.config import FarmConfig
from lowmere.farm.database import FarmDatabase, SentMessage
from lowmere.farm.keys import KeyFiles
from lowmere.farm.state_file import StateFile
from lowmere.farm.status import is_claimed
from lowmere.runtime.config import BadConfig, config_bytes, read_config
from lowmere.runtime.files import write_atomically
from lowmere.runtime.pki.tls import TlsFiles

DATA_DIR = "data"
KEY_FILES = ("secret", "farm.key")
INSTALLERS_KEYS = (
    "data_dir",
    "secret",
    "tls",
    "patience_s",
    "page",
    "home_assistant",
    "weather",
)  # of farm.toml


class InstallerSettings(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What farm.toml holds if the installer went on to add to it after a join that failed."""

    shadow: bool = True  # A new farm commands nothing until its installer has checked it.
    driver: dict[str, Any] | None = None


def join(token_text: str, folder: Path) -> FarmConfig:
    """Writes the farm's keys, listing and farm.toml. After any failure it can be run again on that folder.

    A farm that has been moved joins again in its own folder, and keeps its settings and its logbook.
    """
    with joining_with(Token, token_text, "lowmere farms add") as token:
        config = _config_in(folder)
        if not (config and _is_from(token, config) and (folder / "joining").exists()):  # or it only tidies up
            if config:
                _check_is_moved(token, config, folder)
            earlier = config or _installer_settings(folder)
            application = _application(token, folder, has_keys=bool(config))
            _note_sent(token, application, folder / (config.data_dir if config else DATA_DIR))
            config = _settle(token, folder, application.card, _apply(token, application), earlier)
        shutil.rmtree(folder / "joining")
    return config


def _config_in(folder: Path) -> FarmConfig | None:
    try:
        return read_config(folder / "farm.toml", FarmConfig)
    except BadConfig:
        return None


def _is_from(token: Token, config: FarmConfig) -> bool:
    return config.card_signature.startswith(public_key(token.invitation.private_key).hex())


def _check_is_moved(token: Token, config: FarmConfig, folder: Path) -> None:
    """Raises UserError unless the token is a new one for the farm in the folder, which is stopped."""
    card = token.invitation.card(b"")
    is_same_farm = card.site_id == config.site.site_id and card.is_signed_by(
        bytes.fromhex(config.enrolment_key)
    )
    if not is_same_farm or _is_from(token, config):
        raise UserError(f"{folder} already holds a farm; give --out a new folder")
    if is_claimed(folder / config.data_dir):
        raise UserError(f"the controller of {folder} is running; stop it, and join again")


def _installer_settings(folder: Path) -> InstallerSettings:
    if not (path := folder / "farm.toml").exists():
        return InstallerSettings()
    try:
        return read_config(path, InstallerSettings)
    except BadConfig as error:
        raise UserError(
            f"{error}. Before a join it may hold only `shadow` and a [driver] table; "
            "move it away, or give --out a new folder"
        ) from None


def _pending_keys(token: Token, folder: Path) -> Path:
    """The folder for this token's keys. Each has its own, so that trying one token loses no other's keys."""
    return folder / "joining" / public_key(token.invitation.private_key).hex()


def _application(token: Token, folder: Path, has_keys: bool = False) -> Application:
    """The keys are safe on the disk before the token is used up, and a retry applies with the same ones."""
    invitation, keys = token.invitation, _pending_keys(token, folder)
    site_file = keys.with_name("site_id")
    if not (has_keys or keys.parent.exists()) and any((folder / name).exists() for name in KEY_FILES):
        raise UserError(f"{folder} already holds a farm's keys; give --out a new folder")
    if site_file.exists() and (begun_for := site_file.read_text()) != invitation.site_id:
        raise UserError(
            f"{folder} holds a join that was begun with another token, for {begun_for} and not "
            f"{invitation.site_id}; to give that join up, delete {site_file}"
        )
    make_private_folders(folder, keys.parent, keys)
    for path, contents in (
        (site_file, invitation.site_id.encode()),
        (keys / "secret", secrets.token_bytes(32)),
    ):
        if not path.exists():
            write_atomically(path, contents, 0o600)
    card = invitation.card(mask_public_key((keys / "secret").read_bytes()))
    tls_key = pending_key(keys / "farm.key")
    return Application(card, tls_key, invitation.claim(card, tls_key))


def _note_sent(token: Token, application: Application, data_dir: Path) -> None:
    """Record the application for `farm status --sent`, before it goes to any of the token's addresses."""
    make_private_folders(data_dir)
    size_bytes, address = len(msgspec.json.encode(application)), " or ".join(token.urls)
    sent = SentMessage(time.time(), address, type(application).__name__, size_bytes, in_plain(application))
    FarmDatabase(data_dir).set_aside(sent)


def _apply(token: Token, application: Application) -> Admission:
    return apply_to(token, JOIN_PATH, application, Admission)


def _settle(
    token: Token,
    folder: Path,
    card: SignedMaskKey,
    admission: Admission,
    earlier: InstallerSettings | FarmConfig,
) -> FarmConfig:
    """Writes farm.toml last, so that a folder with a whole one holds all that it names."""
    if not card.is_signed_by(admission.enrolment_key):  # Or a replica could have us accept its own cards.
        raise UserError("the replica named an enrolment key that did not make this token")
    if admission.round_s != token.round_s:
        raise UserError(
            f"the replica's `round_s` is {admission.round_s:g}, but the token's is {token.round_s:g}"
        )
    if token.cluster_key not in (b"", admission.cluster_key):  # Or it could list replicas of its own.
        raise UserError("the replica named a cluster key that is not the one in this token")
    config = FarmConfig(
        feeder_id=card.feeder_id,
        replicas=admission.replicas,
        data_dir=DATA_DIR,
        secret="secret",
        card_signature=card.signature.hex(),
        enrolment_key=admission.enrolment_key.hex(),
        cluster_key=admission.cluster_key.hex(),
        replica_list=encode(admission.replica_list).hex(),
        epoch_s=admission.epoch_s,
        round_s=admission.round_s,
        site=admission.site,
        tls=TlsFiles("farm.crt", "farm.key", "replicas.crt"),
        least_noise_kw=token.least_noise_kw,
        shadow=earlier.shadow,
        driver=earlier.driver,
    )
    if isinstance(earlier, FarmConfig):
        kept = {name: getattr(earlier, name) for name in INSTALLERS_KEYS}
        config = replace(config, site=stricter_of(admission.site, earlier.site), **kept)
    keys, files = _pending_keys(token, folder), KeyFiles(str(folder / config.secret), config.tls)
    files.forget_rotations()
    write_atomically(folder / config.secret, (keys / "secret").read_bytes(), 0o600)
    write_atomically(files.invitation, encode(token.invitation), 0o600)
    install_tls(folder, config.tls, keys / "farm.key", admission)
    make_private_folders(folder / config.data_dir)
    StateFile(folder / config.data_dir).save_first_listing(admission.site)
    write_atomically(folder / "farm.toml", config_bytes(config))
    return config
