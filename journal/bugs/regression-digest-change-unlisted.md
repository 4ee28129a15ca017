# The changelog omitted a common `mse` job with a new digest

**Status.** Fixed.

**Found by.** An independent test.

**Symptom.** A default `mse` job with silo layers and two server layers had another digest than with 6bd944d.

**Cause.** That shape needs the wide update, and the changelog's examples omitted it.

**Fix.** The changelog lists it.

**Cost.** None.

**Test.** None, because only the changelog changed.
