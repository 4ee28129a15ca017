"""Gives a number, boolean, date, time or UUID one text, or refuses an ambiguous notation.

Every function takes a result of `fold_text`. Python and RE2 read the patterns alike, so the ONNX
graph shares them. Released models depend on these rules, so a change needs a new category version.
"""

import re
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from decimal import Decimal
from typing import Literal, NoReturn

import numpy as np

from duotrain.config.category_text import SHORTEST_COMMA_NUMBER_TEXT

CategoryType = Literal["text", "integer", "boolean", "date"]

NULL_TEXT = re.compile(
    r"|na|n/a|#n/a|#na|<na>|-?nan|nat|none|\\n|[?.-]|null|\(null\)|<null>|\[null\]|#null!"
    r"|#nv|#n/[bd]|0000-00-00(?:[t ]00:00:00(?:\.0+)?)?"
)
DIGIT_BY_BOOLEAN_WORD = {
    **dict.fromkeys(("true", "t", "yes", "y"), "1"),
    **dict.fromkeys(("false", "f", "no", "n"), "0"),
}
# A spreadsheet writes booleans in its user's language.
DIGIT_BY_BOOLEAN_CATEGORY = DIGIT_BY_BOOLEAN_WORD | {
    **dict.fromkeys(("wahr", "vrai", "verdadero", "verdadeiro", "vero", "waar"), "1"),
    **dict.fromkeys(("falsch", "faux", "falso", "onwaar"), "0"),
}
# Access and Visual Basic store true as -1.
DIGIT_BY_DECLARED_BOOLEAN = DIGIT_BY_BOOLEAN_CATEGORY | {
    **dict.fromkeys(("1", "-1", "on"), "1"),
    **dict.fromkeys(("0", "off"), "0"),
}
SECONDS_BY_UNIT = {"d": 86400, "h": 3600, "m": 60, "s": 1}

