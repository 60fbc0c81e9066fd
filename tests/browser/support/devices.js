// The HTTP client of a device, which accepts any certificate.

import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { text as readText } from "node:stream/consumers";

/** Resolves to the response, whose body has not been read. */
export async function openUrl(url, { method = "GET", token, body, agent = false } = {}) {
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const options = { method, headers, rejectUnauthorized: false, agent };
  const request = (url.startsWith("https:") ? https : http).request(url, options);
  const [response] = await once(request.end(JSON.stringify(body)), "response");
  request.on("error", () => {});
  return response;
}

/** Resolves to the status and the body, or to the code of the connection's error as the status. */
export async function fetchUrl(url, options) {
  try {
    const response = await openUrl(url, options);
    return { status: response.statusCode, text: await readText(response) };
  } catch (error) {
    return { status: error.code };
  }
}

/** Pairs a device with `node`. Its `callApi` resolves to the status, and the body's fields or length. */
export async function pairOnLoopback(node) {
  await node.runCommand("device", "listen", "127.0.0.1");
  const { origin, hash } = new URL(await node.runCommand("device", "add", "phone"));
  const login = await fetchUrl(`${origin}/login`, {
    method: "POST",
    body: { code: hash.split("=")[1] },
  });
  const { token } = JSON.parse(login.text);
  async function callApi(method, path, body) {
    const { status, text } = await fetchUrl(`${origin}/api/${path}`, { method, token, body });
    return { status, ...(text.startsWith("{") ? JSON.parse(text) : { len: text.length }) };
  }

  return { origin, token, callApi };
}
