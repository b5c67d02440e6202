"""One look for every plot. The colours can be told apart by colour-blind readers."""

import io
from contextlib import AbstractContextManager
from typing import Any

import matplotlib.style
from matplotlib.axes import Axes
from matplotlib.figure import Figure

LOWMERE, ALONE, UNCOORDINATED, IDLE, INK, RED = (
    "#0072b2",
    "#009e73",
    "#e69f00",
    "#c5cad1",
    "#1c2430",
    "#c1272d",
)

_STYLE: dict[str, Any] = {
    "font.size": 10,
    "text.color": INK,
    "axes.spines.top": False,
    "axes.spines.right": False,
    "axes.edgecolor": "#8a929c",
    "axes.grid": True,
    "axes.grid.axis": "y",
    "axes.axisbelow": True,
    "axes.titlelocation": "left",
    "axes.titleweight": "bold",
    "axes.titlesize": 11,
    "axes.titlepad": 26,  # The legend goes under the title.
    "grid.color": "#e8eaed",
    "legend.frameon": False,
    "legend.fontsize": 9,
    "figure.constrained_layout.use": True,
    "date.converter": "concise",
    "text.parse_math": False,  # An id may hold a dollar sign.
}


def styled() -> AbstractContextManager[None]:
    return matplotlib.style.context(_STYLE)


def head(axes: Axes, title: str) -> None:
    axes.set_title(title)
    if axes.get_legend_handles_labels()[0]:
        spacing = {"borderaxespad": 0.1, "borderpad": 0.2, "columnspacing": 1.2, "handlelength": 1.4}
        axes.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=6, **spacing)


def svg(figure: Figure) -> str:
    """For use inside a page."""
    text = io.StringIO()
    figure.savefig(text, format="svg", metadata=dict.fromkeys(["Creator", "Date", "Format", "Type"]))
    return "<svg" + text.getvalue().partition("<svg")[2]