_MAGNITUDE = r"(?:[0-9]+(?:\.[0-9]*)?|\.[0-9]+)"
_SEPARATOR = re.compile("[,. ']")
_FIRST_GROUP = "[+-]?[1-9][0-9]{0,2}"
# A trailing plus needs zero padding, because "65+" is a range.
DECIMAL_PATTERN = (
    rf"(?:[+-] ?)?(?:{_MAGNITUDE}|[0-9]+,)|{_MAGNITUDE}-|0{_MAGNITUDE}\+|\({_MAGNITUDE}\)"
)
GROUPED_INTEGER_PATTERN = (
    _FIRST_GROUP + r"(?:(?:,[0-9]{3}){2,}|(?:\.[0-9]{3}){2,}|(?:[ '][0-9]{3})+)"
)
# pandas writes DuckDB's infinite timestamps as the limits of int64 in ns, us, ms or s.
INFINITY_PATTERN = (
    r"[+-]?inf(?:inity)?|(?:2262-04-11 23:47:16\.854775807|1677-09-21 00:12:43\.145224193"
    r"|294247-01-10 04:00:54\.775807|-290308-12-21 19:59:05\.224193"
    r"|292278994-08-17 07:12:55\.807|-292275055-05-16 16:47:04\.193"
    r"|292277026596-12-04 15:30:07|-292277022657-01-27 08:29:53)(?:\+00:00)?"
)
NEGATIVE_INFINITY_PATTERN = "(?:-|1677).*"
_AMOUNT = r"(?:[0-9]+|[1-9][0-9]{0,2}(?:,[0-9]{3})+)(?:\.[0-9]{1,2}|\.[0-9]{4})?"
# Only one currency symbol is removed, so that amounts in two currencies never merge.
DOLLAR_PATTERN = rf"(?:-?\$ ?|\$-){_AMOUNT}|(?:\(\$|\$ ?\(){_AMOUNT}\)"
_CURRENCY, _FORMATTED_AMOUNT = "[$\xa3\xa5\u20a0-\u20bf]", "[0-9]+(?:[,. '][0-9]{2,4})+"
_OTHER_CURRENCY_PATTERN = (
    rf"[-(]?(?:{_CURRENCY} ?-?{_FORMATTED_AMOUNT}|{_FORMATTED_AMOUNT} ?{_CURRENCY})\)?"
)
GROUPED_FRACTION_PATTERN = (
    _FIRST_GROUP + r"(?:(?:[, '][0-9]{3})+\.[0-9]*|(?:[. '][0-9]{3})+,[0-9]+)"
)
# Exports write an exponent with a sign or after a point. Without both, "12E3" is a code.
EXPONENT_PATTERN = r"[+-]?(?:(?:[0-9]+\.[0-9]*|\.[0-9]+)e[+ -]?|[0-9]+e[+-])[0-9]{1,3}"
_COMMA_PATTERN = "[+-]?[0-9]*,[0-9]+(?:e[+-]?[0-9]{1,3})?"
TRAILING_MINUS_TEXT = re.compile("[0-9]+(?:[,. '][0-9]{3})*(?:[.,][0-9]+)?-")
# Binary values as PostgreSQL and SQL Server write them. Oracle writes only the digits.
PREFIXED_HEX_PATTERN = r"[\\0]x[0-9a-f]{16,}"
_ESCAPED_BYTE, _IDENTIFIER_BYTE = r"\\x[0-9a-f]{2}", "2[0d-f]|3[0-9]|[46][1-9a-f]|[57][0-9a]|5f"
# Bytes that another writer exports as text. 8 bytes of a hash are too often an identifier's.
BINARY_PATTERN = (
    rf"\\x(?:[0-9a-f]{{2}}){{0,7}}|[\\0]x(?:{_IDENTIFIER_BYTE}){{9,}}"
    rf"|.*(?:{_ESCAPED_BYTE}[^\\]*{_ESCAPED_BYTE}.*|\\x(?:0[09ad]|2[27]|5c)(?:[^0-9].*)?)"
    r"""|bytearray\(b['"].*\)|<memory at 0x[0-9a-f]+>"""
)
SINGLE_GROUP_TEXT = re.compile(_FIRST_GROUP + "[.,][0-9]{3}")

