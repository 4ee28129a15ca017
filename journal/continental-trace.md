# Tracing the step of `continental`

## Questions

`continental` takes 720 to 1,030 ms per step, and its links allow 445 to 550. One host cannot show why, because its 78 processes would share 32 cores.

1. Which chain of messages sets the step time?
2. The server machines are a fifth busy, but each has two single-threaded workers on 8 cores. Are the workers the limit? Then 16 workers on the same machines would be faster.
3. After the fixes, what does each gain by itself, and what limits `regional`?
