# A stranger's redirect took the directory of a verified programme

**Found by** an independent test of the [fix for redirects](redirect-saves-a-programme-again.md), which caused it.

**Symptom.** A stranger redirected a downloaded link to a publisher's key. The publisher's programme was saved in the stranger's directory, and was retracted when the stranger redirected elsewhere.

**Cause.** An edition followed every collection whose link led to it, and that link kept the directory.

**Fix.** A request for a link follows only the collection of that link. A collection forgets its link once another link is requested for it, or a hash link takes it to another key.

**Cost.** Such a collection is saved again if the root key later replaces its working key.

**Test.** `programme_identity::stranger_who_redirects_to_a_publisher_and_away_again_retracts_none_of_its_episodes`.
