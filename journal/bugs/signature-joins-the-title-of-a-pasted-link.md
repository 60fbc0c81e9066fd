# A signature joined the title of a pasted link

**Found by** an independent test of the page.

**Symptom.** A stable link with "Sent from my iPhone" below it was looked up with those words in its title.

**Cause.** A text input turns line feeds into spaces, so the node took the line for a typed title.

**Fix.** Every text input pastes such a message with line separators, which the parser reads as line feeds.

**Cost.** None.

**Test.** "a signature below a stable link does not join its title" in the browser. Before, the listing did not have the title.
