# A link's name was cut, or joined with the next word

**Found by** an independent test of the operator's tools.

**Symptom.** `Dr.Zhiv` and `ago.mp3` on two lines gave `Dr.Zhiv`. `news.ra` and `example.org` gave `news.raexample.org`.

**Cause.** Any 3 to 16 characters after a dot were an extension, and no two were.

**Fix.** The parser knows the library's extensions. After an unknown or two-letter one, the name is dropped if the next word may continue
it.

**Cost.** Such a file is saved under its source's name.

**Test.** `content_link::tests::name_is_neither_cut_nor_extended`.
