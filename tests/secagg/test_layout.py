import numpy as np
import pytest

from lowmere.secagg.layout import SumLayout

LAYOUT = SumLayout(table=(2, 2), absent=(0,), number=())


def test_sections_keep_the_layouts_order_and_shapes():
    vector = LAYOUT.pack(number=5, absent=[], table=[[1, 2], [3, 4]])
    assert vector.tolist() == [1, 2, 3, 4, 5] and LAYOUT.length == 5
    sections = {name: values.tolist() for name, values in LAYOUT.unpack(vector).items()}
    assert sections == {"table": [[1, 2], [3, 4]], "absent": [], "number": 5}


def test_a_missing_or_misshapen_section_and_a_short_vector_are_refused():
    with pytest.raises(ValueError, match="the sections are"):
        LAYOUT.pack(number=5, absent=[])
    with pytest.raises(ValueError, match="the sections are"):
        LAYOUT.pack(number=5, absent=[], table=[1, 2, 3, 4])
    with pytest.raises(ValueError, match="must be"):
        LAYOUT.unpack(np.zeros(4))