_MONTH, _DAY = "(?:0?[1-9]|1[0-2])", "(?:0?[1-9]|[12][0-9]|3[01])"
_PADDED_MONTH, _PADDED_DAY = "(?:0[1-9]|1[0-2])", "(?:0[1-9]|[12][0-9]|3[01])"
_YEAR, _SHORT_YEAR = "(?:(?:19|2[0-9])[0-9]{2}|9999|0001)", "[0-9]{2}"
_MONTH_NAME = (
    "(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?"
    r"|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)\.?"
)
# German, Dutch, French, Spanish, Portuguese, Italian, Polish and Turkish; any non-Latin word.
_FOREIGN_MONTH_NAME = (
    "(?:januari?|februari?|ma\u0308r|ma\u0308rz|mrz|maart|mrt|mai|mei|ju[nl]i|augustus|okt|oktober"
    "|dez|dezember|janv|janvier|fe\u0301vr|fe\u0301vrier|mars|avr|avril|juin|juil|juillet"
    "|aou\u0302t|(?:septem|octo|novem|de\u0301cem)bre|de\u0301c|ene|enero|febrero|marzo|abr|abril"
    "|mayo|ju[nl]io|ago|agosto|(?:septiem|octu|noviem|dicie?m|settem|otto)bre|dic|fev|set|out"
    "|gen|gennaio|febbraio|aprile|mag|maggio|giu|giugno|lug|luglio|ott|sty|stycznia|lut|lutego"
    "|marca|kwi|kwietnia|maja?|cze|czerwca|lip|lipca|sie|sierpnia|wrz|wrzes\u0301nia|paz\u0301"
    "|paz\u0301dziernika|lis|listopada|gru|grudnia|ocak|s\u0327ubat|mart|nisan|mayis|haziran"
    "|temmuz|ag\u0306ustos|eylu\u0308l|ekim|kasim|aralik|[^ -~]{3,12})"
)
DATE_PATTERN = f"([0-9]{{4}})[-/.]({_MONTH})[-/.]({_DAY})"
_COMPACT_DATE = f"(?:(?:19|20)[0-9]{{2}}|9999){_PADDED_MONTH}{_PADDED_DAY}"
_PADDED_HOUR = "(?:[01][0-9]|2[0-3])"
DATE_DIGITS_TEXT = re.compile(f"{_COMPACT_DATE}(?:{_PADDED_HOUR}(?:[0-5][0-9]){{2}})?")
_ZONE = "(?: ?(?:z|utc|gmt))?(?: ?([+-])([01][0-9]|2[0-3])(?::?([0-5][0-9]))?(?: [a-z]+)?)?"
# After "-" or "_", fewer or more fields are a serial number.
COMPACT_TIMESTAMP_PATTERN = (
    f"{_COMPACT_DATE}(?:[t ]{_PADDED_HOUR}:?[0-5][0-9](?::?[0-5][0-9](?:[.,][0-9]+)?)?{_ZONE}"
    rf"|[_-]{_PADDED_HOUR}(?::?[0-5][0-9]){{2}}(?:\.[0-9]+)?)"
)
_COMPACT_FIELDS = re.compile("(....)(..)(..)(?:[t _-]?(..):?(..)(?::?([0-9]{2}))?)?(.*)")
TIMESTAMP_PATTERN = (
    f"{DATE_PATTERN}(?:[t -]([01]?[0-9]|2[0-4])[:.]([0-5][0-9])"
    f"(?:[:.]([0-5][0-9]|60)(?:[.,]([0-9]+))?)?(?: ?([ap])m)?{_ZONE})?"
)
_OTHER_TIMESTAMP_PATTERN = f"{DATE_PATTERN}[t ][0-9]{{1,2}}:[0-9]{{2}}.*"
REGIONAL_DATE_PATTERN = (
    f"(?:(?:{_DAY}[/.-] ?{_MONTH}|{_MONTH}[/.-]{_DAY})[/.-] ?{_YEAR}"
    f"|(?:{_DAY}/{_MONTH}|{_MONTH}/{_DAY})/{_SHORT_YEAR}"
    f"|(?:{_PADDED_DAY}[.-]{_PADDED_MONTH}|{_PADDED_MONTH}-{_PADDED_DAY})[.-]{_SHORT_YEAR}"
    # Any word is a month only after "1." or "1 de", because "7-Eleven 2011" is a store.
    rf"|{_DAY}(?:(?:\. | de )[^ -`]{{3,12}}|[ -]{_FOREIGN_MONTH_NAME})"
    r"\.?(?: de |[ -])(?:19|20)[0-9]{2}"
    f"|(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?"
    rf"(?:{_DAY}\.?[ /-]?{_MONTH_NAME},?[ /-]?|{_MONTH_NAME}[ -]{_DAY},?[ -])"
    f"(?:{_YEAR}|{_SHORT_YEAR})|{_YEAR}-{_MONTH_NAME}-{_DAY})"
    "(?:,?[t :][0-9]{1,2}[:.][0-9]{2}.*)?"
)
_FRACTION = "(?:[.,]([0-9]{1,9}))?"
_CLOCK = "([0-9]{1,9}):([0-5][0-9]):([0-5][0-9])" + _FRACTION
_DAYS, _HOURS, _MINUTES, _SECONDS = (
    f"(?:([0-9]{{1,12}}){unit})" for unit in ("d", "h", "m", _FRACTION + "s")
)
# A time of day is the duration since midnight, because writers store each as the other.
TIME_PATTERN = f"([01]?[0-9]|2[0-4]):([0-5][0-9])(?::([0-5][0-9]){_FRACTION})?(?: ?([ap])m)?"
# pandas, Python, PostgreSQL and DuckDB
DAYS_PATTERN = f"(-?[0-9]{{1,9}}) days?(?:,? ([+-])?{_CLOCK})?"
INTERVAL_PATTERNS = (
    # MySQL, Oracle and .NET
    f"([+-]?)(?:([0-9]{{1,9}})[ .])?{_CLOCK}",
    # Spark
    f"interval '([+-]?)([0-9]{{1,9}})(?: {_CLOCK})?' day(?: to second)?",
)
# A pattern per first unit keeps "p" and "pt" text.
ISO_DURATION_PATTERNS = (
    f"(-?)p{_DAYS}(?:t{_HOURS}?{_MINUTES}?{_SECONDS}?)?",
    f"(-?)p{_DAYS}?t{_HOURS}{_MINUTES}?{_SECONDS}?",
    f"(-?)p{_DAYS}?t{_HOURS}?{_MINUTES}{_SECONDS}?",
    f"(-?)p{_DAYS}?t{_HOURS}?{_MINUTES}?{_SECONDS}",
    # PostgreSQL and Java repeat the sign in each field.
    f"p(-){_DAYS}(?:t(?:-{_HOURS})?(?:-{_MINUTES})?(?:-{_SECONDS})?)?",
)
# Years and months of PostgreSQL, DuckDB and ISO 8601. The first two write any remainder alike.
_COUNT = "-?[0-9]{1,9}"
INTERVAL_REMAINDER_PATTERN = " [+-]?[0-9]+(?: day|:).*"
MONTHS_PATTERN = (
    f"(?:{_COUNT} years?|(?:{_COUNT} years? )?{_COUNT} mon(?:th)?s?)"
    f"(?:{INTERVAL_REMAINDER_PATTERN})?|p{_COUNT}y|p(?:{_COUNT}y)?{_COUNT}m"
)
# The SQL standard's notation, as PostgreSQL, Oracle and Spark write it. It is also that of a range
# like "1-6", but no two ranges have the same month count.
_SQL_MONTHS = "-?[1-9]?[0-9]-(?:[0-9]|1[01])"
SQL_MONTHS_PATTERN = (
    f"{_SQL_MONTHS}|[+-][0-9]{{2}}-(?:0[0-9]|1[01])|interval '{_SQL_MONTHS}' year to month"
)
# PostgreSQL's verbose style, ISO 8601 with signed fields and no days, and months beside days or a
# time in ISO 8601 or the SQL standard.
_OTHER_INTERVAL_PATTERN = (
    "@(?: -?[0-9.]+ (?:year|mon|day|hour|min|sec)s?)+(?: ago)?|pt(?:-[0-9.]+[hms])+"
    "|p(?:-?[0-9]+[ym]){1,2}(?:-?[0-9]+d|(?:-?[0-9]+d)?t(?:-?[0-9.]+[hms])+)"
    f"|[+-][0-9]+-[0-9]+ [+-][0-9]+ [+-]{_CLOCK}"
)
UUID_PATTERN = r"\{?[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}\}?|[0-9a-f]{32}"

