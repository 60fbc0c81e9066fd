# A line break cut the title of a link without a checksum

**Found by** a review of the [grammar of links](../link-grammar.md).

**Symptom.** `vesna:KEY/Radio`, with `Free` on the next line, opened the programme "Radio". So did `Evening%20ne` above `ws`.

**Cause.** Nothing tells such a link from a whole one above a sentence, and the parser chose the sentence.

**Fix.** It refuses the link if a single line break and a word follow that could continue the title. An empty line, a list number, an address, another link and a Russian sentence are still text.

**Cost.** A whole link of release 0.2.1 or earlier is refused directly above an English sentence, and must be pasted alone.

**Test.** `content_link::tests::title_without_a_checksum_may_be_decoded_and_is_refused_if_it_seems_cut`.
