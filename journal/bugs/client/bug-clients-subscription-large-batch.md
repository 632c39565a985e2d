# A subscription never passed a batch whose transfer took over 2 s

- **Found by:** a model testing the clients.
- **Symptom:** position 0 after 40 s and 240 MB.
- **Cause:** the silence timeout covered a whole frame.
- **Fix:** any received byte extends it.
- **Test:** `frame_may_take_longer_than_the_silence_timeout`.
- **Cost:** a replica that stops inside a frame is left after up to 4 s.
