# A crash repeated the moves of a completed edition

## Found by

The model-based test of editions.

## Symptom

After a kill just after `get`, renamed episodes briefly left the directory, and renames that the user had made since were undone.

## Cause

The collection completed while the stored list still marked its members for a move.

## Fix

The collection waits for the list to be stored after its moves.

## Cost

One more write of requests.vesna for such an edition.

## Test

`editions::edition_completes_only_when_its_moves_are_stored` in vesna-downloads, and
`edition_model::follower_matches_the_model_through_random_editions`.
