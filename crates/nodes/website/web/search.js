// The search box of a k-mer result. The grid does the looking up, so the page also names the command that proves it.

import { byId, call, count, element, isolated, note, show } from "./common.js";

const REQUEST_BYTES_MAX = 60_000;
const RETRY_MS = 2_000;

const alert = (text) => element("p", { className: "alert" }, text);
const row = (tag, name, ...numbers) =>
  element("tr", {}, element(tag, { className: "text" }, name), numbers.map((number) => element(tag, {}, number)));

function draw(text, found, { params, grid_key }) {
  const figures = ({ kmers, solid, median_count }) => (kmers ? [`${count(solid)} (${Math.floor((100 * solid) / kmers)}%)`, count(median_count)] : ["–", "–"]);
  const rows = found.map((it) => row("td", isolated(it.name), count(it.kmers), ...figures(it)));
  const head = row("th", "Sequence", "K\u2011mers", "Solid", "Median count");
  show(
    "found",
    element("table", {}, element("thead", {}, head), element("tbody", {}, rows)),
    found.length === 1 && found[0].name === "sequence" && /^[^>@].*\n/.test(text.trim()) && note("These lines were read as one sequence. To look up several, put a line such as >name above each."),
    found.some(({ kmers }) => kmers === 0) && alert(`A sequence cannot be looked up unless ${params.k} letters in a row are all A, C, G or T.`),
    note(`A k-mer is solid if its count is at least ${params.min_count}. Any other counts as 0. To prove these figures against the receipt:`),
    element("code", {}, `assay result query ${location.origin}${location.pathname} --fasta FILE --grid-key ${grid_key}`),
  );
}

async function search(api, text) {
  if (new Blob([JSON.stringify({ text })]).size > REQUEST_BYTES_MAX) throw new Error("that is too much to search for here; `assay result query` takes any amount");
  show("found", note("Searching…"));
  for (;;) {
    try {
      return await call(`${api}/search`, { text });
    } catch (error) {
      if (!error.message.startsWith("the result is being indexed")) throw error.kind ? error : new Error("the grid is not answering just now");
    }
    show("found", note("The grid is indexing this result. Later searches will be quicker."));
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

export function offerSearch(api, result) {
  const form = byId("search").querySelector("form");
  const button = form.querySelector("button");
  byId("search").hidden = false;
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    button.disabled = true;
    try {
      const text = form.elements.text.value;
      draw(text, await search(api, text), result);
    } catch (error) {
      show("found", alert(`Sorry, ${error.message}.`));
    }
    button.disabled = false;
  });
}
