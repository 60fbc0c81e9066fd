// The warning after a start with a damaged state database.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { checkLayout, useBrowser } from "./support/browser.js";
import { TestNode } from "./support/network.js";

const openPage = useBrowser();
let node;

before(async () => (node = await TestNode.create()));
after(() => node.destroy());

test("the page says that every file waits after a withdrawal's row is damaged", async () => {
  await node.shareFiles({ "1.mp3": "first", "2.mp3": "second" });
  await node.runCommand("share", "remove", join(node.homeDirectory, "Recordings", "2.mp3"));
  await node.stop();
  const path = join(node.dataDirectory, "state.vesna");
  const content = await readFile(path);
  // The table's name and the row's ID take 26 bytes.
  content[content.indexOf("exclusions") + 30] ^= 1;
  await writeFile(path, content);
  await node.start();

  const page = await openPage(node);
  const warning = page.getByText("every file waits until you accept it again");
  assert.ok((await warning.textContent()).includes("state.damaged.vesna"));
  await checkLayout(page, "damage");
});
