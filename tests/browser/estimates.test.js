// Recordings whose duration Chromium has to estimate.

import { LAUNCH_OPTIONS, useBrowser } from "./support/browser.js";
import { testEstimates } from "./support/timelines.js";

const openPage = useBrowser({
  args: [...LAUNCH_OPTIONS.args, "--autoplay-policy=no-user-gesture-required"],
});

testEstimates({ openPage, hasAnalyser: true });
