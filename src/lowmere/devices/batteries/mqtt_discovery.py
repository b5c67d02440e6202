"""The messages that make a farm's controller appear in Home Assistant, as a device with five sensors."""

import re

import msgspec

from lowmere.core.grid.samples import DeviceSample

# With no news for this long a sensor shows as unavailable. The one last will is spent on the setpoint.
_EXPIRE_AFTER_S = 120
_SENSORS = {
    "setpoint_kw": ("Battery setpoint", "power", "kW"),
    "grid_kw": ("Grid draw", "power", "kW"),
    "solar_kw": ("Solar", "power", "kW"),
    "battery_kw": ("Battery charging", "power", "kW"),
    "stored_kwh": ("Stored energy", "energy_storage", "kWh"),
}


class HomeAssistant:
    """One farm's topics and payloads for Home Assistant's MQTT discovery, under `prefix`."""

    def __init__(self, prefix: str, site_id: str) -> None:
        self._prefix, self._site_id = prefix, site_id
        self._node = re.sub(r"[^-\w]", "_", site_id, flags=re.ASCII)
        self.birth_topic = f"{prefix}/status"
        self.state_topic = f"lowmere/{self._node}/state"

    def discovery(self) -> dict[str, bytes]:
        """The retained messages that declare the sensors, by topic."""
        device = f"lowmere_{self._node}"
        return {
            f"{self._prefix}/sensor/{device}/{key}/config": msgspec.json.encode(
                {
                    "name": name,
                    "unique_id": f"{device}_{key}",
                    "state_topic": self.state_topic,
                    "value_template": f"{{{{ value_json.{key} }}}}",
                    "device_class": device_class,
                    "state_class": "measurement",
                    "unit_of_measurement": unit,
                    "expire_after": _EXPIRE_AFTER_S,
                    "device": {"identifiers": [device], "name": f"Lowmere {self._site_id}"},
                }
            )
            for key, (name, device_class, unit) in _SENSORS.items()
        }

    def state(self, sample: DeviceSample, setpoint_kw: float) -> bytes:
        """The sensors' values, as JSON. NaN is written as null, which Home Assistant shows as unknown."""
        return msgspec.json.encode({**sample._asdict(), "setpoint_kw": setpoint_kw})
