# The original of a redacted episode was offered

**Found by** an independent test of everyday use.

**Symptom.** A listener cut a passage from an episode, and shared the collection. The next edition moved the edit away, fetched the original
again, and offered it.

**Cause.** A regression of [offering later episodes](shared-collection-omits-later-episodes.md): every new file of a shared collection
joined the library.

**Fix.** A file does not join if another download of its content is altered. None joins while the collection's retracted directory holds an
edit of an unlisted file, since the publisher may have renamed and retagged that episode.

**Cost.** Such files need `share add --downloads`. If the edit has been deleted, a new fetch of the episode is offered like any other.

**Test.** `shared_editions::original_of_an_edited_episode_is_not_offered`.
The edit still [leaves the share](next-edition-unshares-an-edited-episode.md).
