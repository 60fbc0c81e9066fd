// The formats of recordings, as streams in Chromium.

import { useBrowser } from "./support/browser.js";
import { testFormats } from "./support/streams.js";

testFormats(useBrowser());
