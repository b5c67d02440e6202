"""A relay's side of the secure sums: it holds, sketches and adds up the shares of its own farms."""
