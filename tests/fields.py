"""Changes each field of an input in turn, to find those that its reader passes over in silence."""

import contextlib
import re

from lowmere.errors import UserError
from lowmere.replica.openadr.events import ServerFailure


def changed(text):
    """Another value of the same kind: a time's hour, a number's last digit, or a word's end."""
    digit = re.search(r"\d(?=:)", text) or re.search(r"\d(?=\D*$)", text)
    return f"{text[: digit.start()]}{int(digit[0]) ^ 1}{text[digit.end() :]}" if digit else f"{text}x"


def unused_xml_fields(xml, read, others):
    """The paths of the elements whose text can change with no effect. `others` has new texts, by tag."""
    was, path, unused = read(xml), [], set()
    for tag in re.finditer(r"<(/?)(?:\w+:)?([\w.-]+)[^>]*?(/?)>\s*([^<]*?)\s*(?=<|$)", xml):
        path = path[:-1] if tag[1] else path + [tag[2]] * (not tag[3])
        if tag[4]:
            with contextlib.suppress(UserError, ServerFailure):
                if read(xml[: tag.start(4)] + others.get(tag[2], changed(tag[4])) + xml[tag.end(4) :]) == was:
                    unused.add("/".join(path[1:]))
    return unused
