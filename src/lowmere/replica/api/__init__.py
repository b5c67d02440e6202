"""The operator's HTTP API: one module for each subject. Any replica serves all of it."""
