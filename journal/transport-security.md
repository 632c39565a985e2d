# Where roles are checked, and what TLS costs

## Roles

Every request type must be refused to a role that is too weak, in two servers whose request types
keep growing. A check in each handler fails open when somebody forgets it. So the transport checks
each frame before a server sees it. The macro that defines a control method also registers its role,
and any other frame kind is for nodes only. One test walks that registry for every role and both
servers, and another pins the methods that readers and writers may call.

The role and the cluster id are a DNS name in the certificate, which rustls can match without an X.509
parser in the servers. A role in the configuration file would need a restart for each new client.

The handshake runs on the listener's thread, and the socket then moves to its worker, so a refused
peer costs a worker nothing.

A certificate shares a file with its key, because two files cannot be replaced together. Revocation
is a rotation of the authority. That is heavy, but needs no list to be kept fresh on every node.

## The gaps between interfaces

`docs/clients.md` has the current figures.

| Gap | Cause | Change | Result |
|---|---|---|---|
| `get-page` took 68 ms with TLS, and 12 ms without | AWS-LC seeds its generator from CPU jitter, once in each process. The first guess had included a delayed ACK. | Build it to seed from the kernel, in `.cargo/config.toml` | 19 ms. `cargo install --git` ignores that file, and keeps the delay. |
| A pipelined append cost 13.7 us of CPU in Python, and 2.6 us in Rust | Guess: releasing the GIL and setting a timer in each call | Poll once before blocking | 11.2 us, which is within the noise. The rest is probably the hop to the writer's thread. |
| A pipelined page costs 1.6 to 2.8 us more with TLS | Decryption, and rustls's copies | Shared receive buffers (`client-reads.md`) | No change when pipelined. Kernel TLS and rustls's unbuffered interface were not tried. |

Python reads run on a runtime that the calling thread drives, so a single read costs what it costs in
Rust. Writers have a background thread, because a submitted batch must be retried between calls. That
adds about 100 us of CPU to a lone append.
