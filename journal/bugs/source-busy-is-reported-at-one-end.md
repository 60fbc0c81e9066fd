# A busy source reported no break, and was busy with two downloads

## Found by

An independent test of routes and transfers.

## Symptom

Downloaders reported `source_busy`, and their source nothing. The control, with two downloaders, was refused too, although the manual says
about four.

## Cause

Refusing a circuit raised no event, also if it was running.

The source counts downloads by adding the weights of their circuits. It counted a closed circuit, whose `Close` has the weight 1, and an
opening one as whole downloads. It left out the candidate's own weight. A downloader also gave an untried circuit up to a whole weight
beside its others.

## Fix

Every close by the source goes through `Upload::abort`, which reports it. Only open, opening and refused circuits count, each with its true
weight. An untried circuit gets at most an equal share of its download's weight. That still left three downloads refusing each other's
further routes, so a new or refused circuit now counts only if it has a whole weight, and the sum must reach four.

## Cost

In a crowd, the source has an event for each refusal. An untried circuit has a lower weight for its first round trip.

## Test

`busy_source_reports_each_break_that_its_downloaders_report` (0 of about 130 before) and
`source_is_not_busy_with_up_to_three_downloads_of_a_file` (failed with two downloads).
