"""What the operator's API answers with. The Python client loads these too, so they import little."""
