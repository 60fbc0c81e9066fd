# An invite survived a step of the clock at a restart

## Found

An independent test of the links. An invite stayed open although its node was killed and restarted with a clock that had gone back by
more than 10 minutes.

## Cause

The latest clock that an open invite has seen was saved only with other changes, hourly, and at a stop.

## Fix

It is saved every minute. Cost: one write of the list of friends a minute while an own invite is open, which is a day at most.

A clock that stands still while the node is off cannot be noticed.

## Test

`test_invite_expires_when_the_clock_goes_back_across_a_kill` in `tests/nat`. On 8441465, the advanced clock was not stored in 150 s.
