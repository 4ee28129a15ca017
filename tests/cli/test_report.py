"""The HTML report."""

import asyncio
import json
import re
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


def test_replayed_steps_do_not_count_as_throughput(invoke, tmp_path):
    async def record_start():
        async with Monitor("bank", "silo", tmp_path / "state", 2):
            pass

    def write_report(steps_by_time):
        lines = [json.dumps({"time": time, "step": step}) for time, step in steps_by_time.items()]
        (tmp_path / "state" / "progress.jsonl").write_text("\n".join(lines) + "\n")
        assert invoke("report", "state").exit_status == 0
        return re.findall("<svg.*?</svg>", (tmp_path / "report.html").read_text())

    asyncio.run(record_start())
    expected_charts = write_report({0: 100, 10: 110, 20: 120})
    assert len(expected_charts) == 2
    assert write_report({0: 100, 10: 110, 18: 0, 19: 100, 20: 120}) == expected_charts


@given(st.just(0.0) | st.floats(1e-12, 1e15))
def test_ticks_cover_the_maximum(maximum):
    ticks = compute_ticks(maximum)
    assert 2 <= len(ticks) <= 7
    assert ticks[-1] >= maximum or ticks[-1] == pytest.approx(maximum)
