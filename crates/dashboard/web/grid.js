// The grid as a whole: its fleet, jobs, volunteers, convictions and machines.

import { bar, bytes, count, figure, html, plural, title, when } from "./dom.js";

export const CAUGHT_BY = {
  audit: "an audit",
  "spot-check": "a spot check",
  seal: "a broken seal",
  "notary-run": "a notary's run",
};

export const fleet = (fleet) => [
  figure(count(fleet.workers), "workers online"),
  figure(count(fleet.cores), "cores"),
  figure(count(fleet.accounts), "accounts"),
  figure(count(fleet.notaries), "notaries"),
];

export const phase = (job) => html(`span.state.${job.phase}`, job.phase);

export function jobs({ jobs, jobs_total }, selected) {
  const row = (job) =>
    html(`a.row.${job.id === selected ? "selected" : ""}`, { href: `#job=${job.id}` },
      html(".line", html("code", job.id), phase(job)),
      html(".line.note", html("span", `${job.program} · ${plural(job.tasks, "task")}`), when(job.submitted_at)),
      !["finalized", "failed"].includes(job.phase) &&
        bar(["committed", job.committed / job.tasks], ["proven", job.proven / job.tasks]));
  return [title("Jobs", count(jobs_total)), html(".scroll", jobs.map(row))];
}

export function leaders({ leaders }) {
  const row = (leader, place) =>
    html(".volunteer", { title: `${plural(leader.tasks, "proven run")}, ${bytes(leader.bytes)} written` },
      html("span.note", place + 1),
      html("span.name", leader.account),
      bar(["proven", leader.tasks / leaders[0].tasks]),
      html("span", count(leader.tasks)));
  return [
    title("Volunteers", "proven runs"),
    leaders.length ? leaders.map(row) : html("p.note", "Credit is given when a job is finalized."),
  ];
}

export function convictions({ convictions, convictions_total }) {
  const row = (it) =>
    html("a.row", { href: `#job=${it.job}&conviction=${it.number}` },
      html(".line", html("span.name.bad", it.account), html("span.note", when(it.at))),
      html(".note", `${it.stage} ${count(it.task)}, caught by ${CAUGHT_BY[it.caught_by]}`));
  return [
    title("Convictions", count(convictions_total)),
    convictions.length ? convictions.map(row) : html("p.note", "Nobody has been caught in a lie."),
  ];
}

export function nodes({ coordinators, notaries }) {
  const row = (node) =>
    html(".line.node", { title: node.detail ?? node.url },
      html("span.name", node.name),
      html(`span.state.${node.state}`, node.state.replace("-", " ")));
  return [title("Trusted machines"), [...coordinators, ...notaries].map(row)];
}
