// Long lists. The coordinator searches them, and sends one page of each.

import { count, html, title } from "./dom.js";

/** What the reader has asked for: their searches, and `NAME_from` for each list whose pages they have turned. */
const wanted = {};
/** The page of each list that was drawn last. */
const drawn = {};

export const listQuery = () => new URLSearchParams(wanted);

/** Keeps only the rows that fit `text`, and shows these lists from their start. */
export function search(key, text, lists) {
  wanted[key] = text;
  lists.forEach((name) => delete wanted[`${name}_from`]);
  dispatchEvent(new Event("listchange"));
}

function turn(name, pages) {
  const { from, rows_max } = drawn[name];
  wanted[`${name}_from`] = Math.max(0, from + pages * rows_max);
  dispatchEvent(new Event("listchange"));
}

export const listTitle = (text, { fitting, total }) => title(text, fitting < total ? `${count(fitting)} of ${count(total)}` : count(total));

/** A page's rows and, if there are others, the way to them. A new page is a new element, and so is not scrolled. */
export function list(name, page, row, kind = "scroll") {
  const { rows, from, fitting, total } = (drawn[name] = page);
  const button = (text, pages, isLast) => html("button.tab", { click: () => turn(name, pages), ...(isLast && { disabled: "" }) }, text);
  return [
    html(`.${kind}`, { "data-from": from }, rows.map(row), total > 0 && fitting === 0 && html("p.note", "None fits the search.")),
    rows.length < fitting &&
      html(".line.pages",
        button("Back", -1, from === 0),
        html("span.note", `${count(from + 1)}–${count(from + rows.length)} of ${count(fitting)}`),
        button("Next", 1, from + rows.length === fitting)),
  ];
}
