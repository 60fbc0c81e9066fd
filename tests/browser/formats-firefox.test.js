// The formats of recordings, as streams in Firefox.

import { useFirefox } from "./support/firefox.js";
import { testFormats } from "./support/streams.js";

testFormats(useFirefox());
