# One program for the plain run, the dealer and the servers

## Problem

A layer must be written once and run by three parties, one of which (the dealer) should send most of
its material before the step's inputs exist. The starting design dealt one correction per product,
and a weight gradient's correction (65,793 words) would have gone out once per chunk of rows.

## Options

| Option | Result |
|---|---|
| Compile the model to a tape of operations and interpret it three ways | Not built. It is a second language, and an auditor would read the interpreter and not the step |
| Straight-line coroutines, with the dealer run when its inputs are known | Simple, but all material is on the critical path: 7 of the 11.7 KB that a row uploads do not depend on the row |
| Straight-line coroutines, with the dealer run early on deferred arrays | Kept |

## Decision

A shared value is `share 0 + share 1 + offset`, and the dealer holds the offset. A product leaves an
offset, and linear operations carry it along. It is dealt only when the servers must open the value.
Three savings follow without special cases:

- `x @ w + unit @ b` deals one tensor, not two.
- A value that goes to its owner deals nothing, because the owner adds its own offset.
- The offsets of all chunks' weight gradients add up in the silo and go out once.

On the dealer, whatever depends on an input or on the weight mask is a `Deferred`, which has a shape
but no value yet. So the dealer runs the whole program a step ahead, and sends the rest in one
message per input.

Each task has a primary server, which gets all of the task's material, and a secondary, which gets
only a seed. Tasks alternate. The starting design alternated per tensor, which needs two messages
per phase. For a reveal, the secondary sends its share under a pad that the owner knows, and the
primary forwards the sum. The bank downloads one tensor and not two (16.8 MB per step in place of
33.6 on 64-bit words), for one more round between the servers.

The starting design gave each tensor its `fraction_bits`. Here tensors carry no scale, and
`nn/server/scales.py` plans all scales statically, because the same plan must also prove the bounds
([overflow](overflow.md)).

## What went wrong

- The first version refused a product of two owned tensors. The bias gradient of the last layer is
  one (`unit.T @ loss_gradient`), and so is every weight gradient without a hidden layer. It is all
  offset, and costs the servers nothing.
- Folding an offset into the mask looked as if it would save a dealt word for every opening. It only
  does where the servers never use their shares of the mask, that is, where the other factor is
  owned. `mask_for_owner` is that case.
