// Draws the published result whose id is in the page's address.

import { byId, call, count, date, element, figure, isolated, note, paragraph, plural, show } from "./common.js";
import { code, drawTitle, fact, idInAddress, load, row } from "./published.js";
import { offerSearch } from "./search.js";
import { plot } from "./spectrum.js";

const FILES_SHOWN = 10;

const id = idInAddress();
const api = `/v1/public/results/${id}`;
const fileUrl = (path) => `${api}/file?${new URLSearchParams({ path })}`;

function size(bytes) {
  const power = Math.floor(Math.log10(Math.max(1, bytes)) / 3);
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${["bytes", "kB", "MB", "GB", "TB", "PB"][power]}`;
}

/** A table of the first few of `total` things, which says how many it leaves out. */
function showList(id, rows, total, rest) {
  show(id, element("table", {}, element("tbody", {}, rows)), rows.length < total && note(`And ${count(total - rows.length)} more${rest}.`));
}

function drawHeading({ published_at, bytes }) {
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

load("result", () => call(api), drawTitle, drawHeading, drawFigures, drawReceipt, drawLists, drawSearch, drawSpectrum);
