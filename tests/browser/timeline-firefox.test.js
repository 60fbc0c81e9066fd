// Recordings whose times Firefox gets wrong.

import { useFirefox } from "./support/firefox.js";
import { testTimelines } from "./support/timelines.js";

testTimelines({ openPage: useFirefox(), hasAnalyser: false });
