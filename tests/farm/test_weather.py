"""The forecast of the sun, from a stand-in for Open-Meteo on loopback."""

import asyncio

import msgspec
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from lowmere.farm import weather
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.config import read_farm_config
from lowmere.farm.database import FarmDatabase
from lowmere.farm.weather import NoForecast, WeatherConfig, fetch_forecast, keep_forecasting
from lowmere.runtime.clock import WallClock
from tests.farm.rig import Rig

MIDNIGHT_S = 20_000 * 86_400


def answer(values, times=None):
    times = times or [MIDNIGHT_S + 3600 * hour for hour in range(len(values))]
    return web.json_response({"latitude": 52.1, "hourly": {"time": times, "shortwave_radiation": values}})


def served(responses, client=fetch_forecast):
    """What the client returns, and the queries that it sent."""
    queries = []

    async def handle(request):
        queries.append(dict(request.query))
        return responses.pop(0)

    async def run():
        async with RawTestServer(handle) as server:
            return await client(WeatherConfig(str(server.make_url("/v1/forecast")), 52.1371, -8.2713, "KEY"))

    return asyncio.run(run()), queries


def test_each_value_is_of_the_hour_before_its_time_and_the_place_is_rounded():
    sun, (query,) = served([answer([0, 0, 400, 0, 0, None])])
    middles_s = (sun.first + 0.5 + np.arange(16)) * 900
    assert np.average(middles_s, weights=sun.irradiance[:16]) == pytest.approx(MIDNIGHT_S + 5400, abs=1)
    assert sun.irradiance[:16].sum() == pytest.approx(4 * 400) and np.isnan(sun.irradiance[-1])
    assert (query["latitude"], query["longitude"], query["apikey"]) == ("52.1", "-8.3", "KEY")


@pytest.mark.parametrize(
    ("response", "words"),
    [
        (web.json_response({"error": True}, status=400), "status 400"),
        (web.Response(status=302, headers={"Location": "/elsewhere"}), "status 302"),
        (web.Response(text="<html>"), "not an hourly forecast"),
        (web.Response(body=b" " * 100_000), "over 65536 bytes"),
        (answer([0, 1e9]), "not an hourly forecast"),
        (answer([0, 1], [0, 7200]), "one value for each hour"),
        (answer([0], [0, 3600]), "one value for each hour"),
    ],
)
def test_a_bad_answer_is_refused_without_showing_the_key(response, words):
    with pytest.raises(NoForecast, match=words) as refusal:
        served([response])
    assert "KEY" not in str(refusal.value)


def test_a_farm_with_a_weather_table_gets_its_forecast_though_the_first_fetch_fails(tmp_path, monkeypatch):
    async def first_forecast(config):
        rig = Rig(tmp_path)
        table = f'\n[weather]\nurl = "{config.url}"\nlatitude = 52\nlongitude = -8.3\n'
        rig.path.write_text(rig.path.read_text() + table)
        rig.config = read_farm_config(rig.path)
        await rig.boot()
        running, planning = asyncio.create_task(rig.program.run()), rig.program.loop.battery.planning
        try:
            async with asyncio.timeout(60):
                while not planning.sun:
                    await asyncio.sleep(0.01)
            return planning.sun
        finally:
            running.cancel()
            await asyncio.wait([running])

    monkeypatch.setattr(weather, "RETRY_S", 0.0)
    sun, queries = served([web.Response(status=503), answer([5, 5])], first_forecast)
    assert len(queries) == 2 and (sun.irradiance == 5).all()


@pytest.mark.parametrize("wrong", [{"latitude": 152.0}, {"url": "forecast"}, {"lat": 1.0}])
def test_a_bad_weather_table_names_its_key(wrong):
    with pytest.raises(msgspec.ValidationError, match=next(iter(wrong))):
        msgspec.convert({"url": "http://127.0.0.1/", "latitude": 1, "longitude": 1} | wrong, WeatherConfig)


def test_each_request_is_listed_as_sent_with_every_value_but_the_key(tmp_path):
    async def once(config):
        taken, writer = asyncio.Event(), BufferedWriter(FarmDatabase(tmp_path), WallClock())
        task = asyncio.create_task(keep_forecasting(config, lambda _: taken.set(), writer.note_sent))
        await taken.wait()
        task.cancel()

    _, (query,) = served([answer([0, 0, 400])], once)
    (sent,) = FarmDatabase(tmp_path).messages(None)
    assert sent.contents == query | {"apikey": "[hidden]"} and sent.address.endswith("/v1/forecast")
