// Draws the published study whose id, and perhaps version, is in the page's address.

import { byId, call, count, date, element, figure, isolated, note, paragraph, plural, show } from "./common.js";
import { code, drawTitle, fact, idInAddress, load, longTable, row } from "./published.js";
import { offerStudySearch } from "./study-search.js";

const named = idInAddress();

/** The manifest is asked for by version, in case a later one is published meanwhile. */
async function getStudy() {
  const page = await call(`/v1/public/studies/${named}`);
  const version = `${page.id}@${page.version}`;
  const manifestUrl = `/v1/public/studies/${version}/study.json`;
  const { samples, lacking, params } = await call(manifestUrl);
  return { ...page, samples, lacking, params: JSON.parse(params), manifestUrl, address: `${location.origin}/studies/${version}` };
}

function drawHeading({ id, authors, published_at, version, versions, manifestUrl }) {
  if (authors.length) byId("description").prepend(paragraph(element("b", {}, isolated(authors.join("; ")))));
  show(
    "actions",
    element("a", { className: "button", href: manifestUrl, download: "study.json" }, "Signed list of samples"),
    element("span", { className: "note" }, `Version ${version}. First published on ${date(published_at)}`),
    version !== versions.at(-1) && element("a", { href: `/studies/${id}` }, "There is a later version"),
  );
}

function drawFigures({ samples, lacking, params }) {
  show(
    "figures",
    figure(count(samples.length), plural(samples.length, "sample", "samples")),
    lacking.length > 0 && figure(count(lacking.length), "more with no result"),
    figure(params.k, "bases in a k-mer"),
    figure(count(params.min_count), "is the least count kept"),
  );
}

function citation({ authors, title, version, published_at, doi, address, licence, checksum }) {
  const year = new Date(published_at * 1000).getUTCFullYear();
  const lead = authors.length ? [isolated(authors.join("; ")), ` (${year}). `, isolated(title)] : [isolated(title), ` (${year})`];
  return [...lead, `. Version ${version} [Data set]. `, doi && `https://doi.org/${doi}. `, `${address}. `, licence && ["Licence: ", isolated(licence), ". "], `Checksum ${checksum}.`];
}

function drawFacts(study) {
  const { id, licence, doi, versions, params, address, grid_key, lacking } = study;
  const facts = [
    fact("Cite it", ...citation(study)),
    fact("Licence", isolated(licence ?? "None is stated")),
    doi ? fact("DOI", element("a", { href: `https://doi.org/${doi.split("/").map(encodeURIComponent).join("/")}` }, doi)) : [],
    fact("Versions", versions.flatMap((version) => [element("a", { href: `/studies/${id}@${version}` }, version), " "])),
    fact("Counted with", Object.entries(params).map(([name, value]) => `${name} = ${JSON.stringify(value)}`).join(", ")),
    fact("Search it, with proofs", code(`assay result query ${address} --fasta FILE --grid-key ${grid_key}${lacking.length ? " --allow-lacking" : ""}`)),
  ];
  show("receipt", element("dl", { className: "facts" }, ...facts));
}

function drawSamples({ samples, lacking }) {
  const details = (fields) => element("small", {}, isolated(Object.entries(fields).map(([name, value]) => `${name}: ${value}`).join("; ")));
  const counted = ({ name, fields, job }) =>
    row([element("a", { href: `/results/${job}` }, isolated(name)), details(fields)], element("a", { href: `/v1/public/results/${job}/result.tar` }, "Download"));
  show("samples", samples.length ? longTable(samples, counted) : note("No sample has a result."));
  show("lacking", longTable(lacking, ({ name, fields, reason }) => row([isolated(name), ` (${reason})`, details(fields)], "")));
  byId("lacking").parentElement.hidden = lacking.length === 0;
}

load("study", getStudy, drawTitle, drawHeading, drawFigures, drawFacts, drawSamples, offerStudySearch);
