// The formats of recordings, as streams in Firefox.

import { testFormats } from "./support/streams.js";

testFormats({ isFirefox: true });
