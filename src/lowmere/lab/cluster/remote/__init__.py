"""A simulation whose director, replicas and farms are started apart, on machines that may fail."""
