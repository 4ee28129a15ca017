# PyTorch modules as captured graphs

## Problem

Release 0.2.0 called the user's module in every step, and looked for hooks, in-place constraints and counters by running it on 16 rows.
Whatever was inactive there passed: a clamp at 20, a penalty above 500, a counter in a dictionary. Each wider probe left a wider miss.
The factory also changed PyTorch's default dtype and generator for the caller's other threads.

## Decision

A child process checks the module's structure, exports both modes with `torch.export`, and compares the graphs with a second module at
perturbed weights, for 1 and 37 rows. The caller runs only the graphs. The structural check is needed because the export drops hooks and
freezes counters without an error.

Of 119 classes and functions from the tests, 0.2.0 trained 79. After 4 steps on two silos:

| Rules | Digest of 0.2.0 | Another digest | Refused |
|---|---|---|---|
| Setup version 5 | 79, with both fingerprints | 0 | 0 |
| Setup version 6 | 47 | 4, all with float32 values | 28 |

Nearly all of the 28 were written to test hooks, constraints and counters.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Process | A new interpreter per capture: 2.1 s to import PyTorch, 2.2 s for its lazy imports and 0.75 s for the first export. A plain `fork` of the caller (not tried), whose other threads may hold locks. The fork server of `multiprocessing`, which runs the caller's `__main__` | A fork server that stops after 20 idle seconds. Once it runs, a description takes 0.05 s and a capture 0.27 s |
| Transport | `torch.export.load`: 2.9 s | A pickled list of operators, and a loop that calls them |
| Counters | Advancing the numbers that change, which is another probe by value | Refusing any change of the Python state that the module can reach. That includes a harmless log |
| `len(inputs)`, which makes the row count a constant | A refusal | A symbolic `len` in the module's globals, in the child only |
| Float32 values | Keeping them: see [the ONNX entry](onnx-standard-exporter.md) | Float64 throughout, which also makes the graph independent of the caller's default dtype |
| Cache | One for the process's lifetime would miss an edited factory | Each API call describes the module again. A capture is reused while the source files, Python state and environment are equal |

A node does not know its run's setup version before it connects. So the handshake's fingerprint still comes from the module itself, and the
capture is a second request, whose refusal does not stop a stored run. A server makes only the first request and never imports PyTorch.
An executor gets both results from its silo. A model file's fingerprint comes from the graph, because the code on disk may have changed during the run.

## Cost

A two-layer MLP, two silos, one worker per server and 8 steps. Three alternating runs on a shared 32-core machine with a load near 20.
Memory is the peak proportional set size of all processes.

| | 0.2.0 | Captured |
|---|---|---|
| `local` | 10.0, 10.3, 9.9 s; 1.8 GB | 10.2, 10.1, 10.3 s; 2.2 GB |
| `predict` | 5.2, 5.6, 5.4 s; 0.3 GB | 6.9, 6.5, 6.3 s; 0.5 GB |
| ONNX export | 6.7, 6.8, 6.5 s; 0.3 GB | 12.6, 11.4, 10.5 s; 0.7 GB |
| Both passes of 144 rows | 1.20, 1.08, 1.22 ms | 1.20, 1.22, 0.99 ms |

With three workers, 151 module tests took 52 s on the idle machine. Their 191 successors first took 200 s under load. Three changes together
brought 193 tests to 116 s: the reuse of captures, example modules that import only PyTorch, and one operator registry for all ONNX exports.

## Wrong guesses

- The probes for row coupling were thought sufficient. `x / x.abs().max().clamp(min=100)` passed them. An operator that removes the row axis is now refused in the graph.
  The first version of that check refused `torch.vmap`.
- `torch.cdist` chooses its algorithm by the row count, so the export refused it. The capture selects the direct algorithm.
- Replacing `torch.cond` for the structural check missed `from torch import cond`.
- An import error in the fork server looked like a crash and cost a restart for each call. The child now reports it.
