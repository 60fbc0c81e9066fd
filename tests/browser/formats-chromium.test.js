// The formats of recordings, as streams in Chromium.

import { testFormats } from "./support/streams.js";

testFormats();
