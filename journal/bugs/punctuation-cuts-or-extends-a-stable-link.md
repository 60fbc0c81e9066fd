# Punctuation cut or extended a stable link's title (ended in 0.3.0)

**Found by** an independent test of the operator's tools.

**Symptom.** `Evening%20news%20(1991)` downloaded "Evening news" with status 0. `[url]…/News[/url]` gave the title `News[-url`.

**Cause.** A word with `%` ended at its first mark, and a word without one never ended early.

**Fix.** One function, `read_piece`, reads both. The marks that URL encoders leave belong to the title, brackets and symbols end it, and a
link whose end is uncertain is refused.

**Cost.** `Evening%20news,listen`, without a space, is refused.

**Test.** `decoded_punctuation_does_not_cut_a_title` and `markup_does_not_extend_a_title` in `content_link::stable`.

**Regression.** An independent test of this fix found that `#radio` after a title of one word, and `&nbsp;`, `,5` or `:-)` after an encoded
one, joined the title. They end it again: `rest_of_a_message_does_not_extend_a_title`.

That first cut typed titles such as `Show - Part 2` to `Show`, which opens another collection. They are read whole again, so a remark such
as `- listen` after a link that is given alone, with a title of one word, still joins the title. That link then opens nothing
(`known_issue_remark_joins_a_title_of_one_word`). No parser can read both: `KEY/News - listen` is also the typed link of `News - listen`.
Refusing both would break typed links that the manual allows, and would open nothing either.
