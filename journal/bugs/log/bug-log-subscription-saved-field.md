# A frame names an unsaved position as saved

- **Found by:** a model testing the log service.
- **Symptom:** A subscription from past the end got its own start as the end of the saved log.
- **Cause:** The field was raised to the frame's end, also in heartbeats.
- **Fix:** Only a frame that advances raises it.
- **Test:** `subscription_from_past_the_end_names_the_saved_position`. The simulator checks every frame again, and now also
  its start and this field.
- **Cost:** None.
