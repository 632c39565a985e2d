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

`docs/benchmarks.md` has the current figures.

| Gap | Cause | Change | Result |
|---|---|---|---|
| `get-page` took 68 ms with TLS, and 12 ms without | AWS-LC seeds its generator from CPU jitter, once in each process. The first guess had included a delayed ACK. | Build it to seed from the kernel, in `.cargo/config.toml` | 19 ms. `cargo install --git` ignores that file, and keeps the delay. |
| A pipelined append cost 13.7 us of CPU in Python, and 2.6 us in Rust | Guess: releasing the GIL and setting a timer in each call | Poll once before blocking | 11.2 us, which is within the noise. The rest is probably the hop to the writer's thread. |
| A pipelined page costs 1.6 to 2.8 us more with TLS | Decryption, and rustls's copies | Shared receive buffers (`../client/client-reads.md`) | No change when pipelined. See "The record layer" below. |

Python reads run on a runtime that the calling thread drives, so a single read costs what it costs in
Rust. Writers have a background thread, because a submitted batch must be retried between calls. That
adds about 100 us of CPU to a lone append.

## The record layer

For a lone read, rustls's buffered interface cost a worker 2.3 to 3.2 us, and AES-GCM only 1.0 to 1.2. It allocates and
copies each record that it sends, copies each one that it receives several times, and its state is cold and behind a lock.

| Option | Result |
|---|---|
| Another cipher suite | AES-128-GCM already came first, and runs on AVX-512 with VAES. |
| Kernel TLS | Not tried: the test machines' kernel has no `tls` protocol. |
| rustls 0.23's unbuffered interface | Not built. Its source still allocates and copies each record. 0.24 is not released. |
| rustls's kernel interface, with our own framing | Kept. `../store/socket-cpu.md` has the gain. |

rustls still runs the handshake, checks certificates and derives every key. AWS-LC encrypts, with the same key type that
rustls uses, which refuses a nonce that does not increase. Our part, `transport/src/tls_session`, parses record headers,
counts records, and sends and obeys `KeyUpdate` and alerts. It is tested against rustls's own record layer in both roles, and
with modified, repeated, missing and oversized records. Python's OpenSSL also connected in a benchmark. It has had no
security review. It refuses session tickets, which no node sends, and a `KeyUpdate` that is split over records.

## Connection parameters

Connections use TLS 1.3 with AES-GCM, and no session resumption. Each direction changes its key after 2^24 records. A connection is
checked for expiry only when it opens. If a changed credential file is invalid, a process logs a warning and keeps the previous one.

The transport checks the role of every frame before a server sees it. A request type that names no role is for nodes only. Nodes and
admins may use a third of the reserved file descriptors.

## AES-GCM on Zen 3

A profile of the rated load on Zen 3 had AES-GCM at 0.84 of the load threads' 9.9 cores and 0.99 of the workers' 14, in 128-bit code. AWS-LC has vector AES only for
AVX-512 (aws/aws-lc issue 2283), and ring only for AVX2. ring also works only in place, so it needs a copy. On the Intel VM, in ns for one record, with that copy:

| Bytes | ring: seal, open | AWS-LC: seal, open |
|--:|---|---|
| 52 | 142, 140 | 162, 136 |
| 8,212 | 1,151, 1,091 | 717, 753 |
| 16,384 | 2,148, 1,963 | 1,223, 1,309 |

So neither library is best everywhere, and `keys/cipher.rs` takes ring on CPUs with VAES but no AVX-512. One test compares the two on every CPU. ring's key does not
refuse a repeated nonce, so there the sequence number alone prevents one.

The same profile had 0.44 and 0.38 cores in the library's 128-bit CRC: our AVX2 code took only inputs of exactly one page, and a frame has 16 bytes more. It now takes any long input.

**The two gains were not isolated.** With both, the load threads' time for a read in the absorb workload's burst was 31.8 to 35.3 us in four runs on one VM, and 37.5 in one
run without them, which had far more steal. On two other VMs it had been 36.0 to 38.7.
