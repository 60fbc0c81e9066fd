# Presenting a search

## Problem

`vesna search` printed each file at its first hit, so `--json` always showed one source, and no order was possible. The count in
the page rose with every repeated hit and with the node's own copy. An incomplete list, an empty one and an offline node all
looked alike. Scripts expect each line to be a file, and each file to be printed once.

## When to print

| Option | Verdict |
| --- | --- |
| Print again when a count grows, as the API does | A series on nine holders would print most episodes several times. |
| A last line with the state | `jq .hash` would print `null`. |
| Print at the timeout | Adds up to 10 s to every scripted fetch. |
| **Print when the protocol has judged the list, with `is_complete` on each line** | Chosen for `--json` and terminals. The first line comes after 3.5 s at the earliest. |
| **Print within 0.1 s** | Chosen for plain text in a pipe, which shows no count, so that `search \| head -1` stays fast. |

`--more` repeats the words instead of naming a search ID. A script needs to parse nothing, and the node keeps the text only as
long as the protocol keeps its terms.

On 11 local nodes without load, nine of which held the same 300 episodes, one `search --json` printed all 300 in order and ended
after 18.8 s. Piping that into `get -` saved them in 10.6 s (debug build, one run).

## Counts

The searcher counts distinct tickets for a hash within one query, and the node takes the highest count of any query. Adding them
up would count a holder again in each round. In the run above, 22 episodes showed all nine sources and 83 showed one, because
each holder sends only its share of a page. So the count is a lower bound for a series, and a forger can raise it to the cap of
99 with fresh tickets. The page calls it a claim, and does not rank by it.

## Suggestions

Dropping each word in turn and searching again would find the culprit for certain. But a third of all searches match nothing,
so that would multiply the flood, and the related queries could be linked. The node uses only text that it already has, and
often has nothing to say.

## Errors

The page chose its text by the HTTP status and the form that was open, and showed the cause in English below. A string code at
each call site would have been the smallest change, but no test could list the codes or their parameters. Each feature now has
an enum, whose variant and fields are the reason and the parameters, and one test reads those enums and both catalogs.
