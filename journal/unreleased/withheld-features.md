# Two withheld sets of features

Both are in the history, and neither is in the product. `git diff BASE COMMIT` gives each as a patch.

## Bins, GELU, residual blocks and row weights: 14da092, on 4ed505b

In eight jobs on real processes, `verify` matched, and `predict` was within 1.7e-5 of PyTorch. An independent test then found these faults.
Distances are from PyTorch, relative to the weights' movement in training.

| Fault | Evidence |
|---|---|
| Row weights of 1e-4 pass if one row reaches `max_weight / 256`, and give a wrong model | 0.088 with Adam; 0.62 with a private focal loss |
| The private minimum of 100,000 rows counts rows of weight 0 | From reading |
| All-zero weights give an untrained model without a message | One run |
| Unexplained distances in private jobs with bins and weights | 0.10 for an Adam warm start; 0.019 for `mse` with 256 bins |

Bins, GELU and residual blocks matched PyTorch in jobs with silo weights. With bins at the servers, the logit margin of the metric bounds had to widen: 6,505 of 20,000
rows lay outside it. A deep private job without bins still had 98 rows outside, of which only their own banks are warned.

## Certificates of a bank's CA, encrypted keys and certificate reload: adad425, on 4e0cdbd

It also disables core dumps, slows a silo's dialing and reads nested cgroups. A run with two CAs and encrypted keys matched the reference.
It is now in the product, after [its independent test](../certificate-reload.md#the-independent-test).
