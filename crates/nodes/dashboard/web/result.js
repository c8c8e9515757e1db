// A finalized job's spectrum and receipt.

import { get, resultFile } from "./api.js";
import { compact, count, html, svg, title } from "./dom.js";

const RETRY_MS = 5000;
const WIDTH_MAX = 520, HEIGHT = 310, LEFT = 42, TOP = 14, BOTTOM = 268;
/** One repeat can have a count in the billions. The plot ends where this share of the k-mers is behind it. */
const SHOWN_SHARE = 0.999, COUNT_MAX = 400;

let loaded = null;

/** Returns what has arrived so far, and calls `arrived` when there is more. A result never changes. */
export function loadResult(job, arrived) {
  if (job.phase !== "finalized") return {};
  if (job.deleted) return { id: job.id, deletedRoot: job.root, error: "The result was deleted." };
  if (loaded?.id === job.id && !(loaded.retryAt < Date.now())) return loaded;
  const result = (loaded = { ...(loaded?.id === job.id && loaded), id: job.id, retryAt: undefined });
  const keep = (key, promise) =>
    promise
      .then((value) => (result[key] = value))
      .catch((error) => Object.assign(result, { error: error.message, retryAt: Date.now() + RETRY_MS }))
      .finally(arrived);
  keep("receipt", get(`/v1/jobs/${job.id}/receipt`));
  if (job.program === "tidewater") keep("spectrum", resultFile(job.id, "spectrum.histo").then(parseSpectrum));
  return result;
}

const parseSpectrum = (text) => text.split("\n").filter(Boolean).map((line) => line.split(" ").map(Number));

export function spectrum(job, { id, spectrum, error }, width) {
  if (!id || job.program !== "tidewater") return null;
  if (!spectrum?.length) return [title("Spectrum"), html("p.note", spectrum ? "No k-mers." : (error ?? "Fetching…"))];
  const distinct = spectrum.reduce((sum, [, kmers]) => sum + kmers, 0);
  const { k, min_count } = job.params;
  const download = html("button.tab", { "data-job": id, click: () => save(spectrum) }, "Download");
  return [
    html(".line", title("Spectrum", `${count(distinct)} distinct ${k}-mers`), download),
    plot(spectrum, distinct, min_count, Math.min(width, WIDTH_MAX)),
  ];
}

function save(spectrum) {
  const href = URL.createObjectURL(new Blob(spectrum.map((line) => `${line.join(" ")}\n`)));
  html("a", { href, download: "spectrum.histo" }).click();
  URL.revokeObjectURL(href);
}

/** Distinct k-mers by count. The scale is logarithmic, or read errors at count 1 would flatten all else. */
function plot(spectrum, distinct, minCount, width) {
  const right = width - 8;
  let behind = 0;
  const [enough] = spectrum.find(([, kmers]) => (behind += kmers) >= SHOWN_SHARE * distinct);
  const last = Math.min(COUNT_MAX, Math.max(10, Math.ceil(enough * 1.15)));
  const shown = spectrum.filter(([seen]) => seen <= last);
  const decades = Math.max(1, Math.ceil(Math.log10(Math.max(1, ...shown.map(([, kmers]) => kmers)))));
  const pitch = (right - LEFT) / last;
  const x = (seen) => LEFT + (seen - 0.5) * pitch;
  const y = (kmers) => BOTTOM - ((BOTTOM - TOP) * (Math.log10(kmers) + 0.2)) / (decades + 0.2);
  const step = [1, 2, 5, 10, 20, 50].find((step) => last / step <= 8);

  const column = ([seen, kmers]) =>
    svg(`rect.${seen < minCount ? "spared" : "proven"}`,
      { x: x(seen) - pitch * 0.4, y: y(kmers), width: pitch * 0.8, height: BOTTOM - y(kmers) },
      svg("title", `${count(kmers)} k-mers were seen ${seen} times`));
  const level = (kmers) => [
    svg("line.rule", { x1: LEFT, x2: right, y1: y(kmers), y2: y(kmers) }),
    svg("text.value", { x: LEFT - 8, y: y(kmers) + 4 }, compact(kmers)),
  ];
  const tick = (seen) => svg("text.tick", { x: x(seen), y: BOTTOM + 17 }, seen);
  return svg("svg.plot", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img" },
    Array.from({ length: decades + 1 }, (_, power) => level(10 ** power)),
    shown.map(column),
    Array.from({ length: Math.floor(last / step) }, (_, at) => tick((at + 1) * step)),
    svg("text.tick", { x: (LEFT + right) / 2, y: HEIGHT - 3 }, `times seen (solid from ${minCount})`));
}

const root = (hex) => html(".root", html("span.note", "Root (the result's checksum)"), html("code", hex.slice(0, 32), html("wbr"), hex.slice(32)));

export function receipt({ receipt, deletedRoot }) {
  if (deletedRoot) return [title("Result", "deleted"), root(deletedRoot), html("p.note", "A copy that was fetched earlier has this root.")];
  if (!receipt) return null;
  const { forgery_per_try, assumptions } = receipt.risk;
  // Up to release 0.4.0, a receipt left out the risk of the results that its job read.
  const omitsAncestors = !receipt.ancestors && receipt.inputs.some(({ name }) => /^job:[0-9a-f]{16}\//.test(name));
  const collusion = omitsAncestors ? 1 : receipt.risk.collusion;
  const entry = (term, ...value) => [html("dt", term), html("dd", ...value)];
  const chance = (value) => (value >= 1 ? "unbounded" : `1 in ${(1 / value).toPrecision(2).replace("e+", " × 10^")}`);
  return [
    title("Receipt", "signed by the grid"),
    root(receipt.root),
    html("dl",
      entry("Grid key", html("code.name", { title: receipt.grid_key }, receipt.grid_key)),
      entry("Collusion", collusion ? raised(chance(collusion)) : "None: no check depends on trusting a volunteer"),
      forgery_per_try > 0 && entry("Forged seal", raised(chance(forgery_per_try)), " a try"),
      entry("Assumes", assumptions.map((it) => html("p", it))),
      entry("Check it", html("code", `assay job fetch ${receipt.job} --out DIR`), html("br"),
        html("code", "assay result verify DIR"))),
  ];
}

const raised = (text) => text.split("^").map((part, at) => (at ? html("sup", part) : part));
