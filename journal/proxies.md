# One address per server, and outbound proxies

This entry describes commit 05ad4cc, which was never released. Its paths and links refer to that commit.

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
