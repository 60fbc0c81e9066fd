# Changed tests of `publish`

| Test | Change | Reason |
| --- | --- | --- |
| `no_command_offers_a_file_before_its_time`, `withdrawal_cancels_a_publication_and_an_edit_is_not_published`, `custodian_releases_a_file_at_its_time_while_the_publisher_is_offline` | A friend's clock moves too; the second has got that friend. The assertions are unchanged. | They let the time pass by one wrong clock, which now publishes nothing. |
| The deposit protocol's test network | It gives each node the depositor's clock as its friends' time | The new argument of `set_wall_clock` |
