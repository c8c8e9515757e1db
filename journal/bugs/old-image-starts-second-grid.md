# A host that starts from an image of the one-host grid that it once was acknowledges jobs, and they are lost (open)

- **Found by:** an independent check of 0.9.0's known issues.
- **How it showed:** A grid of one host was imaged, and grew to three. That host then started from the image, with both others up. It showed a healthy grid of one, and every job that it acknowledged was lost.
- **Cause:** The image cannot know by itself, and nothing lets its peers or a client show it their later roster.
- **Fix:** none has been tried yet. This is the proposal. A client whose settings name hosts outside a coordinator's roster asks those first. They show their later signed roster, and the image stops for good. An image that is cut off, with old clients, cannot know.
- **Test:** `old_image_starts_second_grid`, which is expected to fail.
