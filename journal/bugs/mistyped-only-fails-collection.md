# A mistyped `--only` failed a completed collection

## Found by

An independent test of the clients.

## Symptom

The collection was listed as failed, and `download resume` failed again.

## Cause

The selection was stored before it was checked, and stayed after its refusal.

## Fix

A repeated request is checked against the fingerprints of the listed paths and directories, and refused without any change. Where those are
not stored, resuming discards the refused selection.

## Cost

An optional field in requests.vesna.

## Test

`edition_files::mistyped_selection_leaves_the_collection_completed`.
