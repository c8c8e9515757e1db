// What the pages of published results and studies share, and the list of them.

import { byId, count, date, element, isolated, paragraph, show } from "./common.js";

const RETRY_MS = 5_000;
const ROWS_AT_ONCE = 100;

export const code = (text) => element("code", {}, text);
export const row = (what, amount) => element("tr", {}, element("td", { className: "text" }, ...what), element("td", {}, amount));
export const fact = (term, ...value) => [element("dt", {}, term), element("dd", {}, ...value)];

/** The last part of the page's address. A slash after it is dropped, so that the address can be cited. */
export function idInAddress() {
  history.replaceState(null, "", location.pathname.replace(/\/$/, "") + location.hash);
  return location.pathname.split("/").pop().replace("%40", "@");
}

export function drawTitle({ title, description }) {
  document.title = title;
  show("title", isolated(title));
  show("description", description.split(/\n\s*\n/).filter(Boolean).map((text) => paragraph(text)));
}

/** Draws what `get` gives, and keeps trying while the grid does not answer. `what` names it. */
export async function load(what, get, ...drawers) {
  const found = await get().catch((error) => {
    const isGone = error.kind === "not-found";
    show("title", isGone ? `There is no such ${what}` : "The grid is not answering just now");
    show("description", paragraph(isGone ? "It may have been withdrawn." : "This page will keep trying."));
    if (!isGone) setTimeout(load, RETRY_MS, what, get, ...drawers);
  });
  if (!found) return;
  byId("result").hidden = false;
  for (const draw of drawers) draw(found);
}

/** A table of the first of `items`, with a button that says how many there are, and adds more. */
export function longTable(items, toRow, head) {
  const body = element("tbody", {});
  const extend = () => {
    body.append(...items.slice(body.rows.length, Math.max(ROWS_AT_ONCE, 10 * body.rows.length)).map(toRow));
    more.textContent = `Show more (${count(body.rows.length)} of ${count(items.length)} are shown)`;
    more.hidden = body.rows.length === items.length;
  };
  const more = element("button", { className: "link", onclick: extend });
  extend();
  return [element("table", {}, head && element("thead", {}, head), body), more];
}

/** Studies first, so that no number of single results can hide one. */
export const links = ({ studies = [], results }) => [
  ...studies.map((link) => ({ ...link, href: `/studies/${link.id}`, kind: "Study" })),
  ...results.map((link) => ({ ...link, href: `/results/${link.id}` })),
];

export const linkRow = ({ href, title, kind, published_at }) =>
  element("tr", {}, element("td", { className: "text" }, element("a", { href }, isolated(title)), kind && element("small", {}, kind)),
    element("td", { className: "note" }, date(published_at)));
