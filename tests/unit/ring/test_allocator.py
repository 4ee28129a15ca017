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
import numpy as np
import psutil
from duotrain.ring.allocator import tune_allocator

tune_allocator()
start_bytes = psutil.Process().memory_info().rss
arrays = [np.ones(1 << 16) for _ in range(200)]
del arrays
print(psutil.Process().memory_info().rss - start_bytes)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings are glibc's")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="up to 256 MiB stay resident")
def test_memory_of_a_burst_of_allocations_is_returned():
    assert int(subprocess.check_output([sys.executable, "-c", FREEING_PROGRAM])) < 2**25
