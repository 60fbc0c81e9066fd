# Closing a dialog promoted a fallback entry

## Found

A check of the page for a fault that a test had found in `friend verify`.

## Cause

The page verified the friend before it asked about the entry, and a verified fallback is a full entry. Closing the question left it one.

## Fix

For a fallback entry, the verification is sent together with the answer.

Cost: whoever closes that question compares the number again.

## Test

`closing the question about the entry leaves a fallback entry one` in `tests/browser/entries.test.js`. It fails on fb2d487.
