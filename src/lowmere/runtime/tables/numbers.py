"""Numbers as spreadsheets write them: with either decimal mark, grouped thousands, or a currency's sign."""

import re

_SIGN = r" ?(?:[€£$]|kr\.?|zł|Kč|CHF) ?"
_CURRENCY = re.compile(rf"^([^0-9]?){_SIGN}|{_SIGN}([-)]?)$")  # before or after the digits
_MINUS = re.compile("^[-\u2010-\u2013\u2212] ?")  # Word processors and web pages make a dash of it.
_WRITTEN = re.compile(r"([-+]?) ?([0-9][0-9., ']*|[.,][0-9]+)([eE][-+]?[0-9]+)? ?")
_ACCOUNTANTS_MINUS = re.compile(r"\(([0-9., ']+)\)|([0-9., ']+)-")
_EITHER = re.compile(r"[1-9][0-9]{0,2}[.,][0-9]{3}")
_BY_DECIMAL_MARK = {
    mark: re.compile(rf"([0-9]*|[1-9][0-9]{{0,2}}(?:[{other} '][0-9]{{3}})+)(?:[{mark}]([0-9]*))?")
    for mark, other in (".,", ",.")
}


class Ambiguous(ValueError):
    """A number such as 1,500, whose mark may be a decimal one or may group thousands."""


def _written(text: str) -> re.Match[str] | None:
    text = _MINUS.sub("-", _CURRENCY.sub(r"\1\2", text, 1))
    negative = _ACCOUNTANTS_MINUS.fullmatch(text)
    return _WRITTEN.fullmatch(f"-{negative[1] or negative[2]}" if negative else text)


def plain_number(text: str, decimal_mark: str | None) -> str:
    """The number as `float` reads it, or any other text as it is. Raises Ambiguous without a needed mark."""
    if not (written := _written(text)):
        return text
    sign, digits, exponent = written[1], written[2].strip(), written[3] or ""
    marks = ".,"
    if not exponent and _EITHER.fullmatch(digits):
        if not decimal_mark:
            raise Ambiguous(
                f"{text!r} may be thousands or a decimal; write it with no mark, or add a decimal"
            )
        marks = decimal_mark
    for mark in marks:
        if parts := _BY_DECIMAL_MARK[mark].fullmatch(digits):
            whole = parts[1] if parts[1].isdigit() else re.sub("[^0-9]", "", parts[1])
            return f"{sign}{whole}{'.' + parts[2] if parts[2] else ''}{exponent}"
    return text


def decimal_mark_of(text: str) -> str | None:
    """The decimal mark that a cell shows beyond doubt, if it is a number that has one."""
    if (written := _written(text)) and not _EITHER.fullmatch(digits := written[2].strip()):
        marks = [mark for mark, form in _BY_DECIMAL_MARK.items() if form.fullmatch(digits)]
        return marks[0] if len(marks) == 1 else None
    return None
