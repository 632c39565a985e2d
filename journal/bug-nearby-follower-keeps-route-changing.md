# A client beside a follower changed its route for ever while the link to the leader was congested

- **Found by:** a model testing the clients.
- **Symptom:** Round trips to the leader's site took 0.6 to 0.9 s. `get_saved_position` failed after 10 s, and a small append had no acknowledgement after 30 s.
- **Cause:** The nearby follower answered at once, so the client took the delay for a partition. Every route crossed the same queue. The client left each
  after 0.6 s, and sent its requests again.
- **Fix:** The count of reports after which the route changes doubles whenever every route has failed, from 4 up to 64. It is 4 again after 2 s without a report.
  The first attempt on each route is as short as before.
- **Test:** `route_changes_back_off_only_after_every_route_has_failed`.
- **Cost:** A partition that begins while every route is slow, or within 2 s of that, takes up to 7 s for each route change.
