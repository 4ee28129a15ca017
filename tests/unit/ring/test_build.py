"""The kernels build with older compilers."""

import platform
import subprocess
from pathlib import Path

import pytest

from duotrain import ring


@pytest.mark.skipif(platform.machine() != "x86_64", reason="the intrinsics are x86-64's")
def test_kernels_compile_without_the_intrinsics_of_gcc_10():
    source = f"""
        #include <immintrin.h>
        #pragma GCC poison _mm256_loadu2_m128i _mm256_storeu2_m128i
        #include "{Path(ring.__file__).parent / "native" / "avx2.c"}"
    """
    subprocess.run(["cc", "-fsyntax-only", "-x", "c", "-"], input=source, text=True, check=True)
