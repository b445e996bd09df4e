// @ts-check
// Building and refreshing elements. Strings only ever become text nodes.

/** @typedef {Node | string | false | null | undefined} Child */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Child[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((child) => child || []));
  return element;
}

/** @param {string} id */
export const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** @param {string} label @param {() => unknown} onclick */
export const button = (label, onclick, className = "") => el("button", { type: "button", className, onclick }, label);

/** @param {string} label @param {string} href */
export const linkButton = (label, href, className = "") => el("a", { className: `button ${className}`, href }, label);

/** Leads to a view that takes this one's place, so that Back skips the way there. @param {string} label @param {string} href */
export const swapButton = (label, href) => button(label, () => location.replace(href));

/** A row of buttons of which one is pressed. @template T @param {[T, string][]} options @param {T} chosen @param {(value: T) => void} choose */
export const toggles = (options, chosen, choose) => el("div", { className: "actions toggles" },
  ...options.map(([value, label]) => Object.assign(button(label, () => choose(value)), { ariaPressed: String(value === chosen) })));

/** @param {string} value @param {(search: string) => void} change */
export function searchBox(value, change) {
  const label = "Search names and notes";
  const box = el("input", { id: "search", type: "search", value, placeholder: label, ariaLabel: label, autocapitalize: "none" });
  box.oninput = () => change(box.value.trim());
  return box;
}

/** @param {Child[]} children */
export const actions = (...children) => el("div", { className: "actions" }, ...children);

/**
 * @param {"plain" | "warning" | "ready" | "saved" | "queued" | "not-saved" | "unconfirmed"} kind
 * @param {string} headline
 * @param {Child[]} more strings become paragraphs
 */
export function notice(kind, headline, ...more) {
  const parts = more.map((part) => (part && typeof part === "string" ? el("p", {}, part) : part));
  return el("div", { className: `notice ${kind}` }, el("strong", {}, headline), ...parts);
}

/** @param {[string, Child][]} rows those without a value are left out */
export const table = (rows) =>
  el("dl", {}, ...rows.flatMap(([label, value]) => (value ? [el("dt", {}, label), el("dd", {}, value)] : [])));

/**
 * Makes parent's children look like these, and keeps the elements that are
 * already there, so that a refresh takes away no focus, selection or tap.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function show(parent, ...children) {
  const wanted = children.flatMap((child) => (child ? (typeof child === "string" ? new Text(child) : child) : []));
  wanted.forEach((next, i) => {
    const present = parent.childNodes[i];
    if (!present) {
      parent.append(next);
    } else if (present instanceof HTMLElement && next instanceof HTMLElement && sameShell(present, next)) {
      present.onclick = next.onclick;
      show(present, ...next.childNodes);
    } else if (present instanceof HTMLElement || !present.isEqualNode(next)) {
      present.replaceWith(next);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
}

/** @param {Element} a @param {Element} b */
function sameShell(a, b) {
  return a.tagName === b.tagName && a.attributes.length === b.attributes.length &&
    [...a.attributes].every(({ name, value }) => b.getAttribute(name) === value);
}
