"""Builds the native modules. All other metadata is in pyproject.toml."""

from pathlib import Path

import numpy as np
from setuptools import Extension, setup

NATIVE_DIRECTORY = Path("src/duotrain/ring/native")


def list_native_files(pattern: str) -> list[str]:
    return sorted(str(path) for path in NATIVE_DIRECTORY.glob(pattern))


setup(
    ext_modules=[
        Extension(
            "duotrain.ring._native",
            sources=list_native_files("*.c"),
            depends=list_native_files("*.h"),
            include_dirs=[np.get_include()],
            # No -march flag: the instruction set is selected at run time. -fno-trapping-math
            # and -fno-math-errno let floating-point loops vectorize and change no result.
            # -ffp-contract=off rounds each product, so all instruction sets give the same bits.
            extra_compile_args=[
                *("-O3", "-g0", "-Wextra"),
                *("-fno-trapping-math", "-fno-math-errno", "-ffp-contract=off"),
            ],
        ),
        Extension(
            "duotrain.data._pages",
            sources=["src/duotrain/data/_pages.c"],
            extra_compile_args=["-O2", "-g0", "-Wextra"],
        ),
        Extension(
            "duotrain.net._records",
            sources=["src/duotrain/net/_records.c"],
            extra_compile_args=["-O2", "-g0", "-Wextra"],
        ),
    ]
)
