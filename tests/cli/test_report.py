"""The HTML report."""

import asyncio
import json
from html.parser import HTMLParser

import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.nodes.monitor import Monitor
from duotrain.report.charts import compute_ticks

MARKUP = "<img src=x onerror=alert(1)>&amp;\"'</style><script>"


class Page(HTMLParser):
    def __init__(self, html):
        super().__init__()
        self.tags, self.attribute_names, self.text = [], set(), ""
        self.feed(html)

    def handle_starttag(self, tag, attributes):
        self.tags.append(tag)
        self.attribute_names.update(name for name, _ in attributes)

    def handle_data(self, data):
        self.text += data


def test_names_stay_text_and_the_page_loads_nothing(invoke, tmp_path):
    async def record_history():
        async with Monitor(f"bank {MARKUP}", "silo", tmp_path / "state", 2) as monitor:
            monitor.record_commit(1)
            monitor.record_event("stall", party=f"late {MARKUP}", seconds=2.5)
            monitor.record_event("refusal", reason=f"refused {MARKUP}")

    asyncio.run(record_history())
    entry = {
        "step": 1,
        "own": {"row_count": 3, "loss": 0.5},
        "consortium": {"row_count": 9, "loss": 0.25, "average_precision": 0.75},
        "curve": {"recall": [0.5, 1.0], "precision": [1.0, 0.5]},
    }
    (tmp_path / "state" / "validation.jsonl").write_text(json.dumps(entry) + "\n")
    assert invoke("report", "state").exit_status == 0
    page = Page((tmp_path / "report.html").read_text())
    assert not {"img", "script", "link"} & set(page.tags)
    assert not {"src", "href", "onerror"} & page.attribute_names
    assert page.tags.count("svg") == 5
    for text in (f"bank {MARKUP}", f"late {MARKUP}", f"refused {MARKUP}", "2.5 s", "0.7500"):
        assert text in page.text
    assert "The audit failed" in page.text


@given(st.just(0.0) | st.floats(1e-12, 1e15))
def test_ticks_cover_the_maximum(maximum):
    ticks = compute_ticks(maximum)
    assert 2 <= len(ticks) <= 7
    assert ticks[-1] >= maximum or ticks[-1] == pytest.approx(maximum)
