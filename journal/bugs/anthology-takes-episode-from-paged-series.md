# An anthology took an episode from a series that needed pages (a limit of the design)

## Found

An independent test of search. A series of 20 had a false gap at the episode that another holder had in an anthology of two.

## Cause

The anthology's hit came in the first round, and pages exclude known files. So the series' holder never sent its name for the file.

## Fix

The first page that asks for all matches does not exclude the files that holders of few matches sent, up to 24. The format is unchanged,
and the filter says less about what the searcher has found.

Cost: a search with pages gets those hits twice.

What stays open: the name is still missed if that hit is lost, beyond 24 such files, or if the anthology needs pages too and its hit comes
a round earlier. Asking again for every file would double the hits of every series.

## Test

`only_the_first_page_asks_again_for_the_files_of_holders_with_few_matches`. Before, the first page excluded the file.
`known_issue_file_of_an_earlier_page_gets_no_second_name` shows the rest.
