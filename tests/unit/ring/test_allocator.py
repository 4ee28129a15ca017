import platform
import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import resource
import numpy as np
from duotrain.ring.allocator import tune_allocator

def allocate_temporaries():
    return [np.ones(1 << 17) for _ in range(16)]

assert tune_allocator()
allocate_temporaries()
start = resource.getrusage(resource.RUSAGE_SELF).ru_minflt
for _ in range(10):
    allocate_temporaries()
print(resource.getrusage(resource.RUSAGE_SELF).ru_minflt - start)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are glibc's")
def test_freed_arrays_are_reused_without_page_faults():
    """The default settings cause about 40,000 page faults in this program."""
    assert int(subprocess.check_output([sys.executable, "-c", PROGRAM])) < 1000


HUGE_PAGE_PROGRAM = """
import re
from pathlib import Path
import numpy as np
from duotrain.ring.allocator import tune_allocator

assert tune_allocator()
arrays = [np.ones(1 << 16) for _ in range(64)]
text = Path("/proc/self/smaps").read_text()
for start, stop, flags in re.findall(r"(?ms)^(\\w+)-(\\w+) .*?^VmFlags:(.*?)$", text):
    if int(start, 16) <= arrays[-1].ctypes.data < int(stop, 16):
        print(flags)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are glibc's")
@pytest.mark.skipif(
    not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages"
)
def test_heap_requests_huge_pages():
    assert b"hg" in subprocess.check_output([sys.executable, "-c", HUGE_PAGE_PROGRAM]).split()


FREEING_PROGRAM = """
import threading
import numpy as np
import psutil
from duotrain.ring import allocator

def allocate_burst():
    arrays = [np.ones(1 << 16) for _ in range({array_count})]

allocator.limit_heap_growth()
allocator.tune_allocator()
trimmer = allocator.HeapTrimmer()
trimmer.check_growth()
start_bytes = psutil.Process().memory_info().rss
allocate_burst()
thread = threading.Thread(target=allocate_burst)
thread.start()
thread.join()
trimmer.check_growth()
print(psutil.Process().memory_info().rss - start_bytes)
"""


def measure_growth(array_count):
    """Two threads each allocate and free `array_count` arrays of 0.5 MiB."""
    program = FREEING_PROGRAM.format(array_count=array_count)
    return int(subprocess.check_output([sys.executable, "-c", program]))


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are glibc's")
def test_memory_of_a_burst_of_allocations_is_returned():
    assert measure_growth(200) < 2**25


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are glibc's")
def test_memory_of_a_small_burst_stays_for_reuse():
    assert measure_growth(20) > 2**22


COMMAND_PROGRAM = """
import atexit, sys, threading
from duotrain.cli.main import main

atexit.register(lambda: print("trim" in [thread.name for thread in threading.enumerate()]))
sys.argv[1:] += ["--help"]
main()
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are glibc's")
@pytest.mark.parametrize(
    ("command", "is_limited"), [("orchestrator", True), ("helper", True), ("worker", False)]
)
def test_only_coordinators_limit_their_heap(command, is_limited):
    output = subprocess.check_output([sys.executable, "-c", COMMAND_PROGRAM, command], text=True)
    assert output.split()[-1] == str(is_limited)
