# Dials exceeded the upload limit

## Found

An independent test of connections. With eight friends offline, a node limited to 64 kbit/s sent 283, and its searches were empty.

## Cause

Handshakes had no budget, and were charged to the pacer, which then had none for searches.

## Fix

Under a limit, dials and their answers are a debt that the pacer pays at half of the limit. Friends are dialed in turn. Failed sends no
longer count as traffic. The same case now sends 35 kbit/s, and finds the file.

Cost: under a low limit, many offline friends are dialed less often than every 20 s. Nothing changes without a limit. TCP's own handshakes
are still not charged to the limit.

## Test

In `vesna-link/tests/virtual_time`, `limits::handshakes_keep_the_upload_limit_and_leave_room_for_searches`, also with one-way loss.
Before, it sent 283 kbit/s under a limit of 32.
