"""Runs computations that yield between their steps."""


def run_generator(generator):
    """Return the generator's return value."""
    while True:
        try:
            next(generator)
        except StopIteration as stop:
            return stop.value
