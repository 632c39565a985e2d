# A model's test of compressed images and of shortened history

A model that wrote none of the code read it, and tested 83602b8f as separate processes for about ten minutes. The verdicts are model-labelled. It found no wrong page and no lost one.

## Compressed images

Three page servers of 72 MiB held 9,000 pages, from all zeros through the sizes around one block and the 7/8 limit to incompressible. One writer sent images, small
writes and truncations throughout. After each step, the test read one server directly, at the newest and at earlier positions, and compared each page with its own model.

| Step | Count in each run |
|---|--:|
| A rolling upgrade from 0.2.0, with `compress_images` on | 1 |
| A kill, with the key on, off and on again | 4 |
| A power loss of an ext4 device that reverts half of its unflushed sectors | 3 |
| A full disk, with a kill while it is full; only the second run filled it | 1 |
| A wiped server, and a drain | 1 each |

Two runs checked 68,041 pages, most of them from the disk. No checksum failed, and nothing needed a repair. An earlier run's mismatches were the test's own: it took an absent page for an empty one.

## Shortened history

A server of 52 MiB caught up with a batch of 110,000 temporary files under a lease, and was killed twice meanwhile. It refused the positions that it had dropped, also after
another restart, and the client read them from the other copy. `ok-to-stop` refused to stop that copy. All 7,560 pages checked were right.

It is slow: each step frees room for about 0.5 MB of log, and one follows every 4 s. That batch took about 80 s at a load average of 130, and three such batches were unfinished after 60 s.

Not tested: bit rot in a shared slot, PostgreSQL's pages, and a rebuild from a shortened copy after the log is trimmed.
