// The tenant, user and token in the header's fields, and those that requests are made with.

import { byId, field } from "./dom.js";

/** Kept for the life of the tab. Only the tenant is ever in the address. */
const NAMES = ["tenant", "user", "token"];

/** @param {string} name */
const isEdited = (name) => field(name).value.trim() !== (sessionStorage.getItem(name) ?? "");

function markEdits() {
  byId("unapplied").textContent = NAMES.some(isEdited) ? "Not in use yet" : "";
}

/** Says who asks, so that a reply to someone else can be told. */
export const credentials = () =>
  JSON.stringify(["user", "token"].map((name) => sessionStorage.getItem(name) ?? ""));

export function startIdentity() {
  for (const name of NAMES) field(name).value = sessionStorage.getItem(name) ?? "";
  byId("identity").oninput = markEdits;
}

/** Puts what is typed to use. */
export function applyIdentity() {
  for (const name of NAMES) sessionStorage.setItem(name, field(name).value.trim());
  markEdits();
}

/** @param {string} name */
export function chooseTenant(name) {
  field("tenant").value = name;
  sessionStorage.setItem("tenant", name);
  markEdits();
}
