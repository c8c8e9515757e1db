// Draws the published result whose id is in the page's address.

import { byId, call, count, date, element, figure, isolated, note, paragraph, plural, show } from "./common.js";
import { offerSearch } from "./search.js";
import { plot } from "./spectrum.js";

const RETRY_MS = 5_000;
const FILES_SHOWN = 10;

history.replaceState(null, "", location.pathname.replace(/\/$/, "") + location.hash);
const id = encodeURIComponent(location.pathname.split("/").pop());
const api = `/v1/public/results/${id}`;
const fileUrl = (path) => `${api}/file?${new URLSearchParams({ path })}`;

function size(bytes) {
  const power = Math.floor(Math.log10(Math.max(1, bytes)) / 3);
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${["bytes", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

const code = (text) => element("code", {}, text);
const row = (what, amount) => element("tr", {}, element("td", { className: "text" }, ...what), element("td", {}, amount));

/** A table of the first few of `total` things, which says how many it leaves out. */
function showList(id, rows, total, rest) {
  show(id, element("table", {}, element("tbody", {}, rows)), rows.length < total && note(`And ${count(total - rows.length)} more${rest}.`));
}

function drawHeading({ title, description, published_at, bytes }) {
  document.title = title;
  show("title", isolated(title));
  show("description", description.split(/\n\s*\n/).filter(Boolean).map((text) => paragraph(text)));
  show(
    "actions",
    element("a", { className: "button", href: `${api}/result.tar` }, `Download all (${size(bytes)})`),
    element("a", { href: `${api}/receipt.json` }, "Receipt"),
    element("span", { className: "note" }, `Published on ${date(published_at)}`),
  );
}

function drawFigures({ contributors_total, stages, inputs_total, files_total }) {
  const total = (value, one, many) => figure(count(value), plural(value, one, many));
  show(
    "figures",
    total(contributors_total, "volunteer helped", "volunteers helped"),
    total(stages.reduce((sum, { tasks }) => sum + tasks, 0), "task", "tasks"),
    total(inputs_total, "input file", "input files"),
    total(files_total, "result file", "result files"),
  );
}

function drawReceipt({ title, published_at, root, grid_key, program, params, stages, risk, ancestors, ancestors_total }) {
  const fact = (term, ...value) => [element("dt", {}, term), element("dd", {}, ...value)];
  const settings = Object.entries(params).map(([name, value]) => `, ${name} = ${value}`).join("");
  const chance = risk.collusion >= 1 ? "Unbounded" : `At most ${risk.collusion.toExponential(1)}`;
  const earlier = ancestors.map(({ job, root }) => paragraph(`Job ${job}, with root `, code(root ?? "unknown")));
  if (ancestors_total > ancestors.length) earlier.push(paragraph(`And ${count(ancestors_total - ancestors.length)} more, which the receipt lists.`));
  const facts = [
    fact("Root", code(root)),
    fact("Program", (program === "wasm" ? "The submitter's own pipeline" : program) + settings),
    fact("Checks", stages.map(({ name, proven_by }) => paragraph(element("b", {}, isolated(name)), `: proven by ${proven_by}.`))),
    earlier.length ? fact("Computed from", earlier, paragraph("Their risk and assumptions are included below.")) : [],
    fact("Risk of collusion", risk.collusion ? chance : "None: no check depends on trusting a volunteer"),
    fact("Assumes", risk.assumptions.map((text) => paragraph(text))),
    fact("Check it", code(`tar xf ${id}.tar\nassay result verify ${id} --grid-key ${grid_key}`)),
    fact("Cite it", isolated(title), `. ${date(published_at)}. ${location.origin}${location.pathname}. Root ${root}.`),
  ];
  show("receipt", element("dl", { className: "facts" }, ...facts));
}

function drawLists({ files, files_total, inputs, inputs_total, contributors, contributors_total }) {
  const file = ({ path, bytes }) => row([element("a", { href: fileUrl(path) }, isolated(path))], size(bytes));
  const input = ({ name, bytes, sha256 }) => row([isolated(name), sha256 && element("small", {}, code(sha256))], size(bytes));
  const contributor = ({ name, team, points }) =>
    row([isolated(name ?? "Anonymous"), team && element("small", {}, isolated(team))], `${count(points)} ${plural(points, "point", "points")}`);
  showList("files", files.slice(0, FILES_SHOWN).map(file), files_total, ", which the receipt lists");
  showList("inputs", inputs.map(input), inputs_total, ", which the receipt lists");
  showList("contributors", contributors.map(contributor), contributors_total, "");
}

function drawSearch(result) {
  if (result.program === "tidewater") offerSearch(api, result);
}

async function drawSpectrum({ program, params }) {
  if (program !== "tidewater") return;
  byId("spectrum").hidden = false;
  try {
    const reply = await fetch(fileUrl("spectrum.histo"));
    if (!reply.ok) throw new Error(reply.statusText);
    show("plot", plot(await reply.text(), params.min_count, byId("plot").clientWidth));
  } catch {
    show("plot", note("The spectrum cannot be fetched just now. Please reload the page in a moment."));
  }
}

async function load() {
  const result = await call(api).catch((error) => {
    const isGone = error.kind === "not-found";
    show("title", isGone ? "There is no such result" : "The grid is not answering just now");
    show("description", paragraph(isGone ? "It may have been withdrawn." : "This page will keep trying."));
    if (!isGone) setTimeout(load, RETRY_MS);
  });
  if (!result) return;
  byId("result").hidden = false;
  for (const draw of [drawHeading, drawFigures, drawReceipt, drawLists, drawSearch, drawSpectrum]) draw(result);
}

load();
