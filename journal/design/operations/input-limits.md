# Descriptors and extreme input

**Descriptors.** Idle connections took every descriptor, and the next directory listing ended the replica. Counting
connections needs an estimate of everything else that the process opens, which depends on workers, TLS and the archive.
The kernel assigns the lowest free number, so the socket's own number is an exact and free measure, and admission uses
it. Moving a socket between runtimes had to stop changing that number. Without TLS there are no roles, so nodes and
commands set a bit in the preamble. The first release reads it as a high version number, and accepts.

**Durations.** humantime 2.4.0, the newest, panics when its terms add up to `u64::MAX` seconds and exactly 10^9 ns. Releases
abort on a panic, and another library would change the accepted grammar, so it gets one term at a time. A cap of 1,000
years makes all later time arithmetic safe. A first version deserialized an `Option<String>`, which changed the postcard
encoding of replicated overrides. The new fuzz test caught that.
