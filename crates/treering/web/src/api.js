// Requests to the node that served the page, as the tenant and user in the header's fields.

/** @import { Stats } from "./types.js" */

const STATS_HEADER = "x-treering-stats";

/** The node wants other credentials, so asking again would not help. */
export class Denied extends Error {}

/**
 * @param {string} path Relative, so that the page works under a proxy's prefix.
 * @param {Record<string, string | number>} [parameters]
 * @param {AbortSignal} [signal]
 * @returns {Promise<{ body: any, stats: Stats | null }>}
 */
export async function get(path, parameters = {}, signal = undefined) {
  const headers = new Headers({
    [STATS_HEADER]: "1",
    "x-loki-response-encoding-flags": "categorize-labels",
    "x-requested-with": "fetch",
    "x-scope-orgid": sessionStorage.getItem("tenant") ?? "",
  });
  const [user, token] = [sessionStorage.getItem("user"), sessionStorage.getItem("token")];
  const pair = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${token}`)));
  if (token) headers.set("authorization", user ? `Basic ${pair}` : `Bearer ${token}`);
  const search = new URLSearchParams(
    Object.entries(parameters).map(([name, value]) => [name, `${value}`]),
  );
  const response = await fetch(`${path}?${search}`, { headers, signal });
  if (!response.ok) {
    const Failure = [401, 403].includes(response.status) ? Denied : Error;
    throw new Failure(await cause(response));
  }
  return {
    body: await response.json(),
    stats: JSON.parse(response.headers.get(STATS_HEADER) ?? "null"),
  };
}

/** @param {Response} response */
async function cause(response) {
  if (response.headers.get("content-type")?.includes("json")) {
    const body = await response.json();
    return body.error ?? body.errors?.[0]?.msg ?? JSON.stringify(body);
  }
  return (await response.text()).trim() || `${response.status} ${response.statusText}`;
}
