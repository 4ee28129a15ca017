# One address per server, and outbound proxies

The design is that of commit 05ad4cc, which was never released. The [last section](#what-the-port-changed) has what differs today.

## Problem

With eight workers per server, a bank had to open 18 ports, and each added worker needed a firewall
change at 14 banks. Many banks allow outbound traffic only through an HTTP proxy, to port 443.

## Options for one address

Only the chosen one was built.

| Option | Assessment |
|---|---|
| Relay through the coordinator | Undoes the sharded data path, and puts a Python process on every byte |
| One listener that passes sockets to the workers | Works on one machine only |
| A proxy that terminates TLS | It would hold the server's key, and nodes could not see the client's certificate |
| **Chosen:** HAProxy, routing on the TLS server name | Stock software without a key. nginx can do the same, but Debian ships its stream module separately |

The consortium file keeps each process's own address and gains `public_address`. Listing only the
public address would hide the private network, but placement needs to know which workers share a
machine, and the proxy's configuration would need a second source. Two private networks can use the
same addresses, so "the same host" compares the public host too. Without that, two servers with
workers on `10.0.0.2` would have been tuned as if they shared a machine.

The server name is a hash of the process's own address. `worker-3` would be easier to read, but two
concurrent runs behind one port would both have a `worker-3`. The name is a subdomain of the public
host, because firewalls filter on it.

## Which connections use `HTTPS_PROXY`

| Rule for loopback addresses | Assessment |
|---|---|
| Always through the proxy, unless `NO_PROXY` lists them | The deployment guide would stop working on one machine that has a corporate proxy set |
| Never through the proxy | Nobody could try a proxy on one machine |
| **Chosen:** only if the proxy has a loopback address too | A remote proxy cannot reach this machine's loopback interface anyway |

A local proxy may forward to a remote one, so `local` also clears the variable for its nodes.

A refusal does not stop a node: a proxy's policy or directory service can fail for a while, and a
stopped bank stops the run. The node retries every 5 to 10 s instead of every 50 ms, which with 18
connections would be several hundred denied requests per second in the bank's proxy log.

The standard library reads the variables and matches domains. It has no CIDR ranges and no
asynchronous CONNECT, so those two are ours.

## Cost

`Endpoint.probe` over loopback on four shared cores of an AMD EPYC machine. Each cell has three
rounds in turn, each the median of 20 probes.

| Path | Round trip, µs | Gbit/s | The proxy's CPU seconds per GB |
|---|---|---|---|
| Direct | 45, 47, 68 | 9.1, 8.4, 5.9 | |
| HAProxy 2.6, default 16 KiB buffers | 160, 231, 232 | 8.1, 6.3, 5.7 | 0.57, 0.68, 0.69 |
| The same with `splice` | 179, 202, 203 | 6.7, 6.5, 6.7 | 0.46, 0.46, 0.48 |
| 256 KiB buffers | 213, 215, 218 | 5.2, 6.6, 6.0 | 0.43, 0.49, 0.48 |
| Squid 5.7 | 193, 208, 215 | 7.7, 6.5, 6.0 | 0.68, 0.74, 0.74 |

The first configuration had 256 KiB buffers, on the guess that small ones would limit the rate. They
do not. Large buffers and `splice` save about a quarter of the proxy's CPU time, but each is one more
queue that an urgent message cannot overtake, so the configuration keeps HAProxy's defaults.

## What the port changed

**Only banks use either proxy.** In 05ad4cc, the other server also connected through the public address. On separate machines that gave
166 to 185 steps per minute against 411 to 455, with every round between the servers crossing the two proxies. A server now ignores both the public address and
`HTTPS_PROXY`. The price is that the two servers must reach each other's own addresses, so those must differ. That also removed the
comparison of public hosts from placement.

The router now also applies [reloaded addresses](certificate-reload.md#addresses).

The target is a cost of at most 15%. These are steps per minute on the emulator's `regional` links, in alternating runs with the
reference's digest, from `benchmarks/emulated_job.py --haproxy` with HAProxy 2.6. The 32-core machine was busy, with a load average of 15 to 85.

| Job | Direct | HAProxy | Median ratio of a pair |
|---|---|---|---|
| 14 banks, batch 4,096, 4 workers | 285, 141, 336, 303, 164 | 214, 205, 278, 217, 170 | 0.83 |
| 4 banks, batch 1,024, 2 workers | 316, 293, 255, 324 | 261, 286, 268, 327 | 0.99 |

The direct runs alone differ by a factor of 2.4, so this neither shows nor excludes the target for 14 banks. That needs separate machines.
With 14 banks, each HAProxy used about 65 ms of CPU time per step, and TCP retransmitted four or more times as many segments. The emulator dropped none, so a late acknowledgement on the busy machine is a guess at the cause.

Tuning was tried again with 4 banks. 256 KiB buffers gave 270, 335 and 133, and `splice` gave 307, 201 and 319. Each saved about 15% of the proxy's CPU time, and neither showed
a gain in rate, so the configuration keeps HAProxy's defaults.
