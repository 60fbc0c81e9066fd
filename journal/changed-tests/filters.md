# Tests changed for filters

| Test | Change | Reason |
| --- | --- | --- |
| `stalled_bulk_connections_delay_no_search_and_lose_no_message`, `a_stalled_link_takes_no_bulk_and_leaves_the_uplink_to_the_others`, `port_answers_neither_a_stranger_nor_a_replay` | Their set-up runs 6 s longer. No limit has changed. | They need all twelve connections for bulk, which now open one every 500 ms. |
| `bulk_has_its_own_connections_while_it_moves` | One message and 6 s precede its 300 messages. | The same: the transfer ended before the last three connections were open. |
| `Namespace.start_counter` of the NAT tests | Counts before the firewall, and not beside it. | A router's own rule could drop a packet before it was counted. |

## Review of the changes above

By a model that did not write them, against adf11f01, 614dee1c, 91186d21 and e277a74f. The list is complete: the other edits only follow new signatures.

| Test | Verdict |
| --- | --- |
| The three with 6 s more | As strict. Without the time, they would stall or replay fewer connections than they claim to. |
| `bulk_has_its_own_connections_while_it_moves` | As strict about where bulk travels: the added message is counted, and no bound has changed. It no longer shows that twelve connections open at once, which is the intended change. |
| `start_counter` | Stricter where a count must be 0. Where it must grow, a packet that the firewall then drops counts too; that shows a dial, which is what a count is used for. |

## Changed after the trial

| Test | Change | Reason |
| --- | --- | --- |
| Every test that runs `friend restore` without a proxy | Gives `--direct`, or ticks the box in the page. | The command now refuses without it. |
| `test_friend_with_a_proxy_is_never_contacted_directly`, `test_discovery_and_a_typed_address_do_not_bypass_a_proxy` | The friend is stopped while the proxy is set. The first expects `friend_has_proxy`, not `no_response`. | They need a friend that goes on dialing and broadcasting, and an online one now stops. |
| `handshakes_of_a_link_are_at_least_400_ms_apart`, now `link_opens_three_connections_at_once_and_the_others_400_ms_apart` | Allows three at once, and checks a token bucket in steps of 10 ms, also after a pause. | It forbade what the filter allows. The NAT test that imitates the filter is unchanged. |

## Review of the changes after the trial

By a model that wrote none of them, against ea13b022 and 4ebadd2e. The NAT tests were read and not run.

| Test | Verdict |
| --- | --- |
| `--direct` | As strict. Only the argument has changed, and the page's test checks the refusal too. |
| `test_friend_with_a_proxy_is_never_contacted_directly` | As strict. Its counters have always started while the node was stopped, and their bounds are unchanged. The expected problem is more specific. |
| `test_discovery_and_a_typed_address_do_not_bypass_a_proxy` | As strict about discovery and the typed address. It no longer sets the proxy on a live link; `test_friend_stops_dialing_before_the_proxy_has_connected` does, and counts from the moment when the friend sees that link down. |
| The spacing of handshakes | The burst of three is the intended change. Beyond it the test was weaker than its name: the bucket allows a fourth connection 20 ms after the third, if the first three are spread out. It now also requires 400 ms before each later one. |
