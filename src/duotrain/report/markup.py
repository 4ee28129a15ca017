"""Builds HTML as an element tree. Serialization escapes every string, so a name stays text."""

from collections.abc import Iterable, Sequence
from xml.etree.ElementTree import Element


def create_element(tag: str, *content: Element | str, **attributes: object) -> Element:
    """Return an element with children or text. `class_` is `class`, and `a_b` is `a-b`."""
    element = Element(
        tag, {name.rstrip("_").replace("_", "-"): str(value) for name, value in attributes.items()}
    )
    for item in content:
        if isinstance(item, Element):
            element.append(item)
        elif len(element):
            element[-1].tail = (element[-1].tail or "") + item
        else:
            element.text = (element.text or "") + item
    return element


def create_table(headers: Sequence[str], rows: Iterable[Sequence[Element | str]]) -> Element:
    header_row = create_element("tr", *(create_element("th", header) for header in headers))
    body = [create_element("tr", *(create_element("td", cell) for cell in row)) for row in rows]
    return create_element("table", header_row, *body)


def create_note(text: str) -> Element:
    return create_element("p", text, class_="note")
