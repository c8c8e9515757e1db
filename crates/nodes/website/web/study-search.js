// The search box of a study. It asks about the samples a batch at a time, and shows nothing until each has answered or failed.

import { count, element, isolated, note, paragraph, plural, show } from "./common.js";
import { longTable } from "./published.js";
import { alert, ask, awaitIndex, cells, figures, isIndexing, onSearch, remarks } from "./search.js";

const BATCH_RESULTS_MAX = 64;

/** Each sample, with what was `found` in it, or an `error`. */
async function searchAll(samples, text) {
  const all = samples.map((sample) => ({ ...sample }));
  for (let waiting = all; waiting.length > 0; ) {
    for (let asked = 0; asked < waiting.length; ) {
      const batch = waiting.slice(asked, asked + BATCH_RESULTS_MAX);
      const answers = await ask("/v1/public/searches", { jobs: batch.map(({ job }) => job), text });
      answers.forEach((answer, place) => Object.assign(batch[place], { error: null }, answer));
      asked += answers.length;
      show("found", note(`Searched ${count(all.filter(({ found }) => found).length)} of ${count(all.length)} samples…`));
    }
    waiting = waiting.filter(({ error }) => isIndexing(error));
    if (waiting.length > 0) await awaitIndex(`${count(waiting.length)} ${plural(waiting.length, "sample", "samples")}`);
  }
  return all;
}

/** As `assay result query` prints it. A sample that could not be searched has no figures. */
function asTsv(samples, sequences) {
  const quoted = (cell) => (cell.includes('"') ? `"${cell.replaceAll('"', '""')}"` : cell);
  const lines = ({ name: sample, found }) =>
    (found ?? sequences).map(({ name, kmers, solid, median_count }) => `${quoted(sample)}\t${name}\t${kmers}\t${found && kmers ? `${solid}\t${median_count}` : "NA\tNA"}\n`).join("");
  return new Blob(["sample\tname\tkmers\tsolid\tmedian_count\n", ...samples.map(lines)], { type: "text/tab-separated-values" });
}

let tsvUrl;

function draw(text, samples, { params, lacking, address, grid_key }) {
  const [answered, failed] = [samples.filter(({ found }) => found), samples.filter(({ found }) => !found)];
  if (answered.length === 0) throw new Error(failed[0].error);
  const rows = answered.flatMap((sample) => sample.found.map((it, place) => ({ ...it, sample, place })));
  const sequences = answered[0].found;
  const summary = (sequence, place) => {
    const having = answered.filter(({ found }) => found[place].median_count > 0).length;
    return cells("td", isolated(sequence.name), sequence.kmers ? `${count(having)} of ${count(answered.length)}` : "–");
  };
  const hit = (it) => {
    const name = [element("a", { href: `/results/${it.sample.job}` }, isolated(it.sample.name)), element("small", {}, isolated(it.name))];
    return cells("td", name, count(it.kmers), ...figures(it));
  };
  const hits = rows.filter(({ solid }) => solid > 0).sort((a, b) => a.place - b.place || b.solid - a.solid || b.median_count - a.median_count);
  URL.revokeObjectURL(tsvUrl);
  tsvUrl = URL.createObjectURL(asTsv(samples, sequences));
  const unsearched = [...failed.map(({ name, error }) => `${name} (${error})`), ...lacking.map(({ name, reason }) => `${name} (${reason})`)];
  show(
    "found",
    unsearched.length > 0 && alert(`${count(unsearched.length)} ${plural(unsearched.length, "sample was", "samples were")} not searched, such as ${unsearched[0]}.`),
    longTable(sequences, (sequence) => summary(sequence, sequences.indexOf(sequence)), cells("th", "Sequence", "Samples")),
    hits.length > 0 && longTable(hits, hit, cells("th", "Sample", "K\u2011mers", "Solid", "Median count")),
    paragraph("A sample counts as having a sequence if half of its k-mers are solid. One that has none is not listed. ", element("a", { href: tsvUrl, download: "samples.tsv" }, "Download every row")),
    remarks(text, sequences, { params, address, grid_key, lacking }),
  );
}

export function offerStudySearch(study) {
  if (study.samples.length > 0) onSearch(async (text) => draw(text, await searchAll(study.samples, text), study));
}
