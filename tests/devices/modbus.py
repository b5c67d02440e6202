"""A real Modbus TCP server for the stand-in devices."""

import asyncio
import contextlib
import threading
from functools import partial

from pymodbus.server import ModbusTcpServer

from lowmere.lab.cluster.ports import LOOPBACK, claim_ports


class ModbusServer:
    """As a context, serves a subclass's `devices()` on `port`, from a thread."""

    def __enter__(self):
        self._claim = contextlib.ExitStack()
        self.port = self._claim.enter_context(claim_ports())
        self.start()
        return self

    def __exit__(self, *error):
        with self._claim:
            self.stop()

    def start(self):
        listening = threading.Event()
        self._thread = threading.Thread(target=asyncio.run, args=(self._serve(listening),), daemon=True)
        self._thread.start()
        assert listening.wait(30), "the Modbus server did not start"

    def stop(self):
        if self._thread.is_alive():
            self._end()
            self._thread.join()

    async def _serve(self, listening):
        ended = asyncio.Event()
        self._end = partial(asyncio.get_running_loop().call_soon_threadsafe, ended.set)
        server = ModbusTcpServer(self.devices(), address=(LOOPBACK, self.port))
        await server.serve_forever(background=True)
        listening.set()
        await ended.wait()
        await server.shutdown()
