"""Applies a deliberate bug as replacements of source text in functions of the production code."""

import contextlib
import inspect
import pkgutil
import textwrap
import types
from collections.abc import Iterable
from typing import NamedTuple


class Edit(NamedTuple):
    function_name: str
    """The module below `duotrain`, a colon, and the function's qualified name."""
    old_text: str
    new_text: str


def apply_edits(edits: Iterable[Edit]) -> contextlib.ExitStack:
    """Replace each function's code object, which affects every reference to the function.

    The returned context restores the code objects when it exits.
    """
    sources = {}
    for function_name, old_text, new_text in edits:
        function = inspect.unwrap(pkgutil.resolve_name(f"duotrain.{function_name}"))
        function = getattr(function, "__func__", function)
        source = sources.get(function) or textwrap.dedent(inspect.getsource(function))
        count = source.count(old_text)
        assert count == 1, f"{function_name} has {old_text!r} {count} times; update the mutant"
        sources[function] = source.replace(old_text, new_text)
    with contextlib.ExitStack() as stack:
        for function, source in sources.items():
            stack.callback(setattr, function, "__code__", function.__code__)
            constants = compile(source, f"<mutant of {function.__qualname__}>", "exec").co_consts
            function.__code__ = next(
                code.replace(co_qualname=function.__qualname__)
                for code in constants
                if isinstance(code, types.CodeType) and code.co_name == function.__name__
            )
        return stack.pop_all()
