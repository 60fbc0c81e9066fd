# The count of traffic omitted the handshakes of TCP

**Found by** a review of the links, as a part of the known bug K19.

**Symptom.** A link on TCP opens twelve connections whenever bulk starts to move. Neither `status` nor the monthly quota counted them.

**Cause.** Only the datagrams inside TLS were counted.

**Fix.** Each connection counts the bytes of its TLS handshake, and four segments each way for opening and closing. An unanswered dial
counts as one segment. What the kernel adds, acknowledgments and retransmissions, is still not seen, and a proxy's greeting is left out.

**Cost.** A quota on TCP is used up a little sooner.

**Test.** `count_of_traffic_includes_the_handshakes_of_tcp`, which was a known issue. It now checks both ends, and an upper bound too.