_MULTIPLE_OF_4 = "(?:0[48]|[2468][048]|[13579][26])"
VALID_DATE_PATTERN = (
    "(?:[0-9]{4}-(?:(?:0[1-9]|1[0-2])-(?:0[1-9]|1[0-9]|2[0-8])|(?:0[13-9]|1[0-2])-(?:29|30)"
    f"|(?:0[13578]|1[02])-31)|(?:[0-9]{{2}}{_MULTIPLE_OF_4}|{_MULTIPLE_OF_4}00)-02-29)"
)
_NUMBER_PATTERN = f"{DECIMAL_PATTERN}|{EXPONENT_PATTERN}"
# A cell of a declared type must have one of its notations, and then denote one of its values.
NOTATION_BY_TYPE = {
    "integer": re.compile(
        f"{_NUMBER_PATTERN}|{_COMMA_PATTERN}|{GROUPED_INTEGER_PATTERN}|{GROUPED_FRACTION_PATTERN}"
    ),
    "boolean": re.compile("|".join([_NUMBER_PATTERN, _COMMA_PATTERN, *DIGIT_BY_DECLARED_BOOLEAN])),
    "date": re.compile(f"{_NUMBER_PATTERN}|{TIMESTAMP_PATTERN}|{COMPACT_TIMESTAMP_PATTERN}"),
}
CANONICAL_TEXT_BY_TYPE = {
    "integer": re.compile("-?[0-9]+"),
    "boolean": re.compile("[01]"),
    "date": re.compile(VALID_DATE_PATTERN),
}

