"""The HTML report."""

import asyncio
import itertools
import json
import re
from html.parser import HTMLParser

import pytest
from hypothesis import given
from hypothesis import strategies as st

from duotrain.inspection.timing import get_step_timing
from duotrain.monitoring.monitor import Monitor
from duotrain.report.charts import compute_ticks, create_line_chart
from duotrain.report.page import write_report_page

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
        "attempt": "ab",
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


def test_throughput_includes_the_steps_after_a_rewind(monkeypatch, tmp_path):
    async def record_steps(steps):
        async with Monitor("bank", "silo", tmp_path / "state", 100) as monitor:
            for step in steps:
                monitor.record_commit(step)

    def record_chart(title, x_label, series):
        points.update(series)
        return create_line_chart(title, x_label, series)

    points = {}
    asyncio.run(record_steps(range(1, 51)))
    asyncio.run(record_steps(range(10, 21)))
    monkeypatch.setattr("duotrain.report.page.create_line_chart", record_chart)
    write_report_page(tmp_path / "state", tmp_path / "report.html")
    assert points["step"][-1][1] == 20
    assert min(rate for _, rate in points["rate"]) == 0


def test_a_flipped_bit_in_a_key_loses_only_its_line(invoke, tmp_path):
    async def record_history():
        async with Monitor("bank", "silo", directory, 2) as monitor:
            monitor.record_commit(1)
            monitor.record_event("stall", party="late-bank", seconds=2.5)
            monitor.record_timing(1, {"commit": 0.1}, {"between_servers": 8}, 3)

    directory = tmp_path / "state"
    asyncio.run(record_history())
    entry = {"step": 1, "own": {}, "consortium": {}, "curve": {"recall": [1], "precision": [1]}}
    (directory / "validation.jsonl").write_text(json.dumps(entry) + "\n")
    for path in directory.glob("*.jsonl"):
        content = path.read_bytes()
        with path.open("ab") as file:
            for match, bit in itertools.product(re.finditer(rb'"(\w+)":', content), (16, 128)):
                damaged = bytearray(content)
                damaged[match.start(1)] ^= bit
                file.write(damaged)
    assert invoke("report", "state").exit_status == 0
    assert "late-bank" in Page((tmp_path / "report.html").read_text()).text
    assert get_step_timing(directory).round_count == 3


def test_damaged_validation_is_not_reported_as_absent(invoke, tmp_path):
    async def write_status():
        async with Monitor("bank", "silo", directory, 2):
            pass

    directory = tmp_path / "state"
    asyncio.run(write_status())
    (directory / "validation.jsonl").write_text('{"step":1,"checksum":"00"}\n')
    assert invoke("report", "state").exit_status == 0
    text = Page((tmp_path / "report.html").read_text()).text
    assert "validation.jsonl has a damaged entry" in text
    assert "No validation has run" not in text


@given(st.just(0.0) | st.floats(1e-12, 1e15))
def test_ticks_cover_the_maximum(maximum):
    ticks = compute_ticks(maximum)
    assert 2 <= len(ticks) <= 7
    assert ticks[-1] >= maximum or ticks[-1] == pytest.approx(maximum)
