"""The farmer's page, which the controller serves on the farm's own network. It has no scripts."""