TEXT_REMEDY = 'set type = "text" for this column in the job'
DATE_REMEDY = (
    'write dates like 2024-03-31, or put a line like date_formats.COLUMN = "%d.%m.%Y" in a file '
    "with the table's name plus .toml"
)
_REMEDY_BY_TYPE = {
    "integer": "write a whole number like -1234, or leave the cell empty",
    "boolean": "write true/false, t/f, yes/no, Y/N or 1/0, or leave the cell empty",
    "date": DATE_REMEDY,
}


class CategoryError(ValueError):
    """A cell has no category. The message continues a sentence that starts with the cell."""


def normalize_value(
    text: str, category_type: CategoryType | None = None, has_decimal_commas: bool = False
) -> str | None:
    """Return the canonical text of the value that `text` denotes, "" for null, or None for text.

    Without `category_type`, a boolean word is text: only the column shows whether it is a code.
    """
    if NULL_TEXT.fullmatch(text):
        return ""
    if category_type == "text":
        return None
    if category_type is None:
        value = _parse_value(text, has_decimal_commas)
        return value and _expand_compact_date(value)
    pattern, remedy = NOTATION_BY_TYPE[category_type], _REMEDY_BY_TYPE[category_type]
    with suppress(CategoryError):
        if pattern.fullmatch(text):
            value = _parse_value(text, has_decimal_commas) or text
            if category_type == "boolean":
                value = DIGIT_BY_DECLARED_BOOLEAN.get(value, "")
            elif category_type == "date":
                value = _expand_compact_date(value)
            if CANONICAL_TEXT_BY_TYPE[category_type].fullmatch(value):
                return value
    raise CategoryError(f'is not of the column\'s type "{category_type}"; {remedy}')


def _parse_value(text: str, has_decimal_commas: bool) -> str | None:
    if text.isascii() and text.isdigit():  # The most common form needs no regular expression.
        return text.lstrip("0") or "0"
    if not VALUE_TEXT.fullmatch(text):
        return None
    if TRAILING_MINUS_TEXT.fullmatch(text):
        return _parse_value(f"-{text[:-1]}", has_decimal_commas)
    has_comma = "," in text and re.fullmatch(_COMMA_PATTERN, text) is not None
    if has_comma != has_decimal_commas and SINGLE_GROUP_TEXT.fullmatch(text):
        raise CategoryError(
            "may have a decimal mark or a thousands separator; write numbers with the file's "
            f"decimal mark and no separator, or {TEXT_REMEDY}"
        )
    if has_comma and (has_decimal_commas or SHORTEST_COMMA_NUMBER_TEXT.fullmatch(text)):
        return _format_number(text.replace(",", "."))
    return next(parse(match) for pattern, parse in _PARSERS if (match := pattern.fullmatch(text)))


def _expand_compact_date(value: str) -> str:
    match = DATE_DIGITS_TEXT.fullmatch(value)
    return _parse_compact_timestamp(match) if match else value


def _parse_compact_timestamp(match: re.Match[str]) -> str:
    fields = next(_COMPACT_FIELDS.finditer(match[0])).groups("00")
    text = "{}-{}-{} {}:{}:{}{}".format(*fields)
    return _parse_value(text, has_decimal_commas=False) or text


