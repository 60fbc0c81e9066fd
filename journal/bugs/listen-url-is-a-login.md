# `listen --url` logged in as a page

**Found by** an independent test of the clients. The reach of its token was a lead from reading the code.

**How it showed.** After a lock without a passphrase, the command opened the devices' ports again. Its address also opened every other recording, and the unshared
files of the last preview, to any local program that saw it.

**Cause.** The command redeemed a login code to get the page's content token.

**Fix.** `POST /api/content-tokens` returns an HMAC of one path under a key that each lock replaces. The path must name a hash, and nothing logs in.

**Cost.** A script that reused the token for another file needs an address for each.

**Test.** `url_of_listen_opens_one_file_and_ends_no_lock`.
