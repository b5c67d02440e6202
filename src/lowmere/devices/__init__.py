"""Drivers for batteries and feeder meters, and the Modbus, SunSpec and MQTT code that they share."""
