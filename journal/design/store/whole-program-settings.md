# Compiler settings and huge pages

## Problem

A worker's profile is flat, so a setting that touches all code may gain more than any rewrite. Earlier trials ran one build after the other, with 5% of noise, and found nothing.

## Method

Two one-core servers held the two copies of every shard, at an eighth of the full-rate burst with TLS and `--policy age:0.8`. Each ran one build of b4d03ad8, and they exchanged CPUs
twice a second. So they had the same log, the same images and the same disturbances. Clients move reads to the faster one, so busy time is adjusted to equal reads at 20 us each.
The builds changed sides after each run of 22 s. The CPU was a 2.1 GHz Xeon, beside other work, with 0-7% steal.

## Results

| Setting | Busy time, relative to the release build | Cost | Verdict |
|---|---|---|---|
| Profile-guided optimization (PGO) of our crates | 0.948, 0.939, 0.937, 0.923 | A second build, and a training run | Not in the default build |
| Fat LTO, and one codegen unit for our crates | 0.966, 0.982, 0.978, 0.972 | 20 CPU minutes instead of 27, but most of them on one core. The program has 36 MB instead of 56. | `--profile production` |
| The program's code on huge pages | 0.985, 0.992 | It could not be [released](page-server-memory.md). | No |
| Huge pages for glibc's heap | 0.997, 0.991 | [Longer faults](page-faults.md) | No |

PGO was trained on the workload that it was timed with, so others gain less. It also made an image 4 to 6% cheaper. It was not combined with fat LTO, and the clients and the log were not timed.
[A later attempt](worker-cpu.md) got a part of its gain in the source, and timed more settings.

## Why the repository holds no profile

`cargo build --release` could use a stored profile only through a `rustc` wrapper, since a relative `-Cprofile-use` does not resolve for dependencies. That profile had 3.6 MB. It names a function by a
hash of the compiler's version and the crate's metadata, and a private one also by the number of its codegen unit. So a new toolchain, a version number or a moved function would silently end the gain.

The profile was made as follows, with `RUSTC_WORKSPACE_WRAPPER` adding the flags:

1. Build with `-Cprofile-generate`, and run `bench` with `LLVM_PROFILE_FILE=DIR/%p.profraw`.
2. Make each server call `exit`, which writes its counters. A preloaded library did so in a forked child. Continuous mode (`%c`) wrote files that LLVM 22 refused as truncated.
3. Run `llvm-profdata merge --sparse`, of the compiler's LLVM version, and build with `-Cprofile-use`.

A pipeline that builds released programs could do that each time. It should also train on PostgreSQL's redo and a real disk, or their branches count as cold.
