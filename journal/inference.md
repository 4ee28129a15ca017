# Prediction and export

## Problem

Scoring a file is the slowest operation on a released model: the benchmark layers cost 213,000
multiply-adds per row. Export takes at most 1 s, even for 14.9 million parameters.

## Options for `predict`

262,144 Parquet rows, 4 cores of a shared machine, three runs each. Reading alone takes 0.16 s.

| Rows per slice | BLAS threads | Slice threads | Seconds |
|---|---|---|---|
| 65,536 (the reader's batch) | 1 | 1 | 5.6 to 8.3 |
| 512 | 1 | 1 | 3.5 to 4.6 |
| 65,536 | 4 | 1 | 2.2 to 3.6 |
| 512 | 4 | 1 | 1.6 to 1.8 |
| 128 | 1 | 4 | 1.4 to 1.7 |
| 256 | 1 | 4 | 1.2 |
| 512 (chosen) | 1 | 4 | 1.0 to 1.1 |
| 2,048 | 1 | 4 | 1.1 |

Small slices gain about 1.6 times by themselves. Threads over slices gain another 1.6 times over
threads inside BLAS, because standardization, biases and ReLU then run in parallel too. The allocator
settings that help training gained nothing with the chosen option (1.3 to 1.5 s).

`predict` uses float64 rather than the fixed-point model, so no range check can refuse a row.

## Hashed categories in ONNX

The first category hash was SHA-256, for which ONNX has no operator, so a caller would have had to
compute bucket indexes. The hash is now 32-bit MurmurHash3, which ONNX Runtime provides. It needs no
secrecy, and the graph takes the text itself.
