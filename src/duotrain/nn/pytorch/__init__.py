"""A user's PyTorch module as a silo layer.

The user's code runs only in a child process (`child_process`). There, `eager` calls the factory,
`probes` and `structure` check the module, and `capture` records its operators. The caller gets the
results through `inspection`, and `layer` trains, validates and scores them with `graph`.

Importing `layer` or `inspection` does not import PyTorch, and a server never does.
"""
