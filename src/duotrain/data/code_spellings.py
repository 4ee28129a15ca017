"""The spellings of a hashed column's cells that get one category, but may be distinct codes.

No single table shows that its `007` is another code than a second bank's `7`. So the setup sum has
a flag for each spelling, of which the banks learn only whether two conflict.
"""

from duotrain.config.category_values import DIGIT_BY_BOOLEAN_CATEGORY

BOOLEAN_GROUP_COUNT = 2
"""The first groups have the spellings of 0 and 1. The others have the paddings of numbers."""
_MAX_DIGIT_COUNT = 19
GROUP_COUNT = BOOLEAN_GROUP_COUNT + 1 + _MAX_DIGIT_COUNT
# No code is spelled `true` or `false`.
_WORDS_BY_DIGIT = {
    digit: [digit]
    + [
        word
        for word, each in DIGIT_BY_BOOLEAN_CATEGORY.items()
        if each == digit and word not in ("true", "false")
    ]
    for digit in "01"
}
GROUP_SIZE = max(map(len, _WORDS_BY_DIGIT.values()))
OTHER_VALUE_FLAG = GROUP_COUNT * GROUP_SIZE
"""Set if the column has a value that is neither null nor a boolean."""
FLAG_COUNT = OTHER_VALUE_FLAG + 1


def list_spelling_flags(folded_text: str, canonical_text: str) -> list[int]:
    """Return the indexes of a cell's flags. Two flags of one group conflict.

    A number's group is its count of significant digits, and its flag the count of leading zeros.
    """
    flags = []
    if words := _WORDS_BY_DIGIT.get(canonical_text):
        spelling = folded_text if folded_text.isalpha() else canonical_text
        if spelling in words:
            flags.append(int(canonical_text) * GROUP_SIZE + words.index(spelling))
    elif canonical_text:
        flags.append(OTHER_VALUE_FLAG)
    if canonical_text.isdigit() and not folded_text.isalpha():
        digits = folded_text.removeprefix("0x").removeprefix("\\x")
        zero_count = len(digits) - len(canonical_text) if digits.isdigit() else 0
        flags += list_padding_flags(len(canonical_text.lstrip("0")), zero_count)
    return flags


def list_padding_flags(digit_count: int, zero_count: int) -> list[int]:
    """Return the flag, if any, of `digit_count` significant digits after `zero_count` zeros."""
    # Long paddings share flags with each other, but never with an unpadded number.
    padding_index = zero_count and 1 + (zero_count - 1) % (GROUP_SIZE - 1)
    group = BOOLEAN_GROUP_COUNT + digit_count
    return [group * GROUP_SIZE + padding_index] if digit_count <= _MAX_DIGIT_COUNT else []
