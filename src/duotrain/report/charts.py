"""Line charts as inline SVG."""

import math
from collections.abc import Mapping, Sequence
from xml.etree.ElementTree import Element

from duotrain.report.markup import create_element

Points = Sequence[tuple[float, float]]

WIDTH, HEIGHT = 480, 270
LEFT, RIGHT, TOP, BOTTOM = 56, 462, 10, 226
COLORS = ("#1f62b5", "#d1600f")
MAX_POINTS = 600
MAX_POINTS_WITH_MARKERS = 20
TICK_COUNT = 5


def create_line_chart(title: str, x_label: str, series: Mapping[str, Points]) -> Element:
    """Return a figure with one line per non-empty series. Both axes start at 0."""
    points = [point for line in series.values() for point in line]
    x_ticks = compute_ticks(max((x for x, _ in points), default=0))
    y_ticks = compute_ticks(max((y for _, y in points), default=0))

    def scale_x(x: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * x / x_ticks[-1], 1)

    def scale_y(y: float) -> float:
        return round(BOTTOM - (BOTTOM - TOP) * y / y_ticks[-1], 1)

    svg = create_element("svg", viewBox=f"0 0 {WIDTH} {HEIGHT}", role="img", aria_label=title)
    for tick in y_ticks:
        y = scale_y(tick)
        svg.append(create_element("line", x1=LEFT, x2=RIGHT, y1=y, y2=y))
        svg.append(_create_label(f"{tick:,.10g}", LEFT - 6, y + 4, "end"))
    svg.extend([_create_label(f"{tick:,.10g}", scale_x(tick), BOTTOM + 17) for tick in x_ticks])
    svg.append(_create_label(x_label, (LEFT + RIGHT) / 2, HEIGHT - 7))
    caption = create_element("figcaption", title)
    for (name, line), color in zip(series.items(), COLORS, strict=False):
        if not line:
            continue
        # Counting from the end keeps the last point of a thinned line.
        pixels = [(scale_x(x), scale_y(y)) for x, y in line[:: -math.ceil(len(line) / MAX_POINTS)]]
        coordinates = " ".join(f"{x},{y}" for x, y in pixels)
        svg.append(create_element("polyline", points=coordinates, stroke=color))
        if len(pixels) <= MAX_POINTS_WITH_MARKERS:
            svg.extend([create_element("circle", cx=x, cy=y, r=3, fill=color) for x, y in pixels])
        if len(series) > 1:
            caption.append(create_element("span", f"● {name}", style=f"color: {color}"))
    return create_element("figure", caption, svg)


def compute_ticks(maximum: float) -> list[float]:
    """Return multiples of 1, 2 or 5 times a power of ten, from 0 to at least `maximum`."""
    maximum = maximum if maximum > 0 else 1.0
    unit = 10.0 ** math.floor(math.log10(maximum / TICK_COUNT))
    spacing = next(unit * k for k in (1, 2, 5, 10, 20) if unit * k * (TICK_COUNT + 1) >= maximum)
    return [spacing * index for index in range(math.ceil(maximum / spacing - 1e-9) + 1)]


def _create_label(text: str, x: float, y: float, anchor: str = "middle") -> Element:
    return create_element("text", text, x=x, y=y, text_anchor=anchor)
