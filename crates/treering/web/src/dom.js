// Builds elements. Strings only ever become text nodes, so users' text stays text.

/** @typedef {Node | string} Child */

const PALETTE = [
  "#5fb3f5",
  "#6fcf97",
  "#c597f7",
  "#4fd1c5",
  "#f591b7",
  "#c3d964",
  "#8f9bff",
  "#f2a27a",
];

/**
 * @param {string} selector A tag and its classes, such as "p.quiet".
 * @param {Child[]} children
 */
export function element(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const made = document.createElement(tag);
  made.classList.add(...classes);
  made.append(...children);
  return made;
}

/**
 * @param {HTMLElement} target
 * @param {Record<string, string | number>} properties
 */
export function styled(target, properties) {
  for (const [name, value] of Object.entries(properties)) {
    target.style.setProperty(name, String(value));
  }
  return target;
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** Long enough to copy what is selected, and too short to hide an outage. */
const HOLD_MILLIS = 8000;
/** @type {WeakMap<HTMLElement, number>} */
const drawnAt = new WeakMap();

/**
 * Replaces a pane's contents, a little later if someone has selected text in it.
 * @param {HTMLElement} pane
 * @param {Child[]} children
 */
export function redraw(pane, ...children) {
  const selection = getSelection();
  const isSelected = selection?.isCollapsed === false && selection.containsNode(pane, true);
  const isHeld = isSelected && performance.now() < (drawnAt.get(pane) ?? -Infinity) + HOLD_MILLIS;
  pane.classList.toggle("is-held", isHeld);
  if (isHeld) return;
  pane.replaceChildren(...children);
  drawnAt.set(pane, performance.now());
}

/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * @param {string} selector
 * @param {string} text
 * @param {() => void} action
 */
export function button(selector, text, action) {
  const made = element(selector, text);
  made.addEventListener("click", action);
  return made;
}

/**
 * @param {string[]} headings
 * @param {Child[][]} rows
 * @param {number} textColumns The columns after these hold figures.
 */
export function table(headings, rows, textColumns) {
  /** @type {(tag: string, cells: Child[]) => HTMLElement} */
  const row = (tag, cells) =>
    element(
      "tr",
      ...cells.map((cell, at) => element(at < textColumns ? tag : `${tag}.figure`, cell)),
    );
  return element("table", row("th", headings), ...rows.map((cells) => row("td", cells)));
}

/** @param {number} index */
export const colour = (index) => PALETTE[Math.max(index, 0) % PALETTE.length];

/** @type {Map<string, number>} */
const nodeColours = new Map();

/**
 * A node's place in the palette, which stays as other nodes come and go.
 * @param {string} address
 */
export function nodeColour(address) {
  if (!nodeColours.has(address)) nodeColours.set(address, nodeColours.size);
  return nodeColours.get(address) ?? 0;
}

/** @param {number} index */
export const swatch = (index) => styled(element("span.swatch"), { "--colour": colour(index) });

/** @param {unknown} error */
export const messageOf = (error) => (error instanceof Error ? error.message : String(error));
