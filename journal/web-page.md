# The web page

The users' computers may be seized, and a browser's profile is outside both the passphrase and `vesna wipe`. So the first
question was what a browser writes to disk, and the second what an open page costs a node with a budget of 1.5% of a core.

## What Chromium writes

A test page put a different marker in each location, and the profile of Chromium 156 was searched for it in UTF-8 and UTF-16.

| Location of the marker | Found in |
| --- | --- |
| URL fragment, removed at once by `history.replaceState` | `History`, `Sessions/`, `segmentation_platform/ukm_db` |
| `sessionStorage` | `Session Storage/` |
| Text typed into an input and never submitted | `Sessions/` |
| The same, with `autocomplete="off"` | nowhere |
| URL of a `fetch` with a cacheable response | `Cache/` |
| The same, with `no-store` on request and response | nowhere |
| `window.name` | nowhere |

So the usual design, a token in the fragment that moves to `sessionStorage`, writes the token to disk twice.

| Where the page keeps its token | Survives a reload | On disk |
| --- | --- | --- |
| Cookie | yes | not measured: a cookie goes to every port of 127.0.0.1, which rules it out |
| `sessionStorage` | yes | the token |
| `window.name` | yes | not found, but no specification promises that |
| Memory | no, nor a change of language | nothing |
| **Memory, and a spare login code in `sessionStorage`** | yes, within 5 to 10 minutes of being visible | a code that works once and for 10 minutes |

The last costs one request in 5 minutes. Its drawback is that a tab which the browser unloads in the background comes
back locked.

The first version of `vesna web LINK` put the link in the fragment beside the login code, which would have left the hash
and name of a recording in the history. The link now stays in the node, and is returned when the code is redeemed.

The scan is now a test, and two planted bugs checked it. Removing `autocomplete="off"` was caught. Storing the token in
`sessionStorage` was **not**: it was in no file when the browser closed after about 10 s, presumably because Chromium
delays those writes. The test now reads web storage directly as well, and catches both.

## Polling or events

The API has an event stream, but the traffic graph needs a timer anyway, and a snapshot cannot get out of step as a
missed event can. Polling was built first, with events as the remedy if it cost too much. It did not: a visible idle page
costs 0.035% of a core, and a hidden one sends nothing ([table](#cost-before-version-020)). The worst case is 500 unfinished
downloads on screen, fetched whole every second, which adds 0.17%. Events were not built.

## Long lists

Pages of 50 rows, not virtual scrolling: rows differ in height, and Tab and screen readers work on real rows. The node
filters and pages the library. Results keep their order of arrival unless the user sorts them, because sorting by source
count moves a row from under the pointer while hits arrive.

"Pause all" with 500 downloads, alternating runs on a loaded machine:

| Requests | Time |
| --- | --- |
| One at a time | 7.7, 5.6, 4.5 s |
| **Five at a time** | 2.6, 2.0, 1.4 s |

Five leaves one of the browser's six connections for polling. Pausing starts at the end of the queue; from its head, each
pause would start the next download and its search.

## Found by looking and by real nodes

- With no friend online, the node reports the download's latest break, and the page said that it was looking for another
  route. It now says that no friend is online, which is the thing that the user can fix.
- The directory picker opens at the home directory, so Enter alone would have shared all of it. The page refuses that
  directory and its ancestors.
- The search box accepts links, so people will paste invites into it too. It refuses them.
- `Intl.NumberFormat` writes megabits as "Mb/s", next to sizes in "MB". Rates have their own messages.
- At 360 pixels, three buttons beside a row left half of the width for the explanation of a stall. Only the title now
  shares its line with them.
- The Download button was blank at phone width while axe and every assertion passed. Only a screenshot showed it.
- The node gained three connection problems after the messages were written. A test that reads its enums caught that.

Firefox is untested: Playwright 1.66 cannot open a page in Debian's Firefox ESR 153 (`emulation.setMediaFeaturesOverride`
is an unknown command).

## Cost before version 0.2.0

These predate the changes to the library and to the list of downloads in 0.2.0, and were not measured again.
The figures are for a debug build and Chromium 156, on 32 AMD EPYC cores with other load.

| CPU of a node without friends, % of a core | No page | Hidden | Visible |
| --- | --- | --- | --- |
| No downloads | 0.000 | 0.000 | 0.03–0.04 |
| 500 waiting downloads | 0.21 | 0.21–0.22 | 0.38–0.39 |

    tests/browser/run tests/browser/idle-cost.bench.js      # the ranges are of three runs

| From the action to the result on screen, with Playwright's overhead | Time |
| --- | --- |
| Open a library of 100,000 files | 0.16–0.25 s |
| Its next page | 0.12–0.15 s |
| Filter it, including a typing delay of 0.15 s | 0.21–0.22 s |
| Open 5,000 downloads | 0.28–0.39 s |
| Filter them | 0.06–0.07 s |
| Pause them all | 0.31–0.35 s |

    tests/browser/run tests/browser/scale.test.js           # three runs
