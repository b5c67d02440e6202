"""A farm controller's config. Relative paths start from the config's folder."""

import errno
import os
import re
import tomllib
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, to_builtins
from msgspec.structs import replace

from lowmere.core.grid.site import Amount, Battery, Site
from lowmere.core.grid.time import Timetable
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.farm.state import Identity
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.replica_list import verify_list
from lowmere.core.protocol.settings import Seconds
from lowmere.core.secagg.mask_keys import SignedMaskKey, mask_public_key
from lowmere.core.secagg.noise import noise_for
from lowmere.devices.batteries import DriverContext, ReservingDriver, open_driver
from lowmere.devices.config import Host, Port
from lowmere.devices.home_assistant import HomeAssistant, Server
from lowmere.errors import UserError
from lowmere.farm.keys import KeyFiles
from lowmere.farm.state_file import StateFile
from lowmere.farm.status import is_claimed
from lowmere.farm.weather import WeatherConfig
from lowmere.runtime.clock import Clock
from lowmere.runtime.config import BadConfig, Hex, naming, read_config
from lowmere.runtime.pki.checks import check_file, check_folder, check_tls
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.tls import TlsFiles

_DISK_FAULTS = errno.EROFS, errno.ENOSPC, errno.EDQUOT, errno.EIO


class DiskFault(UserError):
    """The disk is full, read-only or failing. Unlike with a bad config, systemd tries again."""

    exit_code = 1


class PageConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The [page] table: where the farmer's page is served."""

    host: Host = "0.0.0.0"
    port: Port = 8443
    folder: str = "page"  # of its password and certificate


class FarmConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of farm.toml."""

    feeder_id: str
    replicas: Annotated[tuple[str, ...], Meta(min_length=1)]  # host:port
    data_dir: str
    secret: str  # path of 32 random bytes
    card_signature: Hex  # as it joined; a rotation's overrides this
    enrolment_key: Hex
    cluster_key: Hex
    # In hex, as it joined. A later one overrides this.
    replica_list: Annotated[str, Meta(pattern=r"^([0-9a-f]{2})+\Z")]
    epoch_s: float  # when round 1 started
    round_s: Seconds
    site: Site  # as installed. A listing overrides this, but can't raise `import_kw` or lower `backup_kwh`.
    tls: TlsFiles
    # From its token: it takes no part in a sum with less. By default, that of the smallest feeder that could
    # hold its share.
    least_noise_kw: Amount | None = None
    patience_s: Seconds = 5.0  # until the coordinator says otherwise
    # On, the installer can check readings and signs before the battery moves; that gain was not measured. Off
    # by default, since the farm then saves nothing, but a join writes it as true. Turn it on again after
    # changing the driver or the wiring. No journal entry covers it: see docs/how-to/drivers.md.
    shadow: bool = False  # compute everything, and command nothing
    driver: dict[str, Any] | None = None  # see devices/batteries/
    # Given, the farmer has a page for a phone. Off by default, since it is the only port that a farm opens.
    # Turn it on with `lowmere farm page`. See journal/decisions/the-farmers-page.md.
    page: PageConfig | None = None
    home_assistant: Server | None = None  # where to show the page's figures too
    # Given, plans use a forecast of the sun, which added up to 0.012 of the optimum in a model. Off by
    # default, since it tells an outside service roughly where the farm is. Turn it on at a farm with much
    # solar. See journal/decisions/a-better-planner.md.
    weather: WeatherConfig | None = None

    @property
    def states_solar(self) -> bool:
        """False if the [driver] table must say whether the farm has panels, and does not."""
        table = self.driver or {}
        return table.get("kind") not in ("sunspec", "mqtt", "home_assistant") or bool(
            table.keys() & {"solar", "hybrid"}
        )

    def key_files(self) -> KeyFiles:
        """The farm's private keys on disk."""
        return KeyFiles(self.secret, self.tls)

    def replica_list_cache(self) -> ReplicaListCache:
        """The cached replica list. It is not in the data folder: an old one must not undo a revocation."""
        path = Path(self.tls.trusted).with_name("replica-list")
        return ReplicaListCache(bytes.fromhex(self.cluster_key), path, self._first_list())

    def _first_list(self) -> SignedReplicaList:
        return decode(bytes.fromhex(self.replica_list), SignedReplicaList)

    def identity(self) -> Identity:
        """The farm's present keys, read from disk."""
        secret = Path(self.secret).read_bytes()
        signature = self.key_files().rotations().card_signature or bytes.fromhex(self.card_signature)
        card = SignedMaskKey(self.site.site_id, self.feeder_id, mask_public_key(secret), signature)
        keys = bytes.fromhex(self.enrolment_key), bytes.fromhex(self.cluster_key)
        timetable = Timetable(self.epoch_s, self.round_s)
        noise_kw = noise_for(self.site.share_kw) if self.least_noise_kw is None else self.least_noise_kw
        return Identity(card, secret, *keys, timetable, self._first_list(), noise_kw)


