# Reloading certificates

## Problem

In 0.2.0, a node read the consortium file once, so rotating one bank's certificate restarted both servers.

## Options

| Option | Assessment |
|---|---|
| Reload on SIGHUP | Not built. An operator would have to signal every worker, and a silo its children |
| Check the file at each handshake | Not built. It puts disk access into the event loop, and a removed certificate would keep its connections |
| A thread that polls once per second | Chosen. It builds new TLS contexts, and the event loop swaps one reference |

The running consortium is the base, and only the certificate lists are copied into it. So a reload cannot change the run table or the parties.
A file that is cut between two `[[silos]]` tables is valid TOML, and is refused for its parties; a test tries every prefix of a file.

Connections with a removed certificate end at once. Otherwise a stolen key would stay usable, and a wrong file would show only at a later restart.

At first, a silo's restarted child process read the file itself. While the file was half-written, it would have fallen back to the
certificates of the silo's start. The silo now passes its current ones.

## Addresses

The first version left them out, because they also determine the listening socket, the placement and the data path.

| Option | Assessment |
|---|---|
| Replace the node's consortium | Not built. A silo and its children, which poll at different times, could derive different data paths |
| Map each initial address to the process's current one in `net/proxies/routing.py` | Chosen. No caller changes, and only the next connection attempt differs |

Open connections stay, because their certificate authenticates them and their address does not. Placement may be stale until a restart, which costs only speed.

## The independent test

Its first version, commit adad425 on 4e0cdbd, was withheld until this test, although a run with two CAs and encrypted keys had matched the reference.
The test ran on real processes, on a busy machine.

- **One hang was the test's.** It waited for the helper to refuse the removed certificate. If the orchestrator refused first, the bank closed
  both connections, and the helper had nothing to refuse. The version that accepted either coordinator's refusal passed 24 of 24 runs, and the test now accepts any node's.
  A first guess, that the polling thread could miss a write, found no such interleaving.
- **42 rotations under load** in three runs, with two CAs and encrypted keys: both servers and both banks, new keys and renewals, files installed in random order, with
  and without an overlap, and killed child processes. No node exited, and the history checker found no violation.
- It found [four faults](bugs/certificate-installation.md), which are fixed.
