"""With 200 unrelated downloads from one slow holder, a recording that the user plays does not go
first, and no download completes.

The holder sends 800 kbit/s, which is six times the bit rate of a recording. CONTROL=1 has 20 other
downloads.
"""

import collections
import http.client
import sys
import time

from lib.nodes import IS_CONTROL, ApiError, Node, connect_line, log, write_sparse_file

OTHER_COUNT, PLAYBACK_S, MIN_STREAM_KBIT = 20 if IS_CONTROL else 200, 70, 64


def measure_stream_kbit(file_hash):
    download = listener.call("POST", "playback", {"hash": file_hash})["download"]
    start, received_bytes = time.time(), 0
    try:
        stream = listener.open_request("GET", f"content/stream/{file_hash}")
        while time.time() - start < PLAYBACK_S and (block := stream.read1(65536)):
            received_bytes += len(block)
        stream.close()
    except (ApiError, http.client.HTTPException) as error:
        log("stream:", error)
    rate_kbit = received_bytes * 8 / 1000 / (time.time() - start)
    listener.call("DELETE", f"downloads/{download['id']}")
    return round(rate_kbit)


holder, relay, listener = (
    Node("holder", upload_limit_kbit=800).start(),
    Node("relay").start(),
    Node("listener", upload_limit_kbit=12000).start(),
)
connect_line(holder, relay, listener)
for index in range(OTHER_COUNT + 2):
    write_sparse_file(f"{holder.share}/recording {index}.mp3", 10_000_000)
assert holder.add_share(accepts_flagged=True)["is_done"]
time.sleep(5)
hashes = [file["hash"] for file in holder.get_library()]
listener.call(
    "POST", "downloads/batch", {"items": [{"hash": file_hash} for file_hash in hashes[2:]]}
)
time.sleep(60)
downloads = listener.get_downloads()
log(
    "stalls:",
    dict(collections.Counter(download["stall"] for download in downloads)),
    "of the four oldest:",
    [download["stall"] for download in downloads[:4]],
)
rates_kbit = [measure_stream_kbit(file_hash) for file_hash in hashes[:2]]
log("two played recordings received", rates_kbit, "kbit/s")
sys.exit(3 if min(rates_kbit) < MIN_STREAM_KBIT else 0)
