// Russian messages, one file for each feature.

import { BROWSE } from "./ru/browse.js";
import { COMMON } from "./ru/common.js";
import { DEPOSITS } from "./ru/deposits.js";
import { DISK } from "./ru/disk.js";
import { DEVICES } from "./ru/devices.js";
import { DOWNLOADS } from "./ru/downloads.js";
import { ENTRIES } from "./ru/entries.js";
import { FRIENDS } from "./ru/friends.js";
import { GUIDE } from "./ru/guide.js";
import { LOCAL } from "./ru/local.js";
import { MIRROR } from "./ru/mirror.js";
import { PLAYER } from "./ru/player.js";
import { PUBLISH } from "./ru/publish.js";
import { SEARCH } from "./ru/search.js";
import { SESSION } from "./ru/session.js";
import { SETTINGS } from "./ru/settings.js";
import { COLLECTIONS } from "./ru/collections.js";
import { SHARES } from "./ru/shares.js";
import { STARTUP } from "./ru/startup.js";

/** @type {import("../lib/i18n.js").Catalog} */
export const RUSSIAN = {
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
