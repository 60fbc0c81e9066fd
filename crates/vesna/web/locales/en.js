// English messages, one file for each feature. `stall.*`, `failure.*`, `friend.*` and `error.*` end
// in a reason of the API.

import { BROWSE } from "./en/browse.js";
import { COMMON } from "./en/common.js";
import { DEPOSITS } from "./en/deposits.js";
import { DISK } from "./en/disk.js";
import { DEVICES } from "./en/devices.js";
import { DOWNLOADS } from "./en/downloads.js";
import { ENTRIES } from "./en/entries.js";
import { FRIENDS } from "./en/friends.js";
import { GUIDE } from "./en/guide.js";
import { LOCAL } from "./en/local.js";
import { MIRROR } from "./en/mirror.js";
import { PLAYER } from "./en/player.js";
import { PUBLISH } from "./en/publish.js";
import { SEARCH } from "./en/search.js";
import { SESSION } from "./en/session.js";
import { SETTINGS } from "./en/settings.js";
import { COLLECTIONS } from "./en/collections.js";
import { SHARES } from "./en/shares.js";
import { STARTUP } from "./en/startup.js";

export const ENGLISH = {
  ...BROWSE,
  ...COMMON,
  ...DEPOSITS,
  ...DISK,
  ...DEVICES,
  ...DOWNLOADS,
  ...ENTRIES,
  ...FRIENDS,
  ...GUIDE,
  ...LOCAL,
  ...MIRROR,
  ...PLAYER,
  ...PUBLISH,
  ...SEARCH,
  ...SESSION,
  ...SETTINGS,
  ...SHARES,
  ...STARTUP,
  ...COLLECTIONS,
};
