# Supervising a local run

## No process may outlive the launcher, even after SIGKILL

| Option | Outcome |
|---|---|
| `PR_SET_PDEATHSIG` in each child | Rejected without a trial. It needs `preexec_fn`, which is unsafe with threads, it fires when the starting thread ends, and it does not reach a silo's own children |
| Each node watches a pipe from the launcher | Rejected without a trial. It adds launcher code to production nodes, and a paused node never reads the pipe |
| One `sh` watchdog leads the nodes' process group, blocks on a pipe, and kills the group at end of file | Chosen |

The test kills the launcher with SIGKILL, SIGTERM and SIGINT while one descendant is paused. The
watchdog ignores SIGHUP, which the kernel sends to an orphaned group that has a stopped member. It
inherits the run's `flock`, so the next launcher cannot start beside the old nodes. Stopping 125
silos with SIGTERM took 1.1 to 2.4 s.

## Ports

Binding port 0 and closing the socket leaves a window in which a concurrent run can take the port,
and the window reopens whenever a node restarts. The launcher instead keeps each port bound with
`SO_REUSEADDR` without listening. Linux then lets the node listen there, and assigns the port to
nobody else.

## Finished, or stopped by a signal

A node exits with 0 in both cases, as service managers expect. The launcher therefore also requires
`finished` in a status file with that process's ID. A finished node is started again after 5 s if
the run is still incomplete: otherwise an orchestrator that dies just after telling the others to
finish would wait for them forever.

## Crash loops

One limit for all exits would either end a fault test that kills a node repeatedly, or let a broken
installation restart for a long time. Exits by SIGKILL, SIGTERM or SIGINT get 100 tries without a
commit, and others get 5. A missing module was reported after 3.1 s.

## Status files

A thread writes them, so a slow disk cannot delay the event loop. A silo's interval grows with the
silo count, to at most 200 writes a second in all, because a local run shares one disk with both
step logs. That limit is a precaution and was not tuned.

## The default worker count

The first rule gave a worker per 2^25 multiplications of the server layers, or per 100 silos. So 100
silos with a small model had one worker, and a median step of 149 ms on 32 cores.

Processor time per step in ms, one run each of 35 to 60 steps with the right digest. All processes
shared 2 cores, which inflates the figures and allows no comparison of the rates on a large machine.

| Job | Workers | Busiest worker | Coordinator | Busiest silo | All processes |
|---|---|---|---|---|---|
| `many-silos`, 100 silos | 1 | 165 | 56 | 21 | 1,227 |
| | 4 | 54 | 55 | 23 | 1,327 |
| | 8 | 32 | 54 | 23 | 1,443 |
| `many-silos`, 10 silos | 1 | 50 | 17 | 23 | 240 |
| | 2 | 39 | 23 | 30 | 328 |
| | 4 | 29 | 27 | 33 | 395 |
| `demo`, 14 silos | 1 | 43 | 24 | 14 | 252 |
| | 2 | 26 | 24 | 13 | 257 |
| | 4 | 18 | 25 | 13 | 282 |

The single worker's time is about the whole step. It is 1.3 to 2 ms per row task, nearly all of it
fixed cost, so the rule now counts tasks in place of silos: a worker per 16. That gives these jobs 8,
2 and 1 workers on 32 cores. Further workers cost processor time, and the rate on 2 cores fell by 4%
to 38% with them, so the limit of a quarter of the cores stayed. It later became
[a third](single-host.md).
