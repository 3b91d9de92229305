// Builds elements. A string is always text, never markup.

/** @typedef {Node | string | number | null | undefined | false} Content */

const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
const NUMBERS = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} id */
export const field = (id) => /** @type {HTMLInputElement} */ (byId(id));

/**
 * @param {string} tag
 * @param {string} className
 * @param {Content[]} content
 */
export function element(tag, className, ...content) {
  const made = Object.assign(document.createElement(tag), { className });
  for (const part of content) {
    if (part || part === 0) made.append(part instanceof Node ? part : String(part));
  }
  return made;
}

/**
 * Leaves alone what has not changed, so that a selection or the focus there stays.
 * @param {string} id
 * @param {Content[]} content
 */
export function show(id, ...content) {
  const [place, fresh] = [byId(id), [...element("div", "", ...content).childNodes]];
  const old = [...place.childNodes];
  if (old.length !== fresh.length) return place.replaceChildren(...fresh);
  old.forEach((part, index) => part.isEqualNode(fresh[index]) || part.replaceWith(fresh[index]));
}

/**
 * @param {string[]} heads
 * @param {Content[][]} rows
 */
export function table(heads, rows) {
  /** @type {(tag: string, cells: Content[]) => HTMLElement} */
  const row = (tag, cells) => element("tr", "", ...cells.map((cell) => element(tag, "", cell)));
  return element("table", "", row("th", heads), ...rows.map((cells) => row("td", cells)));
}

/** @type {(name: string, value: Content) => HTMLElement} */
export const fact = (name, value) =>
  element("div", "fact", element("span", "faint", name), element("strong", "", value));

/** @param {string} text */
export const aside = (text) => element("p", "faint", text);

/** @param {string} text */
export const warning = (text) => element("p", "marked attention", text);

/** @param {unknown} error */
export const cause = (error) => (error instanceof Error ? error.message : String(error));

/** @param {number[]} nodes */
export const missing = (nodes) => nodes.length > 0 && warning(`No answer from node ${nodes.join(", ")}.`);

/** @param {?number} value */
export const number = (value) => (typeof value === "number" ? NUMBERS.format(value) : "unknown");

/** @param {?number} bytes */
export function size(bytes) {
  if (bytes === null) return "unknown";
  const power = Math.floor(Math.log2(bytes || 1) / 10);
  return `${number(bytes / 1024 ** power)} ${BYTE_UNITS[power] ?? "EiB"}`;
}

/** @param {string} time RFC 3339, in UTC. */
export const moment = (time) => time.slice(0, 19).replace("T", " ");
