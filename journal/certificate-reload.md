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

## Limits

Addresses are not reloaded: they also determine the listening socket, the placement and the data path.
