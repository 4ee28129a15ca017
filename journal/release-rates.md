# The rates of 0.4.0

## Questions

One machine cannot answer these, because each bank needs its own link and processor.

1. The ratios of [Many slow banks](many-slow-banks.md#results) are of 7e98705e, and 138 source files have changed since. Do they still hold?
2. What do the changes gain that were never timed by themselves? Each is turned off in turn, with 200 banks.
3. What do the fixes of the standbys cost in rate, and in the gap of a takeover?
4. How long does the whole main job take without faults?
