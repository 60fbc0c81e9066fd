# Delete started to offer a file

## Found by

An independent test of the fixes of downloads.

## Symptom

A file that a request had found in a share was left out as a download. `download delete` made it offered.

## Cause

Deleting erased the record, which was all that withheld the file.

## Fix

A record that withholds a file from a share stays. Marking the content was rejected: that would withdraw the user's other copies.

## Cost

The record stays while the file does.

## Test

`download_origin::deleting_the_entry_of_a_found_file_starts_no_offer`. Before, the file was offered.
