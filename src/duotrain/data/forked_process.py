"""Ties the lifetime of a process that `multiprocessing` has forked to its parent's."""

import multiprocessing
import os
import threading


def exit_with_forking_parent() -> None:
    """Start a thread that ends this process once the parent has ended, even by SIGKILL."""

    def wait_for_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=wait_for_parent, daemon=True).start()
