// Recordings whose duration Firefox has to estimate.

import { useFirefox } from "./support/firefox.js";
import { testEstimates } from "./support/timelines.js";

testEstimates({ openPage: useFirefox(), hasAnalyser: false });
