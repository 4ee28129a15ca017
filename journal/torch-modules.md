# Identifying, verifying and running PyTorch modules

## Different code behind one factory name

The job hash covers a factory's name only, so a bank with Tanh in place of GELU trained unnoticed.

- A hash of the factory's source misses the code that it imports, and changes with a comment.
- A hash of `repr(module)` misses everything inside `forward`.
- Chosen: a hash of parameter names, shapes, and random projections of outputs and gradients on fixed
  inputs. The weights get fixed noise, because a layer that starts at zero hides what precedes it. The
  projections are rounded to 2^-16, far above float64's error. This tells apart GELU, its tanh
  approximation, Tanh, ReLU, ReLU6 and LeakyReLU. It was not tested across platforms; a module that
  computes in float32 inside could be refused between them.

The handshake compares the fingerprint, and each coordinator records it for a resume. The model file
holds one taken at the trained weights, so that a later change of PyTorch's initializers does not make a
model unusable.

## `verify` failed on healthy runs

A module's weight gradient is summed in float64 and rounded once per chunk, and the reference cut other
chunks than the silos. A tolerance would have to grow with the run's length, and would accept wrong
runs. The silos' chunks depend only on the table sizes and the batch size, so for these jobs the
reference now cuts the same ones. A 20-step run that 2c5c32f wrote, and failed to verify, verifies.

## Threads

Every process started a PyTorch thread per core. With 3 silos, batches of 1,024 and a 4-128-64 module,
on 32 shared cores, alternating:

| Version | `duotrain local`, 20 steps |
|---|---|
| 2c5c32f | 9, 15 and 7 steps within a 40 s timeout |
| One thread | 1,932, 1,955 and 2,142 steps per minute |
| 2c5c32f with `OMP_NUM_THREADS=1`, once | 1,918 steps per minute, and the same digest |

`torch.set_num_threads` was preferred to the environment variable, which would not reach callers of the
Python API. The API's functions restore the caller's thread count.
