# An episode that was withdrawn after its retraction returned

**Found by** a review of the sharing of later editions.

**Symptom.** A listener withdrew and deleted an episode in `Title (retracted)`. A later edition listed it again, and it was offered.

**Cause.** Only a withdrawal inside the share stopped later editions from joining the library.

**Fix.** One in the share's retracted directory does too.

**Cost.** Later episodes then need `share add --downloads`.

**Test.** `shared_editions::episode_that_was_withdrawn_after_its_retraction_does_not_return`.
