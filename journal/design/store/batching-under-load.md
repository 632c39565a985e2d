# A loaded worker leaves requests in their sockets

## Problem

With 192 clients, one core failed reads at three quarters of the rate that it answered when it was offered more. A lone read costs a receive and a send,
11 us, and a page only 3 us. So a worker must batch to pass about 70,000 reads a second, and three things prevented it:

1. **The window limited a turn.** A client's share of the reply memory falls to a few pages when 192 are active. It also capped each turn, although
   a cached page's reply leaves at the end of the turn and takes no share.
2. **The rest of the queue then counted as a backlog,** which got one turn for 64 first turns. Those clients waited 100 ms and were refused, while the others were served one read at a time.
3. **Every request was received on arrival,** so a connection with four queued reads had paid for four receives.

## Decision

| Change | Why it is safe |
|---|---|
| A turn takes up to 16 pages whatever the window, as long as the store answers them at once | Only for an established client whose socket has taken all its output. Reads that wait for the disk still count. |
| A backlog gets a turn after 64 pages of first turns, not 64 turns | Lone reads keep their priority. |
| Established connections receive, in order, only while fewer than 32 clients wait for a first turn | The wait counts as the first request's queue delay, so the refusal after 100 ms still applies. One connection passes in every turn, for control requests. |

The batch size now follows the load without a timer: the longer a pass over the clients takes, the more requests each socket holds. Below saturation no connection waits.

Not built: pausing a connection until its own turn has passed. It also gives one receive for each turn, but a request then waits up to two passes instead of one.
