# A broker that forgot the reserve

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_mqtt.py`.

**Problem.** An independent check of the clients restarted mosquitto under a farm with a backup. It never discharged again.

**Cause.** The reserve was sent only on change, and the driver forgot it with the connection. The charge was lost too if the controller also restarted.

**Fix.** Both outlast a connection, and the farm keeps a copy in its data folder. The reserve is sent again on each new connection, since a report of a change may have been lost.

**Cost.** A reserve that is set by hand, and lowered while the broker is away, is not seen unless the gateway repeats it. The controller still stops at the backup by the gauge.
