# Tests changed for filters

| Test | Change | Reason |
| --- | --- | --- |
| `stalled_bulk_connections_delay_no_search_and_lose_no_message`, `a_stalled_link_takes_no_bulk_and_leaves_the_uplink_to_the_others`, `port_answers_neither_a_stranger_nor_a_replay` | Their set-up runs 6 s longer. No limit has changed. | They need all twelve connections for bulk, which now open one every 500 ms. |
| `bulk_has_its_own_connections_while_it_moves` | One message and 6 s precede its 300 messages. | The same: the transfer ended before the last three connections were open. |
| `Namespace.start_counter` of the NAT tests | Counts before the firewall, and not beside it. | A router's own rule could drop a packet before it was counted. |
