// Studies: their list, and one version of one, with its samples.

import { bar, count, figure, html, plural, when } from "./dom.js";
import { list, listTitle } from "./lists.js";

const TONES = { counted: "proven", counting: "running", lacking: "doubted" };
const size = ({ counted, counting, lacking }) => counted + counting + lacking;

function state(study) {
  if (size(study) === 0) return html("span.state", "empty");
  if (study.counting) return html("span.state.running", "counting");
  return study.lacking ? html("span.state.doubted", `${count(study.lacking)} lacking`) : html("span.state.proven", "counted");
}

export function studies({ studies }, selected) {
  const row = (study) =>
    html(`a.row.${study.id === selected ? "selected" : ""}`, { href: `#study=${study.id}` },
      html(".line", html("span.name", study.name), state(study)),
      html(".line.note", html("span.name", `${plural(size(study), "sample")} · ${study.owner}`), html("span.when", `version ${study.version}`)),
      study.counting > 0 && bar(["committed", study.counted / size(study)]));
  return studies.total > 0 && [listTitle("Studies", studies), list("studies", studies, row)];
}

/** The first version, the newest, the shown one's neighbours, and those that are public. */
function versions({ id, version, newest_version, publication }) {
  const published = publication?.versions ?? [];
  const near = Array.from({ length: 7 }, (_, at) => version + at - 3);
  const numbers = [...new Set([1, ...near, ...published, newest_version])].filter((it) => it >= 1 && it <= newest_version).sort((a, b) => a - b);
  const tab = (number, at) => [
    number > numbers[at - 1] + 1 && html("span.note", "…"),
    html(`a.tab.${number === version ? "shown" : ""}`, { href: `#study=${id}${number < newest_version ? `@${number}` : ""}` },
      number, published.includes(number) && ", public"),
  ];
  return numbers.length > 0 && html(".tabs", html("span.note", "Versions"), numbers.map(tab));
}

export function studyHeading(study) {
  const { id, version, counted, counting, lacking, publication } = study;
  const facts = [
    `study ${id}`,
    ...Object.entries(JSON.parse(study.params)).map(([key, value]) => `${key.replaceAll("_", " ")} ${value}`),
    `made ${when(study.created_at)} by ${study.owner}`,
  ];
  const isPublic = publication?.versions.includes(version);
  return [
    html("h1", html("span", study.name), state(study)),
    html("p.note", facts.join("  ·  "), isPublic && ["  ·  ", html("a.link", { href: `/studies/${id}@${version}` }, "public page")]),
    versions(study),
    html(".figures",
      figure(count(counted), `of ${plural(size(study), "sample")} counted`, "gold"),
      figure(count(counting), "being counted"),
      figure(count(lacking), "lacking", lacking ? "bad" : "")),
    counted > 0 && html("p.note", counting ? "The grid signs this version once every sample's job has ended."
      : ["The grid has signed this version. Get it with ", html("code", `assay study fetch ${id}@${version} --out DIR`)]),
  ];
}

export function sampleRows({ samples }) {
  const row = ({ name, version, fields, state, job, reason }) =>
    html(job ? "a.row" : ".row", job ? { href: `#job=${job}` } : {},
      html("span.name", { title: name }, name, version > 1 && html("span.note", ` version ${version}`)),
      html("span.note.name", Object.entries(fields).map(([column, field]) => `${column} ${field}`).join(" · ")),
      html(`span.state.${TONES[state]}`, state),
      reason && html("span.note.reason", reason));
  return [listTitle("Samples", samples), list("samples", samples, row, "sample-rows")];
}
