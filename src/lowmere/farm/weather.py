"""A forecast of the sun from Open-Meteo, for the planner. Without one, plans go by the last week's sun."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Annotated
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np
from msgspec import Meta, Struct
from msgspec.structs import asdict

from lowmere.core.control.sun import SunForecast
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.runtime.resolver import RemoteResolver

log = logging.getLogger(__name__)

FETCH_EVERY_S = 3 * 3600.0
RETRY_S = 600.0
TIMEOUT_S = 30.0
MOST_BYTES = 2**16  # An answer has about 5 KB.
HOUR_S = INTERVALS_PER_HOUR * INTERVAL_S


class WeatherConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The [weather] table of farm.toml."""

    url: Annotated[str, Meta(pattern=r"^https?://[^\s/]+(/\S*)?\Z")]  # of the service's /v1/forecast
    latitude: Annotated[float, Meta(ge=-90, le=90)]
    longitude: Annotated[float, Meta(ge=-180, le=180)]
    api_key: str = ""


class WeatherRequest(Struct, frozen=True):
    """All that the service is told. `apikey` says only whether the key goes with it."""

    latitude: str
    longitude: str
    apikey: str
    hourly: str = "shortwave_radiation"
    past_days: str = "9"
    forecast_days: str = "3"
    timeformat: str = "unixtime"

    @classmethod
    def of(cls, config: WeatherConfig) -> "WeatherRequest":
        """With the place to 0.1 degrees."""
        return cls(f"{config.latitude:.1f}", f"{config.longitude:.1f}", "[hidden]" * bool(config.api_key))


class NoForecast(Exception):
    """The service gave no forecast that can be used. The text holds no key."""


class _Hourly(Struct):
    time: Annotated[list[Annotated[int, Meta(ge=0, le=2**40)]], Meta(min_length=2)]
    # W/m², as the mean of the hour that ends at each time
    shortwave_radiation: list[Annotated[float, Meta(ge=-50, le=2000)] | None]


class _Answer(Struct):
    hourly: _Hourly


async def keep_forecasting(
    config: WeatherConfig,
    take: Callable[[SunForecast], None],
    note_sent: Callable[[str, WeatherRequest], Awaitable[bool]],
) -> None:
    """Pass each new forecast to `take`, until cancelled. After a failure, the last one serves to its end.

    `note_sent` records each request, and says whether it may be sent.
    """
    address = urlsplit(config.url)
    shown = f"{address.netloc.rpartition('@')[2]}{address.path}"  # without any password
    while True:
        try:
            if not await note_sent(shown, WeatherRequest.of(config)):
                raise NoForecast("the request can't be recorded")
            take(await fetch_forecast(config))
            await asyncio.sleep(FETCH_EVERY_S)
        except NoForecast as error:
            log.warning("No forecast of the sun: %s", error)
            await asyncio.sleep(RETRY_S)


async def fetch_forecast(config: WeatherConfig) -> SunForecast:
    """The irradiance of the last nine days and the next two."""
    query = asdict(WeatherRequest.of(config)) | {"apikey": config.api_key}
    query = {name: value for name, value in query.items() if value}
    body = b""
    try:
        async with (
            aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(resolver=RemoteResolver()),
                timeout=aiohttp.ClientTimeout(TIMEOUT_S),
            ) as session,
            session.get(config.url, params=query, allow_redirects=False) as response,
        ):
            if response.status != 200:
                raise NoForecast(f"`weather.url` answered with status {response.status}; expected 200")
            async for chunk in response.content.iter_chunked(MOST_BYTES):
                if len(body := body + chunk) > MOST_BYTES:
                    raise NoForecast(f"the answer is over {MOST_BYTES} bytes")
    except (aiohttp.ClientError, OSError, ValueError) as error:
        raise NoForecast(f"`weather.url` can't be reached ({type(error).__name__})") from None
    return _parsed(body)


def _parsed(body: bytes) -> SunForecast:
    try:
        hourly = msgspec.json.decode(body, type=_Answer).hourly
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise NoForecast(f"the answer is not an hourly forecast: {error}") from None
    if len(hourly.time) != len(hourly.shortwave_radiation) or (np.diff(hourly.time) != HOUR_S).any():
        raise NoForecast("the answer must have one value for each hour, with no hour left out")
    hours = np.arange(len(hourly.time)) + 0.5
    middles = (np.arange(INTERVALS_PER_HOUR * len(hours)) + 0.5) / INTERVALS_PER_HOUR
    irradiance = np.interp(middles, hours, np.array(hourly.shortwave_radiation, float).clip(0))
    return SunForecast((hourly.time[0] - HOUR_S) // INTERVAL_S, irradiance)
