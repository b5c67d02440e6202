"""Temporary caps from the network operator, by OpenADR 2.0b or 3. See docs/how-to/openadr.md."""

import warnings

# OpenLEADR imports signxml, whose annotations name a deprecated algorithm. No operator can mend that.
warnings.filterwarnings("ignore", "DSA is deprecated", module=r"signxml\.")
