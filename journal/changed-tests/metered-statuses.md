# A test changed with the clock of a metered friend

`friend_that_relays_nothing_gets_only_the_statuses_that_it_needs` stepped the clock to change both statuses, and so asserted that a metered friend [is not told of a corrected clock](../bugs/metered-node-keeps-a-friends-wrong-clock.md).
It now changes the sample and the proof of work instead, and expects the same counts.
