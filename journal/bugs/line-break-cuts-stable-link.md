# A line break cut a stable link's title

**Found by** a review of the known limits.

**Symptom.** `…/Evening%20ne` and `ws` on the next line opened or followed the link of "Evening ne".

**Cause.** A word on the next line was always taken for text of the message.

**Fix.** If the title ends in a Latin word, and the next line starts with what may continue it, the link is refused as damaged. A
capitalized word, a list number and anything after an empty line are still text.

**Rejected.** Encoding the last letter would remove all doubt, but change the text of links that listeners already have.

**Camel case.** The last inner capital of a title is printed encoded, as in `Radio%46ree`. Both spellings are the same link.

**Open.** A break before an unencoded capital, as release 0.2.0 printed it, cannot be told from a signature on the next line, and still cuts
(`known_issue_line_break_before_an_unencoded_capital_of_a_title`). A key of release 0.1.0
has no checksum, and cannot get one.

**Cost.** A valid link is refused if the next line starts with a word in lower case.

**Test.** `content_link::stable::tests`, with a break at every position.
