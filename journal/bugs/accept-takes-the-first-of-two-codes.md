# Accepting took the first of two codes

## Found

An independent test of the command line. A chat with a revoked code and its replacement was accepted, and the revoked one was dialed.

## Cause

The parser stopped at the first code.

## Fix

A text with two different codes is refused as `several_invites`. A quoted repeat of one code is not.

## Test

`invites::a_text_with_two_different_codes_is_refused` in `vesna-link/tests/virtual_time`. Before, the first code was returned.