def _format_number(text: str) -> str:
    digits, _, fraction = f"{Decimal(text):f}".partition(".")
    text = digits + _format_fraction(fraction)
    return "0" if text == "-0" else text


def _format_fraction(digits: str) -> str:
    return f".{digits}".rstrip("0").rstrip(".")


def _parse_decimal(match: re.Match[str]) -> str:
    sign = "-" if "-" in match[0] or "(" in match[0] else ""
    return _format_number(sign + match[0].strip("+- ()$").replace(",", ""))


def _parse_exponent(match: re.Match[str]) -> str:
    return _format_number(match[0].replace(" ", "+"))


def _parse_grouped_integer(match: re.Match[str]) -> str:
    return _format_number(_SEPARATOR.sub("", match[0]))


def _parse_grouped_fraction(match: re.Match[str]) -> str:
    *groups, fraction = _SEPARATOR.split(match[0])
    return _format_number(f"{''.join(groups)}.{fraction}")


def _parse_infinity(match: re.Match[str]) -> str:
    return "-inf" if re.fullmatch(NEGATIVE_INFINITY_PATTERN, match[0]) else "inf"


def _parse_uuid(match: re.Match[str]) -> str:
    digits = match[0].strip("{}").replace("-", "")
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"


def _parse_prefixed_hex(match: re.Match[str]) -> str:
    digits = match[0][2:]
    return _parse_value(digits, has_decimal_commas=False) or digits


def _parse_months(match: re.Match[str]) -> str:
    fields = re.findall(f"({_COUNT}) ?([ym])", re.sub(INTERVAL_REMAINDER_PATTERN, "", match[0]))
    month_count = sum(int(count) * (12 if unit == "y" else 1) for count, unit in fields)
    return f"{month_count} months" + "".join(re.findall(INTERVAL_REMAINDER_PATTERN, match[0]))


def _parse_sql_months(match: re.Match[str]) -> str:
    ((sign, years, months),) = re.findall("(-?)([0-9]+)-([0-9]+)", match[0])
    return f"{int(sign + years) * 12 + int(sign + months)} months"


def _parse_timestamp(match: re.Match[str]) -> str:
    """Return the time in UTC without a zone, and midnight as its date."""
    year, month, day, hour, minute, second, fraction, period, sign, *offset = match.groups("0")
    date_text = f"{year}-{month:0>2}-{day:0>2}"
    seconds = _count_seconds(_convert_hour(hour, period), minute, second)
    seconds += _count_seconds(*offset) * (1 if sign == "-" else -1)
    day_shift, seconds = divmod(seconds, SECONDS_BY_UNIT["d"])
    if day_shift:
        if not CANONICAL_TEXT_BY_TYPE["date"].fullmatch(date_text):
            _refuse_timestamp(match)
        # Unlike `datetime`, NumPy has the day after 9999-12-31, which databases use for "forever".
        date_text = str(np.datetime64(date_text) + np.timedelta64(day_shift, "D"))
    time_text = f"{timedelta(seconds=seconds)!s:0>8}{_format_fraction(fraction)}"
    return f"{date_text} {time_text}".removesuffix(" 00:00:00")


def _parse_time(match: re.Match[str]) -> str:
    hour, minute, second, fraction, period = match.groups("0")
    return _format_duration("0", "+", _convert_hour(hour, period), minute, second, fraction)


def _parse_duration(match: re.Match[str]) -> str:
    return _format_duration(*match.groups("0"))


def _parse_interval(match: re.Match[str]) -> str:
    """In these notations, the sign applies to the days and to the time."""
    sign, days, *fields = match.groups("0")
    return _format_duration(sign + days, sign, *fields)


