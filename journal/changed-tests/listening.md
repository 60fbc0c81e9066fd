# Tests changed for listening

Play used to appear on a row only when its file was complete, and several browser tests waited for it as the sign of a completion.
It is now on every playable row.

| Test | Change | What covers it now |
| --- | --- | --- |
| `fetch`: a recording is found…; a download pauses… | Two assertions that an unfinished file has no Play button are deleted. | `streams::stream_seeks_in_an_unfinished_download_and_outlasts_its_completion`: `/api/content/HASH` and the download directory still have no unfinished file. |
| `fetch`, `first-run`, `pasted-text`, `replaced-edition`, `editions`, `search` | They wait for the row's text "downloaded" instead of the button. | The same tests |
| `editions`: a stable link lists the episodes… | Play replaces Download and then Play, and the test waits for audio. | `replaced-edition` and the later test of `editions` press Download on an episode. |
