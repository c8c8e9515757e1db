// Building elements, and writing figures. Text only ever enters the page as a text node, so none needs escaping.

/** html("a.link", {href}, "text", child, [more]) makes an element. The attributes are optional. */
export const html = (name, ...rest) => fill(document.createElement(name.split(".")[0] || "div"), name, rest);

export const svg = (name, ...rest) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", name.split(".")[0]), name, rest);

function fill(element, name, rest) {
  name.split(".").slice(1).filter(Boolean).forEach((each) => element.classList.add(each));
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [key, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(key, value);
    else element.setAttribute(key, value);
  }
  element.append(...present(rest));
  return element;
}

const present = (children) => children.flat(Infinity).filter((child) => child != null && child !== false);

/** Replaces only what has changed in a section, so that a reader's selection, focus and scrolling survive each poll. */
export function show(id, ...children) {
  const section = document.getElementById(id);
  const next = section.cloneNode(false);
  next.append(...present(children));
  update(section, next);
}

function update(node, next) {
  if (node.isEqualNode(next)) return;
  if (!node.cloneNode(false).isEqualNode(next.cloneNode(false))) return node.replaceWith(next);
  const [old, wanted] = [[...node.childNodes], [...next.childNodes]];
  wanted.forEach((child, at) => (old[at] ? update(old[at], child) : node.append(child)));
  old.slice(wanted.length).forEach((child) => child.remove());
}

/** The room inside a card. Pictures are drawn at this size, so that their text is as large on a phone as anywhere. */
export function cardWidth() {
  const card = document.getElementById("stages");
  const { paddingLeft, paddingRight } = getComputedStyle(card);
  return Math.floor(card.clientWidth - parseFloat(paddingLeft) - parseFloat(paddingRight));
}

/** A thin bar of [class, share] layers, each drawn from the left over the one before. */
export const bar = (...layers) =>
  svg("svg.bar", layers.map(([kind, share]) => svg(`rect.${kind}`, { width: `${100 * share}%`, height: "100%" })));

export const title = (text, note) => html("h2", text, note && html("span.note", note));
export const figure = (value, label, kind = "") => html(`.figure.${kind}`, html("b", value), html("span", label));

export const count = (number) => number.toLocaleString("en");
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const compact = (number) => number.toLocaleString("en", { notation: "compact" });

export function bytes(number) {
  const power = Math.min(5, Math.floor(Math.log10(Math.max(number, 1)) / 3));
  return `${Number((number / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

export function duration(seconds) {
  if (seconds < 120) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.round(seconds / 3600)} h` : `${Math.round(seconds / 86400)} days`;
}

export function when(unixTime) {
  const date = new Date(unixTime * 1000);
  const day = date.toDateString() === new Date().toDateString() ? {} : { day: "numeric", month: "short" };
  return date.toLocaleString("en-GB", { ...day, hour: "2-digit", minute: "2-digit" });
}
