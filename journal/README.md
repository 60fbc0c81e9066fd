# Journal

One file for each design decision: the problem, each option with its numbers, the wrong guesses, and the choice. A file describes the code of its time, and
[the internals](../docs/internals/architecture.md) describe today's. Rates are usually written as median / slowest 5%, in Mbit/s.

Read these first:

1. [Entries](entries.md): why a relay has no traffic of its own, which is the basis of anonymity here.
2. [The flood](flood.md): how home lines carry 400 searches a second.
3. [Congestion control](congestion-control.md): how a transfer finds its rate while relays keep no state.
4. [Catalogs](catalogs.md): why mirrors store only what a signed list names.
5. [Why inference from the file system failed](why-inference-failed.md): the largest mistake, and the four rules that replaced it.
6. [The full peak](full-peak.md): where a fetch's time goes among 40,000 real nodes.

Besides the decisions, there are [measurements](#measurements), [trials and reviews](#trials-and-reviews), [bugs](bugs/README.md), and
[`changed-tests/`](changed-tests), which lists each changed or deleted test with its reason.

## Anonymity and routes

| File | Decision |
| --- | --- |
| [entries](entries.md) | A node's own traffic passes only through friends that its user chose. Relay and endpoint are separate. |
| [entry-list](entry-list.md) | The first two friends become entries, and no later one does without a command. |
| [choosing-entries](choosing-entries.md) | An unverified entry is only a fallback, and a claimed rate counts up to four times the measured one. |
| [entry-download-limit](entry-download-limit.md) | An entry announces the lower of its uplink and its download limit. |
| [routes](routes.md) | A route is bound to the file, query or circuit for which it was issued. |
| [short-routes](short-routes.md) | A query's route has one byte a slot, checked against a checksum in the duplicate filter. |
| [route-length](route-length.md) | A route has 31 slots, which leaves room for 20 relays. |
| [virtual-hops](virtual-hops.md) | An end imitates relays behind it. [naming-users](naming-users.md) has the numbers that were chosen with entries. |
| [circuit-leaks](circuit-leaks.md) | Circuit IDs, ticket expiry and cell lengths no longer link files or show a size. |
| [repeated-queries](repeated-queries.md) | An endpoint answers each query once, so a repeat does not show its entry. |
| [late-delivery](late-delivery.md) | An overdue query is requested from a second friend. This reduces the probe and does not end it. |
| [naming-users](naming-users.md) | The anonymity benchmark scores an observer on naming the user. |
| [anonymity-benchmark](anonymity-benchmark.md) | The first benchmark scored each link, and [naming-users](naming-users.md) superseded it. It also has the runs for release 0.3.0. |
| [stem](stem.md) | **Superseded** by [entries](entries.md). Random holds hid the origin of a flood. |
| [tunnels](tunnels.md) | **Rejected** for [entries](entries.md). Encrypted search tunnels fell to probes. |
| [replay-hold](replay-hold.md) | A relay holds a late replay until its filter has forgotten the query, so no node remembers one beyond 60 s. |
| [last-copy](last-copy.md) | The last copy of a query marks an entry's clients, and two attempts did not close that. |
| [load-signals](load-signals.md) | What a backlog and a refusal show to a source or a relay |

## Searching

| File | Decision |
| --- | --- |
| [flood](flood.md) | Links offer query IDs, so that each node receives a query about once. |
| [holds](holds.md) | A busy relay delays its offers, which steers routes around it, and a weak one leaves the flood. |
| [search-overload](search-overload.md) | Every query has a proof of work. [holds](holds.md) added the allowance for each link. |
| [hits](hits.md) | Further results come in pages, by a Bloom filter and a probability for each match. |
| [search-completeness](search-completeness.md) | A list is complete only when its holders confirm that. |
| [page-load](page-load.md) | Loss never raises a page's share, and a busy network pages only through a series. |
| [directory-lists](directory-lists.md) | One hit stands for a directory's matches, and its list is sent on request. |
| [whole-descriptions](whole-descriptions.md) | A hit has a whole description or its digest, and never a cut text. |
| [hit-budget](hit-budget.md) | Each hit has one class, and all classes share one budget. |
| [recall](recall.md) | Why six workloads missed their targets on weak lines, and the fix for each |
| [search-capacity](search-capacity.md) | One holder answers up to 2,500 searches a second, within what its line carries. |
| [search-terms](search-terms.md) | Words are romanized, folded and stemmed into hashed terms. |
| [search-exactness](search-exactness.md) | Terms only find candidates, and the searcher judges each hit's text. |
| [search-results](search-results.md) | `search` prints once the list has been judged, except into a pipe. |
| [search-labels](search-labels.md) | Labels say only what was observed: *finished*, and *signed by*. |
| [series-order](series-order.md) | The node orders a series, for the command line, the page and the player alike. |
| [series-names](series-names.md) | A file of two series has a row in each, and overlapping parts are one series. |
| [search-memory](search-memory.md) | The results of all searches share one memory budget. |
| [confirming-a-search](confirming-a-search.md) | A list is complete only after a second query has confirmed it. |

## Transfers

| File | Decision |
| --- | --- |
| [congestion-control](congestion-control.md) | Relays mark cells with spare capacity and delay, in place of slow start. |
| [several-routes](several-routes.md) | A download uses several circuits, and floods for more when it is slow. |
| [circuit-count](circuit-count.md) | Up to eight circuits, and a stricter rule for replacing one |
| [download-priorities](download-priorities.md) | A download's weight falls with the bytes that it has received. |
| [sharing-a-line](sharing-a-line.md) | Listeners share a holder equally, and a user's fifth slow download is deferred. |
| [backlog](backlog.md) | Slow downloads that a line cannot afford wait without a circuit, and start in turns. |
| [full-line](full-line.md) | An overloaded link admits new circuits by a threshold of their own, and sheds none just after an outage. |
| [crowds](crowds.md) | A full line promises only a fair share, and a source admits by rate. |
| [evening-median](evening-median.md) | The evening's median is limited by cable relays in transit. No change gained over 3%, so none is shipped. |
| [throttled-lines](throttled-lines.md) | Slow lines are measured, and TCP is tried beside UDP. |
| [overloaded-relays](overloaded-relays.md) | A relay sheds whole circuits by a keyed hash of their labels. |
| [groups](groups.md) | A ticket opens one directory, edition or shard, so its files share a route. |
| [waiting-downloads](waiting-downloads.md) | A download never gives up, and searches less often as it waits and as the network gets busier. |
| [listening](listening.md) | A stream reads verified bytes from the disk beside an ordinary, unpaced download. |
| [evening](evening.md) | The design is tuned for half of the nodes being offline. |

## Links between friends

| File | Decision |
| --- | --- |
| [link-masking](link-masking.md) | An outer layer hides QUIC, and serial numbers make replays silent. |
| [link-scheduling](link-scheduling.md) | QUIC gets only the bytes that may leave now, and the node reads on a tick. |
| [uplink-rate](uplink-rate.md) | Probes and one-way delay find the uplink's rate. |
| [late-wake-ups](late-wake-ups.md) | A process that wakes late keeps a lead in the modem's queue. |
| [link-versions](link-versions.md) | Each link negotiates its version in the `Hello`. |
| [tcp-transport](tcp-transport.md) | Where UDP fails, the same datagrams run in TLS on several TCP connections. Its imitation of a web server is **superseded** by the next. |
| [silent-tcp-port](silent-tcp-port.md) | The TCP port sends nothing without a token in the `ClientHello`. |
| [filters](filters.md) | TCP handshakes are paced and look like rustls's default, and a friend can have a proxy of its own. |
| [nat-traversal](nat-traversal.md) | Friends report each other's addresses, and find each other by sealed beacons, with no third party. |
| [beacon-schedule](beacon-schedule.md) | Beacons follow events, and back off with the network's load. |
| [shutdown](shutdown.md) | Without the internet, friends meet on a local network, and collections travel on a USB stick. |
| [wrong-clock](wrong-clock.md) | A serial number has an epoch, which each restore raises. |
| [metered-lines](metered-lines.md) | A node stops relaying at half of its monthly quota, and disconnects at the whole. |

## Sharing and publishing

| File | Decision |
| --- | --- |
| [why-inference-failed](why-inference-failed.md) | Commands state the user's intent, and nothing is inferred from the file system. |
| [allow-list](allow-list.md) | A file is offered while its path has the hash that a command accepted. |
| [urgent-withdrawals](urgent-withdrawals.md) | A withdrawal survives a crash while it waits, and a large acceptance yields to it. |
| [library-index](library-index.md) | The term index is in memory, and the scan's cache is an append-only log. |
| [tags](tags.md) | Two libraries read tags, and a detector guesses legacy encodings. |
| [collections](collections.md) | A collection is a fixed binary list, whose signature is checked in the hit. |
| [editions](editions.md) | A stable link finds the newest edition by an ordinary search. |
| [tags-in-editions](tags-in-editions.md) | An edition carries its files' tags, so that mirrors' copies have them. |
| [collections-after-withdrawal](collections-after-withdrawal.md) | A withdrawal signs the editions again without that file. |
| [publish](publish.md) | A timed episode waits at the custodian, or else is accepted at its time. |
| [link-grammar](link-grammar.md) | A link is one token that ends in a checksum. |
| [what-is-offered](what-is-offered.md) | **Superseded** by [allow-list](allow-list.md). One function decided by paths. Its rules for symbolic links and unfinished files remain. |
| [private-by-content](private-by-content.md) | **Superseded** by [allow-list](allow-list.md). Private files were recognized by their content. |
| [lost-index](lost-index.md) | **Superseded** by [state-database](state-database.md). A second log kept the private files. |
| [preview-speed](preview-speed.md) | A preview reads tags on several threads. |
| [tag-isolation](tag-isolation.md) | Tags are read in a child process, with limits on memory and time. |

## Deposits

| File | Decision |
| --- | --- |
| [deposits](deposits.md) | An entry serves a publisher's files, with scheduled releases and padding. Its serials are **superseded** by the next. |
| [deposit-manifest](deposit-manifest.md) | The publisher sends one versioned manifest, and absence from it deletes nothing. |
| [deposit-glue](deposit-glue.md) | `share remove` deletes a deposited copy only if the local file is intact, and otherwise hides it. |
| [editions-after-a-restore](editions-after-a-restore.md) | A restored publisher reads its editions back from the custodian. |
| [deposit-ledger](deposit-ledger.md) | **Superseded** by [deposit-manifest](deposit-manifest.md). A ledger inferred withdrawals. |
| [release-closure](release-closure.md) | A release takes the corrections and redirects that it needs with it. |

## Mirrors and catalogs

| File | Decision |
| --- | --- |
| [catalogs](catalogs.md) | A mirror stores only what a signed catalog lists, and picks shards by secret weights and by rarity. |
| [priority-files](priority-files.md) | The mirrors that would take a priority file poll every 4 minutes, and copy it at once. |
| [catalog-review](catalog-review.md) | A catalog follows its maintainer's library only by a decision. |
| [catalog-routes](catalog-routes.md) | A mirror of a whole catalog fetches its shards on one route. |
| [mirrors-at-full-size](mirrors-at-full-size.md) | One task off the event loop compares the copies with the catalog, in linear time. |
| [stored-copies-in-memory](stored-copies-in-memory.md) | The descriptions and terms of copies are packed in memory. |
| [browsing](browsing.md) | A catalog's index is a tree of small content-addressed files. |
| [mirrors](mirrors.md) | **Superseded** by [catalogs](catalogs.md). Mirrors copied whatever a survey of the network found. |
| [last-copies](last-copies.md) | Only a command ends a copy that may be the last. |
| [catalog-review-without-origins](catalog-review-without-origins.md) | The review compares the shards with the library, and does not remember where a name came from. |

## Downloads

| File | Decision |
| --- | --- |
| [requests](requests.md) | A request stores what was asked, and its work is computed. |
| [download-record](download-record.md) | A download has one record, and no directory is followed. |
| [edition-renames](edition-renames.md) | A signed edition renames only intact downloads. |
| [collection-location](collection-location.md) | A download's record remembers its series, so that `get` finds a moved collection. |
| [prefetching](prefetching.md) | Opening the page probes followed links, and `--keep` fetches episodes ahead. |
| [partial-downloads](partial-downloads.md) | Proofs are stored in place of a bitmap, and chunks are verified again after a crash. |
| [download-requests](download-requests.md) | Downloads are a state machine that returns actions. Its stored form is **superseded** by [requests](requests.md). |
| [fetching-collections](fetching-collections.md) | A collection is fetched in order, in a small window. Its request for each member is **superseded** by [requests](requests.md). |
| [collection-directories](collection-directories.md) | A collection owns its directory. Its handling of editions is **superseded** by [requests](requests.md) and [edition-renames](edition-renames.md). |
| [deleting](deleting.md) | Delete removes what was named, and names the other copies. How it recognized a download is **superseded** by [download-record](download-record.md). |
| [very-file-deletion](very-file-deletion.md) | Only the very file that the node saved is deleted without a question. |
| [seeking-in-the-player](seeking-in-the-player.md) | The node builds the header that a browser needs to seek. |

## The node and its interfaces

| File | Decision |
| --- | --- |
| [event-loop](event-loop.md) | One thread owns all state, and commands are closures over one component. |
| [disk-io](disk-io.md) | Threads read ahead and write behind, so a stalled disk drops no link. |
| [state-database](state-database.md) | State is sealed rows in SQLite, and one command is one transaction. |
| [stored-versions](stored-versions.md) | Each stored format has its own version and list of migrations. |
| [seizure](seizure.md) | The wipe overwrites the keys before it stops the node, and a passphrase is added by one rename. |
| [footprint](footprint.md) | Cold code is optimized for size, because resident code was most of a node's memory. |
| [memory-at-peak](memory-at-peak.md) | What the largest node's memory consists of, and the bound on each part |
| [local-api](local-api.md) | The command line and the page share one HTTP API on loopback. |
| [command-line](command-line.md) | The defaults of commands, such as a random port |
| [web-page](web-page.md) | The page keeps secrets out of the browser's profile. |
| [starting](starting.md) | One executable starts itself detached, and serves the page before the node exists. |
| [always-on-box](always-on-box.md) | The service is a user unit, and a client authenticates the node before it sends a passphrase. |
| [device-access](device-access.md) | Phones get a separate router, whose responses copy only listed fields. |
| [node-lifetime](node-lifetime.md) | A stopped node owns nothing, and the wipe waits for nothing. |
| [restore-by-rename](restore-by-rename.md) | A restore commits by one rename. |
| [damaged-rows](damaged-rows.md) | A damaged row costs only itself, on the side of offering less. |
| [row-groups](row-groups.md) | An encrypted database hides which table a row belongs to. |
| [limits-of-hiding](limits-of-hiding.md) | What a proxy, a lock and a passphrase still do not hide. |
| [allocator](allocator.md) | What the allocator keeps after a large command, and why that is not tuned |

## Testing

| File | Decision |
| --- | --- |
| [simulator](simulator.md) | The simulator runs the real protocol, and models links by messages, not packets. |
| [line-emulation](line-emulation.md) | Home lines are emulated inside each test process. |
| [time-dilation](time-dilation.md) | The test network slows its clocks, to fit 40,000 processes on 1,024 cores. |
| [workload](workload.md) | A scenario is a fixed list of times, which does not depend on the version under test. |
| [realistic-benchmark](realistic-benchmark.md) | Five presets with broad searches and a steady load, after the older ones hid a regression |
| [history-checker](history-checker.md) | The checker was written from the manual, and sees only what the API showed. |
| [durability-check](durability-check.md) | An independent check of stored data, withdrawals, streams and devices under power loss, and its three findings |
| [module-structure](module-structure.md) | Sibling modules import each other in one direction only, and a lint checks it. |
| [promise-check](promise-check.md) | An independent check of searches, routes and downloads in 0.3.0, after [the earlier ones](measurements/earlier-promise-checks.md) |
| [continuous-integration](continuous-integration.md) | CI compiles everything first, and then runs the suites in parallel. |
| [known-issue-scripts](known-issue-scripts.md) | An open bug has a script on real nodes that is expected to show it. |
| [procedure-tests](procedure-tests.md) | The manual's procedures run as tests, with its commands in the printed order. |

## Measurements

[Performance](../docs/internals/performance.md) has the current figures. These are the records of runs and analyses.

| Subject | Files |
| --- | --- |
| 40,000 nodes | [The full peak](full-peak.md); [losing its busiest relays](relay-outage.md); [both after the changes to admission](full-peak-after-admission.md); [the first steps from 200 to 40,000](measurements/scale.md) |
| 100,000 nodes | [The harder target and the evening of 40,000, in the simulator](hundred-thousand.md) |
| What limits a fetch | [Bottlenecks and rooflines](measurements/fetch-bottlenecks.md); [under more load](measurements/limits-of-a-fetch.md); [a relay's core](measurements/relay-throughput.md) |
| What limits a search | [Traffic against its targets](measurements/search-traffic.md); [bytes and seconds](measurements/search-limits.md); [a series at peak](measurements/series-at-peak.md) |
| Versions on real processes | [The baseline](measurements/baseline.md); [version 1](measurements/version-1-figures.md); [version 2](measurements/version-2-at-peak.md) and [its figures](measurements/version-2-figures.md); [version 3](measurements/version-3-on-real-processes.md); [its later changes](measurements/speed-changes-on-real-processes.md); [0.3.0 against both releases](measurements/release-comparison.md) |
| What the fixes of losses and leaks cost | [Sharing, previews, the database and a fetch](measurements/cost-of-the-fixes.md) |
| Other networks | [Tor](measurements/peer-comparison.md) |

## Trials and reviews

These are model-run. In a trial, a model that had not written a feature used it from the manual, on real nodes. In a review, it also read the code.

| Subject | Trials | Reviews |
| --- | --- | --- |
| Protocol | | [Version 2](reviews/version-2.md), [version 3](reviews/version-3.md), [routes and weights](reviews/routes-and-weights.md), [unfixed promises](reviews/unfixed-promises.md) |
| Connections | [Filters](trials/filters.md), [a shutdown](trials/shutdown.md) | |
| Sharing and deposits | [Sharing](trials/sharing.md), [deposits](trials/deposits.md) | [Deposits](reviews/deposits.md), [their limits](reviews/deposit-limits.md) |
| Mirrors | [Mirrors](trials/mirrors.md), [browsing](trials/browsing.md), [outdated entries](trials/catalog-review.md) | [Catalogs](reviews/catalogs.md), [the model test](reviews/mirror-model.md) |
| Listening | [Downloads](trials/downloads.md), [the player](trials/listening.md), [devices](trials/devices.md) | |
| The application | [First use](trials/first-use.md), [upgrades](trials/upgrade.md), [restores and the box](trials/restores-and-box.md) | [Release 0.2.0](reviews/the-application.md), [destructive operations](reviews/destructive-operations.md), [tests of known faults](reviews/known-faults.md) |
