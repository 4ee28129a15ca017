# Committing the gradient, not the updated state

## Problem

The optimizer on shares has 8 rounds for SGD and 22 for Adam, and moves the state to the workers and
back. At `baseline` on `regional`, the server gradient was complete at 184 ms and the new state was
stored at 290 ms. That was hidden behind the banks' backward pass, but fusing the layers makes both
sums arrive together, and the update would then have been in series.

## Options

| Option | Outcome |
|---|---|
| Move only the rounding of the weights into the next step | Hides half of SGD and little of Adam |
| Keep the state in the workers | Workers would need durable state and links to each other |
| Record the state before the step and the step's gradient | Kept |

The model after step N is still a function of record N. The next attempt applies the gradient first,
and starts on it while its parent commits. After a crash it is computed again from the record. The
state is stored early in the step, so only 0.5 MB of gradient is left for the commit to wait on. The
range checks on the gradient still precede its commit. An export now needs one silo as dealer.

The attempt reads its parent's opened payload, not the parent's raw shares, which would be ready
about 7 ms sooner. If one server had used the shares and the other the stored payload, the result
would have been silently wrong.

## Measured

SGD's weights reach the workers 30 to 45 ms after the commit on `regional`, about when the first
activations do. Adam's take 120 ms. Holding the update back until the parent's commit gave 262 steps
per minute against 268, in one run each, which is inside the noise of those machines. So the early
start has no proven gain for SGD; it was not tried separately for Adam.
