"""Python imports this at startup, so the hooks also reach the child processes of a silo."""

import sys

arguments = [argument for argument in sys.orig_argv if argument != "-P"]
if arguments[1:2] == ["-m"] and arguments[2].split(".")[1:2] in ([], ["silo"]):
    from cluster.privacy.hooks import install_hooks

    install_hooks(sys.orig_argv)
