// What the scripts do to the cluster, beside the page.

import { more, url } from "./session.js";

/**
 * Sets the faults of the store, whose URL follows the node's.
 * @param {object[]} rules
 */
export const inject = (rules) =>
  fetch(`${more[0]}/_faults`, { method: "PUT", body: JSON.stringify({ rules }) });

/** @type {(path: string, body: object, headers?: object, signal?: AbortSignal) => Promise<Response>} */
export const post = (path, body, headers = {}, signal = undefined) =>
  fetch(`${url}/${path}`, {
    method: "POST",
    headers: { "content-type": "application/json", ...headers },
    body: JSON.stringify(body),
    signal,
  });

/** @type {(headers?: object, signal?: AbortSignal) => Promise<Response>} */
export function pushLine(headers, signal) {
  const streams = [{ stream: { app: "steady" }, values: [[`${Date.now()}000000`, "a line"]] }];
  return post("loki/api/v1/push", { streams }, headers, signal);
}

/**
 * Does it five times a second, whatever comes of it.
 * @param {() => Promise<unknown>} request
 */
export const steadily = (request) => setInterval(() => request().catch(() => {}), 200).unref();
