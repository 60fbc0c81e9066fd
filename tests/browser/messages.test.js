// The catalogs of messages, checked against each other and against the node's enums.

import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";
import { ENGLISH } from "../../crates/vesna/web/locales/en.js";
import { RUSSIAN } from "../../crates/vesna/web/locales/ru.js";

const ENUM_PATTERN = /^((?:#\[.*\]\n)*)(?:pub\S* )?enum (\w+) \{\n([^]*?)^\}/gm;
const VARIANT_PATTERN = /(?<!#\[serde\(skip\)\].*\n)^ {4}([A-Z]\w+)(?:,| \{([^}]*)\})/gm;

/** The enums whose variants have messages under another prefix than `error`. */
const PREFIXES = {
  BreakReason: "stall",
  StallReason: "stall",
  DownloadFailure: "failure",
  ConnectionProblem: "friend",
};

/** Yields the enums of the crates that the API is built from. */
function* readEnums() {
  for (const crate of ["vesna", "vesna-downloads", "vesna-node", "vesna-proto", "vesna-store"]) {
    const directory = new URL(`../../crates/${crate}/src/`, import.meta.url);
    for (const path of readdirSync(directory, { recursive: true })) {
      if (!path.endsWith(".rs")) continue;
      const source = readFileSync(new URL(path, directory), "utf8");
      for (const [, attributes, name, body] of source.matchAll(ENUM_PATTERN)) {
        yield { name, body, isCause: attributes.includes('tag = "reason"') };
      }
    }
  }
}

function getParameters(message) {
  return new Set(JSON.stringify(message).match(/(?<=\{)\w+(?=\})/g));
}

test("the Russian messages have the same keys and parameters, and every plural form", () => {
  assert.deepEqual(Object.keys(RUSSIAN).sort(), Object.keys(ENGLISH).sort());
  for (const [key, message] of Object.entries(RUSSIAN)) {
    assert.deepEqual(getParameters(message), getParameters(ENGLISH[key]), key);
    if (typeof message === "string") continue;
    assert.deepEqual(Object.keys(message), ["one", "few", "many"], key);
  }
});

test("every error, stall, failure and connection problem has a message that uses its fields", () => {
  const faults = [];
  const prefixes = new Set();
  for (const { name, body, isCause } of readEnums()) {
    const prefix = PREFIXES[name] ?? (isCause && "error");
    if (!prefix) continue;
    for (const [, variant, fields = ""] of body.matchAll(VARIANT_PATTERN)) {
      const key = `${prefix}.${variant.replace(/\B[A-Z]/g, "_$&").toLowerCase()}`;
      prefixes.add(prefix);
      if (!(key in ENGLISH)) faults.push(`${name}::${variant} has no message ${key}`);
      for (const parameter of getParameters(ENGLISH[key] ?? "")) {
        if (!fields.includes(` ${parameter}: `)) faults.push(`${key} has no field ${parameter}`);
      }
    }
  }
  assert.deepEqual(faults, []);
  assert.deepEqual(prefixes, new Set(["error", ...Object.values(PREFIXES)]));
});
