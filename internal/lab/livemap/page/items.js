// @ts-check
/** @import {Holdings, ItemRow, Layout} from "./types.js" */
import { byId, element, fetchJSON, percent } from "./dom.js";

const namedHolders = 12;
const roleNames = { owner: "owner", backup: "backup", copy: "copies", retired: "know it is outdated", stopped: "on stopped devices, out of reach" };

/** The list of items, and the holders of the chosen one. */
export class Items {
  chosen = -1;
  search = /** @type {HTMLInputElement} */ (byId("search"));
  list = byId("items");

  /** @param {Layout} layout @param {(holdings: Holdings | null) => void} show */
  constructor(layout, show) {
    this.layout = layout;
    this.show = show;
    this.search.oninput = () => this.refreshList();
    byId("item-close").onclick = () => this.choose(-1);
  }

  /** @param {number} item or -1 for none */
  async choose(item) {
    this.chosen = item;
    await Promise.all([this.refreshHolders(), this.refreshList()]);
  }

  async refresh() {
    // Rows must not move from under the pointer or the keyboard.
    const inUse = this.list.matches(":hover, :focus-within");
    await Promise.all([this.refreshHolders(), inUse || this.refreshList()]);
  }

  async refreshList() {
    const query = this.search.value;
    /** @type {{found: number, items: ItemRow[]}} */
    const { found, items } = await fetchJSON(`items?q=${encodeURIComponent(query)}`);
    if (query !== this.search.value) return;
    this.list.replaceChildren(...items.map((item) => this.row(item)));
    byId("found").textContent = found ? `${items.length} of ${found.toLocaleString()}. Click one to see who holds it.` : "No item has such a name.";
  }

  /** @param {ItemRow} item */
  row({ item, name, bytes, reads, missed, holders, versions }) {
    const cells = [element("button", name), `${Math.ceil(bytes / 1000)}`, reads.toLocaleString(), percent(missed, reads), `${holders}`];
    const row = element("tr", ...cells.map((cell) => element("td", cell)));
    if (versions > 1) row.firstElementChild?.append(element("mark", `${versions} versions`));
    row.classList.toggle("chosen", item === this.chosen);
    row.onclick = () => this.choose(item === this.chosen ? -1 : item);
    return row;
  }

  async refreshHolders() {
    const chosen = this.chosen;
    /** @type {Holdings | null} */
    const holdings = chosen < 0 ? null : await fetchJSON(`items/${chosen}`);
    if (chosen !== this.chosen) return;
    byId("item").hidden = !holdings;
    this.show(holdings);
    if (!holdings) return;
    byId("item-name").textContent = holdings.item.name;
    const lines = [...Map.groupBy(holdings.holders, (h) => h.version)].map(([version, holders], age) => {
      const roles = Object.entries(roleNames).flatMap(([role, called]) => {
        const names = holders.filter((h) => h.role === role).map((h) => this.layout.devices[h.device].name);
        const more = names.length > namedHolders ? ` and ${names.length - namedHolders} more` : "";
        return names.length ? [element("br"), `${called}: ${names.slice(0, namedHolders).join(", ")}${more}`] : [];
      });
      return element("p", element("b", `${age ? "Older" : "Newest"} version`), ` (number ${version})`, ...roles);
    });
    byId("item-holders").replaceChildren(...(lines.length ? lines : ["No device holds it."]));
  }
}
