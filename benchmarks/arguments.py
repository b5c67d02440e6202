"""The command line that the benchmarks have in common."""

from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser


def parser_for(name: str, description: str) -> ArgumentParser:
    """A parser for `benchmarks/NAME`, whose help shows the defaults."""
    formatter = ArgumentDefaultsHelpFormatter
    return ArgumentParser(f"benchmarks/{name}", description=description, formatter_class=formatter)


def add_silent(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--silent", type=float, default=0.0, help="this share connected, but not answering checks"
    )
