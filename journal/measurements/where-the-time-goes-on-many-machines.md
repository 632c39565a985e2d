# Where the time goes on many machines

## Questions

One machine cannot answer these, because its nodes share one disk and have no links.

1. Does month-end hold for its whole 26 minutes with 150 GB on real disks, while a page server crashes, another is destroyed and
   the log leader crashes? The smallest cluster is the one whose disks hold two copies.
2. At the full rates, which machine reaches a limit first, and which limit? The suspects are the log leader's link, the relays, and
   one slow page server that slows every writer.
