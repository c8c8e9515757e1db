// The search box of a k-mer result. The grid does the looking up, so the page also names the command that proves it.

import { byId, call, count, element, isolated, note, show } from "./common.js";

const REQUEST_BYTES_MAX = 60_000;
const RETRY_MS = 2_000;

export const alert = (text) => element("p", { className: "alert" }, text);
export const cells = (tag, name, ...numbers) =>
  element("tr", {}, element(tag, { className: "text" }, name), numbers.map((number) => element(tag, {}, number)));
export const figures = ({ kmers, solid, median_count }) =>
  kmers ? [`${count(solid)} (${Math.floor((100 * solid) / kmers)}%)`, count(median_count)] : ["–", "–"];

/** What to say below the figures that were `found` for `text`. */
export const remarks = (text, found, { params, address, grid_key, lacking }) => [
  found.length === 1 && found[0].name === "sequence" && /^[^>@].*\n/.test(text.trim()) && note("These lines were read as one sequence. To look up several, put a line such as >name above each."),
  found.some(({ kmers }) => kmers === 0) && alert(`A sequence cannot be looked up unless ${params.k} letters in a row are all A, C, G or T.`),
  note(`A k-mer is solid if its count is at least ${params.min_count}. Any other counts as 0. To prove these figures against the grid's signature:`),
  element("code", {}, `assay result query ${address} --fasta FILE --grid-key ${grid_key}${lacking?.length ? " --allow-lacking" : ""}`),
];

export async function ask(path, question) {
  if (new Blob([JSON.stringify(question)]).size > REQUEST_BYTES_MAX) throw new Error("that is too much to search for here; `assay result query` takes any amount");
  return call(path, question).catch((error) => {
    throw error.kind ? error : new Error("the grid is not answering just now");
  });
}

export const isIndexing = (message) => message?.startsWith("the result is being indexed");

export function awaitIndex(what) {
  show("found", note(`The grid is indexing ${what}. Later searches will be quicker.`));
  return new Promise((resolve) => setTimeout(resolve, RETRY_MS));
}

/** Shows the form. `search` gets its text, and draws the answer. */
export function onSearch(search) {
  const form = byId("search").querySelector("form");
  const button = form.querySelector("button");
  byId("search").hidden = false;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    button.disabled = true;
    show("found", note("Searching…"));
    await search(form.elements.text.value).catch((error) => show("found", alert(`Sorry, ${error.message}.`)));
    button.disabled = false;
  });
}

async function searchOne(api, text) {
  for (;;) {
    try {
      return await ask(`${api}/search`, { text });
    } catch (error) {
      if (!isIndexing(error.message)) throw error;
    }
    await awaitIndex("this result");
  }
}

export function offerSearch(api, result) {
  onSearch(async (text) => {
    const found = await searchOne(api, text);
    const rows = found.map((it) => cells("td", isolated(it.name), count(it.kmers), ...figures(it)));
    const head = cells("th", "Sequence", "K\u2011mers", "Solid", "Median count");
    const table = element("table", {}, element("thead", {}, head), element("tbody", {}, rows));
    show("found", table, remarks(text, found, { ...result, address: location.origin + location.pathname }));
  });
}
