"""A replica: the coordinator, and the API, page and monitoring that the operator uses."""
