# Page faults on array temporaries

## Problem

A step allocates and frees many NumPy arrays of 0.25 to 4 MiB. glibc returns such memory to the
kernel, by `munmap` or by trimming the heap, and the next array page-faults it in again. glibc raises
its mmap threshold by itself, but it still trims the heap when a few large arrays are freed together.

## Measurement

Eight results of `a + i` are created and freed together, 100 times, on one core of a Zen 5 virtual
machine. Each cell is the cost of one array in three alternating runs:

| Array size | Default | Page faults | `tune_allocator()` | Page faults |
|---|---|---|---|---|
| 256 KiB | 166, 180, 140 us | 60 | 9, 9, 13 us | 0 |
| 1 MiB | 647, 733, 502 us | 252 | 34, 33, 28 us | 0 |
| 4 MiB | 1,740, 1,969, 1,231 us | 509 | 182, 180, 154 us | 0 |

A page fault costs over 2 us here, so faults took 8 to 20 times as long as the arithmetic. This
pattern is the worst case; the gain in a whole step is smaller.

## Decision

`tune_allocator()` sets the mmap threshold to 32 MiB and the trim threshold to 256 MiB through
`mallopt`. The cost is that a process can retain up to 256 MiB of freed memory at the top of its
heap, though never more than its own peak. It is an explicit call, not an import side effect, because
it changes the whole process.

Output parameters and a buffer pool would also avoid the faults. They were not built, because they
would put buffer lifetimes into the protocol code.

## Later: huge pages

On Zen 3, the rates of single runs [showed no gain](single-host.md#what-failed) from huge pages, but they varied by 14%. In
[simultaneous runs](processor-time.md#method) on an Intel machine, `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` saved 3.2% and 3.5% of a step's processor time.

An operator starts a node, so it cannot rely on that variable. `tune_allocator()` instead extends the heap by 128 MiB of untouched
address space and calls `madvise` on it. That saved 2.3%, and a step's page faults fell from 323 to 17. A heap that grows further uses small pages for the
rest. The request has an effect only where transparent huge pages are set to `madvise`; with `always`, the heap has them anyway.
