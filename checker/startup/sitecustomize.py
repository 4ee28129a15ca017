"""Installs the message tap when a node imports its connection class.

Importing that class here would load NumPy before the node has configured its threads.
"""

import sys
from importlib.machinery import PathFinder


class TapFinder:
    @staticmethod
    def find_spec(name, path, target=None):
        if name != "duotrain.net.connection":
            return None
        spec = PathFinder.find_spec(name, path)
        execute_original = spec.loader.exec_module

        def execute_module(module):
            from checker.tap import install_tap

            execute_original(module)
            install_tap(module.Connection)

        spec.loader.exec_module = execute_module
        return spec


sys.meta_path.insert(0, TapFinder)
