# Access for phones and podcast apps

The page was on loopback only, and a trial as a new user put "no phone and no podcast app" first among the missing features. The risk is that a
second way in widens what a neighbour or a stolen phone can learn.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Scope | A separate router, whose responses copy only listed fields | A role in the owner's guard: every later route and field would be open until someone noticed. |
| Errors | A cause with a text parameter becomes `device_refused` | A list of unsafe causes has the same defect. |
| "This network" | The subnet and the router's hardware address, by `netdev`, checked every 2 s | The address alone: most routers use one of a few subnets. The SSID: a cable has none, and some systems ask for the location permission. |
| `device_listen` | A command, stored sealed with the network and the certificate | A line in `config.toml`: an edit has no moment at which to record the network, and a backup would turn it on elsewhere. |
| Revocation | Resets the device's connections | Ending the response's body: a stalled reader never polls it, and the socket's buffer still arrives. |
| Lock | Closes the ports until the page is opened again | Removing the devices: whoever locks every evening would pair every day, and stop locking. |
| The phone's token | `localStorage`, as a bearer token | A cookie also goes to every other port of that address. |
| Plain HTTP | A choice for each feed, on a second port that has only feeds | One port for both would let a phone's token travel in the clear by mistake. |
| Titles in feeds | `<` and `>` become `‹` and `›` | XML escaping alone relies on no app parsing the decoded title as HTML. |

## Wrong guesses

- Leaving out the routes of shares did not hide the shares. A search lists the node's own files, marks held ones, suggests words from the library
  and from the owner's other searches, and can continue one of those. A device's search now has none of that.
- A request for a hash copies it from the library, and a link of the user's own shows the edition from the disk. Both were first refused for a device.
- Refusing the user's own *links* was not enough, since anybody can sign a redirect to the user's key.
- Any refusal was itself the answer to "do you share this?", and the stream of a stranger's collection's member read the shared copy. The devices' routes now get
  only a restricted `Handle`, and a request stores the restriction. See [the trial](trials/devices.md).

## Open

A device does not find a file that only its own node serves, and a second node does. Answering the node's own query would close that gap, but the hit
would show the entry that its client is the holder. Imitating the network's delays from the disk would be a heuristic. Neither was built.

The restriction has two costs. A phone cannot browse or play what only its node's mirror has, until the owner downloads it. After a crash between
a file's rename and its record, a device's request fetches the file again.

Under Wine, access works on a network without a router. With one it stays closed, since Wine's `SendARP` is a stub, so Windows is untested there.
No real phone was tried. Chromium was, with its certificate warning; Safari may refuse media under an accepted certificate.

## Measurements

A debug build on loopback, by `curl`, three runs each, on 32 cores at a load average of about 60. The node had one programme of 5,001 downloaded episodes.

| Request | Seconds |
| --- | --- |
| The download list, for the owner | 0.35 to 0.43 |
| The same for a device | 0.55 to 0.61 |
| The feed, 2 MB | 0.39 to 0.47 |
| An episode of 8 kB | 0.05 |
| An episode of 115 MB, over TLS | 0.39 to 0.42, the first byte after 0.15 |

A device's list was first encoded on the API's thread, where a poll each second would hold up streams; it now has another thread. With access on, an idle
node used 0.19 s of CPU in 30 s, and 0.12 s with it off (one run each).