def read_farm_config(path: Path) -> FarmConfig:
    """The config at `path`, with its paths made absolute. Raises BadConfig."""
    config, folder = read_config(path, FarmConfig), path.resolve().parent
    with naming(path):
        _refuse_nul("", to_builtins(config))
    page, home = config.page, config.home_assistant
    return replace(
        config,
        page=page and replace(page, folder=str(folder / page.folder)),
        home_assistant=home
        and replace(home, token_file=str(folder / home.token_file), ca=home.ca and str(folder / home.ca)),
        data_dir=str(folder / config.data_dir),
        secret=str(folder / config.secret),
        tls=config.tls.within(folder),
    )


def _refuse_nul(key: str, value: object) -> None:
    """TOML allows one, but no path or address does."""
    if isinstance(value, dict):
        for name, each in value.items():
            _refuse_nul(f"{key}.{name}" if key else name, each)
    elif isinstance(value, str) and "\0" in value:
        raise BadConfig(f"`{key}` holds a NUL character")


def check_farm(path: Path, config: FarmConfig) -> None:
    """Raise BadConfig for all that could stop or mislead a controller. Finishes an interrupted rotation."""
    with naming(path):
        _check_site(tomllib.loads(path.read_text())["site"])
        for address in config.replicas:
            found = re.fullmatch(r"([\w.-]+|\[[0-9a-fA-F:.]+\]):([0-9]{1,5})", address)
            if not found or not 0 < int(found[2]) < 2**16:
                raise BadConfig(f"`replicas`: {address!r} is not host:port")
        for key in ("enrolment_key", "cluster_key"):
            if len(getattr(config, key)) != 64:
                raise BadConfig(f"`{key}` must be 64 hex digits, but has {len(getattr(config, key))}")
        for key, least, most in (("epoch_s", 0, 2**40), ("round_s", 0.001, 2**40)):
            if not least <= (value := getattr(config, key)) <= most:
                raise BadConfig(f"`{key}` is {value}, but must be between {least} and {most}")
        _check_data_dir(Path(config.data_dir))
        try:
            if not is_claimed(Path(config.data_dir)):  # A running controller may be rotating them now.
                config.key_files().finish()
        except (OSError, Malformed) as error:
            is_passing = isinstance(error, OSError) and error.errno in _DISK_FAULTS
            raise (DiskFault if is_passing else BadConfig)(
                f"can't finish rotating the keys: {error}"
            ) from None
        if config.home_assistant:
            HomeAssistant(config.home_assistant, "home_assistant", path.parent)
        check_file("secret", config.secret, 32)
        check_tls("tls", config.tls)
        try:
            identity = config.identity()
            verify_list(identity.replica_list, identity.cluster_key)
        except Malformed as error:
            raise BadConfig(f"`replica_list` is damaged, or does not fit `cluster_key`: {error}") from None
        if not identity.card.is_signed_by(identity.enrolment_key):
            raise BadConfig(
                "`card_signature` does not fit `site.site_id`, `feeder_id`, `secret` and `enrolment_key`"
            )


def _check_data_dir(folder: Path) -> None:
    # A disk may become read-only after an error. The controller then runs from memory, and says so.
    if not (os.path.isdir(folder) and os.statvfs(folder).f_flag & os.ST_RDONLY):  # noqa: PTH112 (raises nothing)
        check_folder("data_dir", folder)
    try:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        raise BadConfig(f"`data_dir`: can't make {folder}: {error.strerror}") from None
    StateFile(folder).check_format()


def _check_site(table: dict[str, Any]) -> None:
    # Elsewhere a site may carry fields of a later format. Here a stray key may be a misplaced `shadow`.
    for name, keys, kind in (("site", table, Site), ("site.battery", table["battery"], Battery)):
        if stray := keys.keys() - set(kind.__struct_fields__):
            raise BadConfig(
                f"`{name}.{min(stray)}` is unknown; a key of no table goes at the top of the file"
            )


def driver_of(path: Path, config: FarmConfig, clock: Clock, site: Site) -> ReservingDriver:
    """The driver that the config's [driver] table describes. `path` names the file in errors."""
    with naming(path):
        if config.driver is None:
            raise BadConfig(
                "`driver` is missing: add a [driver] table, which says how to reach the meter and battery"
            )
        farm = DriverContext(
            site, path.resolve().parent, config.shadow, clock, data_dir=Path(config.data_dir)
        )
        return open_driver(config.driver, farm)
