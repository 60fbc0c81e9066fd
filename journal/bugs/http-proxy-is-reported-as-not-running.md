# An HTTP proxy was reported as not running

**Found by** an independent test of connections between friends.

**Symptom.** The status said "start it" of a proxy that had answered.

**Cause.** Any reply but that of SOCKS5 counted as none.

**Fix.** Such a reply is the problem `proxy_not_socks5`. An HTTP proxy may also wait for a whole line, so the advice for a silent one names the SOCKS5 port too.

**Cost.** `problem` has a new value.

**Test.** `connections::refusal_of_the_proxy_is_named_as_the_cause`.
