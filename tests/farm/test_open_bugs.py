"""A move that is never heard of, and what the farmer is not told."""

import asyncio
from urllib.parse import urlsplit

from msgspec.structs import replace

from lowmere.core.protocol.live_sum.messages import TickReport
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.reason import reason
from tests.drivers.rig import until
from tests.farm.rig import Rig
from tests.farm.test_reason import in_fallback
from tests.farm.test_weather import answer, served
from tests.open_bugs import still_open


@still_open("the limit on the farm's mean draw does not carry its cause")
def test_a_discharge_for_a_limit_names_that_limit():
    assert "the limit that now applies" not in reason(in_fallback())


@still_open("a farm that is cut off sees the same whether it has been moved or not")
async def test_a_farm_that_was_moved_while_cut_off_takes_no_allowance_from_its_old_feeder(tmp_path):
    await (rig := Rig(tmp_path)).boot()
    rig.publish()
    rig.time_s += 3600  # It is rewired and listed on a full feeder, and no replica reaches it.
    await rig.run(30)
    assert rig.battery_kw <= 0


@still_open("the ticks of one write share a record, which has no place for that flag")
async def test_the_record_of_a_live_report_shows_that_it_doubted_its_meter(tmp_path):
    records = []
    for is_doubted in False, True:
        writer = BufferedWriter((rig := Rig(tmp_path / str(is_doubted))).logbook, rig)
        await writer.note_sent("host:1", TickReport(1, 1, is_doubted=is_doubted))
        await writer.write()
        records.append(rig.logbook.messages(None)[0].contents)
    assert records[0] != records[1]


@still_open("only messages to the co-op are recorded")
def test_a_request_for_the_weather_is_among_the_sent_messages(tmp_path):
    async def sent_to(config):
        rig = Rig(tmp_path)
        rig.config = replace(rig.config, weather=config)
        await rig.boot()
        running = asyncio.create_task(rig.program.run())
        await until(lambda: rig.program.loop.battery.planning.sun)
        running.cancel()
        await asyncio.wait([running])
        await rig.program._writer.write()
        return urlsplit(config.url).netloc, [each.address for each in rig.logbook.messages(None)]

    (service, addresses), _ = served([answer([5, 5])], sent_to)
    assert any(service in each for each in addresses)
