// One job: its headline figures, and its stages.

import { bytes, count, duration, figure, html, plural, title, when } from "./dom.js";
import { phase, programName } from "./grid.js";

const STATES = {
  waiting: "waiting",
  running: "running",
  committed: "done, not yet verified",
  auditing: "in audit",
  proven: "verified",
  doubted: "in doubt",
};

export const welcome = () => [
  html("h1", "No jobs yet"),
  html("p.note", "Start one with ", html("code", "assay job submit READS.fq"), ", and it will appear here."),
];

export function heading(job) {
  const { tasks, recomputed, regenerated } = job.progress;
  const proven = job.stages.reduce((sum, stage) => sum + stage.proven, 0);
  const elapsed = duration((job.ended_at ?? Date.now() / 1000) - job.submitted_at);
  const facts = [
    job.name && job.id,
    programName(job),
    ...Object.entries(job.params).map(([key, value]) => `${key.replaceAll("_", " ")} ${value}`),
    `${bytes(job.input_bytes)} in ${plural(job.input_files, "file")}`,
    job.stated_sound && "old input, sound by its submitter's word",
    job.trusted_pipe && "piped input, whole by its submitter's word",
    job.dataset && `kept as dataset:${job.dataset}`,
    `submitted ${when(job.submitted_at)} by ${job.owner}`,
  ];
  return [
    html("h1", job.name ? html("span", job.name) : ["Job ", html("code", job.id)], phase(job)),
    html("p.note", facts.filter(Boolean).join("  ·  "),
      job.study && [`  ·  sample ${job.study.sample} of `, html("a.link", { href: `#study=${job.study.id}` }, job.study.name)]),
    job.failure && html("p.failure", job.failure),
    html(".figures",
      figure(job.work_done_percent == null ? "–" : `${job.work_done_percent}%`, "of the work done", "gold"),
      job.ended_at ? figure(elapsed, "in all") : figure(job.eta_s == null ? "–" : `~${duration(job.eta_s)}`, `left, after ${elapsed}`),
      figure(count(proven), `of ${plural(tasks, "task")} verified`),
      figure(count(job.wrong_results), job.wrong_results === 1 ? "wrong result caught" : "wrong results caught", job.wrong_results ? "bad" : ""),
      figure(count(recomputed), "tasks redone after a conviction"),
      figure(count(regenerated), "redone because lost or slow")),
  ];
}

function stage(stage) {
  const facts = [
    stage.running && `${count(stage.running)} running`,
    stage.proven < stage.tasks && `${count(stage.proven)} verified`,
    stage.auditing && `${count(stage.auditing)} in audit`,
    stage.disputed && `${count(stage.disputed)} disputed`,
    stage.broken && plural(stage.broken, "failed check"),
    bytes(stage.bytes),
  ];
  const scale = Math.round(stage.tasks / stage.cells.length);
  return html(".stage",
    html(".line", html("h3", stage.name), html("span", html("b", count(stage.committed)), ` / ${count(stage.tasks)} done`)),
    html(`.cells.${stage.cells.length <= 24 ? "few" : stage.cells.length <= 60 ? "some" : ""}`,
      { title: scale > 1 ? `Each square is about ${count(scale)} tasks` : "" },
      stage.cells.map((state) => html(`i.${state}`))),
    html("p", facts.filter(Boolean).join(" · ")),
    html("div", html("p.note", `Checked by ${stage.proven_by}`), stage.settings && html("code.settings", stage.settings)));
}

export const legend = (entries) =>
  html(".legend", Object.entries(entries).map(([kind, label]) => html("span", html(`i.${kind}`), label)));

export const stages = (job, explanation) => [
  html(".line", title("Stages"), legend(STATES)),
  html(".stages", job.stages.map(stage)),
  explanation?.waiting_for.length > 0 &&
    html(".waiting-for", html("b", "Not final yet"), html("ul", explanation.waiting_for.map((it) => html("li", it)))),
];
