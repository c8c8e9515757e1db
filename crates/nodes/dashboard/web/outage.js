// What the page says while its coordinator gives no figures.

import { token } from "./api.js";
import { html } from "./dom.js";

/** Each address has its own storage, so the token goes along. It is kept out of the link, which may be copied. */
function follow(event) {
  event.preventDefault();
  location.assign(`${event.currentTarget.href}&${new URLSearchParams({ token: token.get() })}`);
}

export function outage(why, coordinators) {
  const link = ({ url }) => html("a", { href: `${new URL("/dashboard", url)}#${location.hash.slice(1)}`, click: follow }, new URL(url).host);
  const others = coordinators.filter(({ url }) => new URL(url).origin !== location.origin);
  return [
    html("span", html("b", `Not live: ${why}.`), " What is shown may be out of date. This page keeps trying."),
    others.length > 0 && html("span", "The grid's other addresses:", others.map(link)),
  ];
}