def _format_duration(days: str, sign: str, *fields: str) -> str:
    """Return seconds. `sign` is that of `fields`: the hours, minutes, seconds and fraction."""
    nanoseconds = _count_seconds(*fields[:3]) * 10**9 + int(fields[3].ljust(9, "0"))
    nanoseconds *= -1 if sign == "-" else 1
    return _format_number(f"{int(days) * SECONDS_BY_UNIT['d'] * 10**9 + nanoseconds}e-9")


def _count_seconds(hours: str, minutes: str, seconds: str = "0") -> int:
    return (int(hours) * 60 + int(minutes)) * 60 + int(seconds)


def _convert_hour(hour: str, period: str) -> str:
    """Return the hour of a 24-hour clock. `period` is "a" for AM and "p" for PM."""
    return str(int(hour) % 12 + 12 * (period == "p")) if period in "ap" else hour


def _refuse_comma(match: re.Match[str]) -> NoReturn:
    raise CategoryError(
        "may be text or a number with a decimal comma; write it with a point, give a numeric cell "
        f"of the CSV file a decimal comma, or {TEXT_REMEDY}"
    )


def _refuse_currency(match: re.Match[str]) -> NoReturn:
    raise CategoryError(
        "may be text or a number in a currency format; export it without the currency symbol and "
        f"thousands separators, or {TEXT_REMEDY}"
    )


def _refuse_binary(match: re.Match[str]) -> NoReturn:
    raise CategoryError(
        "looks like an escaped binary value; export it as UTF-8 text or as hexadecimal digits "
        f"without a prefix, or {TEXT_REMEDY}"
    )


def _refuse_timestamp(match: re.Match[str]) -> NoReturn:
    raise CategoryError(
        "has an invalid date or time, or a named time zone; write it like "
        f"2024-03-31 10:30:00+02:00, or {TEXT_REMEDY}"
    )


def _refuse_interval(match: re.Match[str]) -> NoReturn:
    raise CategoryError(
        f"looks like a duration in an unsupported notation; export it as seconds, or {TEXT_REMEDY}"
    )


def _refuse_regional_date(match: re.Match[str]) -> NoReturn:
    raise CategoryError(
        f"looks like a date in a regional notation; {DATE_REMEDY}. If it is a code, {TEXT_REMEDY}"
    )


# The first pattern that matches selects the parser.
_PARSER_BY_PATTERN: dict[str, Callable[[re.Match[str]], str]] = {
    DECIMAL_PATTERN: _parse_decimal,
    UUID_PATTERN: _parse_uuid,
    INFINITY_PATTERN: _parse_infinity,
    TIMESTAMP_PATTERN: _parse_timestamp,
    COMPACT_TIMESTAMP_PATTERN: _parse_compact_timestamp,
    EXPONENT_PATTERN: _parse_exponent,
    GROUPED_INTEGER_PATTERN: _parse_grouped_integer,
    GROUPED_FRACTION_PATTERN: _parse_grouped_fraction,
    DOLLAR_PATTERN: _parse_decimal,
    TIME_PATTERN: _parse_time,
    DAYS_PATTERN: _parse_duration,
    **dict.fromkeys([*INTERVAL_PATTERNS, *ISO_DURATION_PATTERNS], _parse_interval),
    MONTHS_PATTERN: _parse_months,
    SQL_MONTHS_PATTERN: _parse_sql_months,
    BINARY_PATTERN: _refuse_binary,
    PREFIXED_HEX_PATTERN: _parse_prefixed_hex,
    _OTHER_CURRENCY_PATTERN: _refuse_currency,
    _COMMA_PATTERN: _refuse_comma,
    _OTHER_INTERVAL_PATTERN: _refuse_interval,
    _OTHER_TIMESTAMP_PATTERN: _refuse_timestamp,
    REGIONAL_DATE_PATTERN: _refuse_regional_date,
}
_PARSERS = [(re.compile(pattern), parse) for pattern, parse in _PARSER_BY_PATTERN.items()]
VALUE_TEXT = re.compile("|".join([*_PARSER_BY_PATTERN, TRAILING_MINUS_TEXT.pattern]))
