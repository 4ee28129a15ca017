# Where the time goes

## Questions

One machine cannot answer these, because 234 processes would share its 32 cores.

1. How long does the whole main job take after the fixes of 0.4.0, and why do some steps take twice the median?
2. With 200 banks, which messages make the last bank late?
3. What does each change gain there, and do the other profiles keep their rates?

## 200 banks
