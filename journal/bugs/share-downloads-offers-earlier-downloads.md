# Turning on `share_downloads` offered earlier downloads

**Found by** an independent test of the page.

**Symptom.** Downloads that were shown as "Not shared" became fetchable by hash.

**Cause.** Each completion recorded an offer, which the setting only masked.

**Fix.** An offer is recorded only while the setting is on.

**Cost.** None.

**Test.** `download_identity::turning_on_share_downloads_offers_no_earlier_download`. Before, they had an offer.
