# 260 waiting commands blocked the API

## Found by

An independent test of search, the command line and the API.

## Symptom

With 260 `get --wait` commands, `status` hung for 36 s, and 99 of the commands failed.

## Cause

The limit of 256 connections, which is meant for other users of the computer, counted the owner's too. An event stream never ends.

## Fix

That limit counts only connections without a token. There are at most 1,024 in all, and the 385th event stream is refused with `busy`, which
leaves room for short requests.

## Cost

The API can hold 1,024 descriptors, of the 4,096 that the node asks for.

## Test

`clients::waiting_clients_lock_nobody_out`. On fb2d487, the request after 256 streams times out.
