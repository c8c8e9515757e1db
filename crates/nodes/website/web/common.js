// Building elements, and calling the API. Text only ever enters the page as a text node, so none needs escaping.

const TIMEOUT_MS = 15_000;

export const byId = (id) => document.getElementById(id);

/** element("a", {href}, "text", child) makes an element with these properties and children. */
export function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...present(children));
  return made;
}

/** Replaces an element's children only if they have changed, so that selection and focus survive a refresh. */
export function show(id, ...children) {
  const next = byId(id).cloneNode(false);
  next.append(...present(children));
  if (!next.isEqualNode(byId(id))) byId(id).replaceChildren(...next.childNodes);
}

const present = (children) => children.flat().filter((child) => child != null && child !== false);

export const count = (number) => number.toLocaleString("en");
export const plural = (number, one, many) => (number === 1 ? one : many);
export const date = (unixTime) => new Date(unixTime * 1000).toLocaleDateString("en-GB", { dateStyle: "long", timeZone: "UTC" });

/** A large number, for a list with the class "figures". */
export const figure = (value, label) => element("div", {}, element("dt", {}, label), element("dd", {}, value));

export const paragraph = (...children) => element("p", {}, ...children);
export const note = (...children) => element("p", { className: "note" }, ...children);

/** Isolates a stranger's text, so that its direction of writing cannot reorder the text around it. */
export const isolated = (text) => element("bdi", { title: text }, text);

/** The grid answered, but not with success. `kind` is the API's cause, such as "not-found". */
export class Problem extends Error {
  constructor({ cause, error }) {
    super(error);
    this.kind = cause;
  }
}

/** A GET, or with a body, a POST. */
export async function call(path, body) {
  const post = body && { method: "POST", headers: { "content-type": "application/json" }, body: JSON.stringify(body) };
  const reply = await fetch(path, { ...post, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!reply.ok) throw new Problem(await reply.json());
  return reply.json();
}
