# An ID3v1 title that was cut inside a character withheld its file

**Found by** a test of the review of metadata.

**Symptom.** A new file needed a review for the comment `Interview Interview InterviewĂ`, which was the ID3v1 copy of its title in UTF-8.

**Cause.** An incomplete UTF-8 sequence at the end of a value was removed only after another non-ASCII character, since it may be an 8-bit
letter. So the copy seemed to be a second title.

**Fix.** A value that fills the 30 bytes of an ID3v1 field is also compared without that sequence.

**Cost.** Up to 3 bytes of such a value are not compared. If it is the file's only title, they are still shown as 8-bit letters.

**Test.** `id3v1_title_that_is_cut_at_any_byte_of_utf_8_is_not_flagged`.
