// Requests to the node that served the page, as the tenant and user in the header's fields.

/** @import { Stats } from "./types.js" */

const STATS_HEADER = "x-treering-stats";
/** Proxies refuse addresses from 8 KB, so longer parameters go in a form where the API takes one. */
const MAX_SEARCH_LENGTH = 4000;
const TAKES_FORMS = /^(loki\/)?api\/v1\//;

/** The node wants other credentials, so asking again would not help. */
export class Denied extends Error {}

/** The credentials are good, but lack a right. */
export class Forbidden extends Denied {}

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
  });
  // The cluster's figures are the same for every tenant, even for one that cannot exist.
  if (!path.startsWith("admin/")) {
    headers.set("x-scope-orgid", asBytes(sessionStorage.getItem("tenant") ?? ""));
  }
  const [user, token] = [sessionStorage.getItem("user"), sessionStorage.getItem("token")];
  const pair = btoa(asBytes(`${user}:${token}`));
  if (token) headers.set("authorization", user ? `Basic ${pair}` : `Bearer ${token}`);
  const search = new URLSearchParams(
    Object.entries(parameters).map(([name, value]) => [name, `${value}`]),
  );
  const response = await (`${search}`.length > MAX_SEARCH_LENGTH && TAKES_FORMS.test(path)
    ? fetch(path, { method: "POST", body: search, headers, signal })
    : fetch(`${path}?${search}`, { headers, signal }));
  if (!response.ok) {
    const Failure = { 401: Denied, 403: Forbidden }[response.status] ?? Error;
    throw new Failure(await cause(response));
  }
  return {
    body: await response.json(),
    stats: JSON.parse(response.headers.get(STATS_HEADER) ?? "null"),
  };
}

/** @param {string} text */
const asBytes = (text) => String.fromCharCode(...new TextEncoder().encode(text));

/** @param {Response} response */
async function cause(response) {
  if ([414, 431].includes(response.status)) {
    return "The query is too long: this API takes it in an address, which holds 64 KB at most.";
  }
  if (response.headers.get("content-type")?.includes("json")) {
    const body = await response.json();
    return body.error ?? body.errors?.[0]?.msg ?? JSON.stringify(body);
  }
  return (await response.text()).trim() || `${response.status} ${response.statusText}`;
}
