# `vesna stop` lost the hits that were on their way

## Found by

An independent test of the operator's tools.

## Symptom

A relay with 20 searches a second exited 0.03 s after `stop`, and after 2.5 s on SIGTERM, as the manual says of both.

## Cause

Only the signal handler called `drain`.

## Fix

`POST /api/shutdown` drains, unless a wipe has begun.

## Cost

`stop` takes 2.5 s while the network is searching.

## Test

`operator::stop_lets_the_hits_of_running_searches_pass`. On fb2d487: "the relay did not drain".
