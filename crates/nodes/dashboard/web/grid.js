// The grid as a whole: its fleet, jobs, volunteers, convictions and machines.

import { bar, bytes, count, figure, html, plural, title, when } from "./dom.js";
import { list, listTitle } from "./lists.js";

export const CAUGHT_BY = {
  audit: "an audit",
  "spot-check": "a random spot check",
  seal: "a notary's check",
  "notary-run": "a notary's run",
};

export const CAUSE_UNKNOWN = "The grid cannot tell cheating from faulty hardware, such as bad memory.";

const counted = (number, one, many) => figure(count(number), number === 1 ? one : many);

/** Only the leader knows who is online, and its report has each coordinator's build. Without one, every figure of the fleet is 0. */
export const lacksLeader = ({ coordinators }) => coordinators.length > 0 && coordinators.every((node) => !node.build);

export const fleet = (fleet) => [
  counted(fleet.workers, "worker online", "workers online"),
  counted(fleet.cores, "core", "cores"),
  counted(fleet.accounts, "account", "accounts"),
  counted(fleet.notaries, "notary", "notaries"),
];

export const programName = (job) => ({ tidewater: "k-mer count", wasm: "own pipeline" })[job.program] ?? job.program;

export function phase(job) {
  const word = job.deleted ? "deleted" : job.failure === "cancelled" ? "cancelled" : job.phase;
  return html(`span.state.${word}`, word);
}

export const jobRow = (job, isSelected) =>
  html(`a.row.${isSelected ? "selected" : ""}`, { href: `#job=${job.id}` },
    html(".line", job.name ? html("span.name", job.name) : html("code", job.id), phase(job)),
    html(".line.note", html("span.name", `${programName(job)} · ${job.owner}`), html("span.when", when(job.submitted_at))),
    !["finalized", "failed"].includes(job.phase) && bar(["committed", (job.work_done_percent ?? 0) / 100]));

export const jobs = ({ jobs }, selected) => [listTitle("Jobs", jobs), list("jobs", jobs, (job) => jobRow(job, job.id === selected))];

/** The room in the store, and its datasets. */
export function store(room, datasets) {
  const all = room.kept_bytes + room.granted_bytes + Math.max(room.free_bytes ?? 0, 0) || 1;
  const free = room.free_bytes == null ? "no limit" : room.free_bytes < 0 ? `${bytes(-room.free_bytes)} lacking` : `${bytes(room.free_bytes)} free`;
  const row = (dataset) =>
    html("a.row", { href: `#job=${dataset.job}`, title: dataset.input.first_file ?? "" },
      html(".line", html("code", `dataset:${dataset.id}`), html("span.note", bytes(dataset.bytes))),
      html(".note.name", [dataset.job_name, plural(dataset.input.files, "file"), dataset.owner].filter(Boolean).join(" · ")),
      dataset.data_lost && html(".bad", "DATA IS LOST"));
  return [
    title("Store", plural(datasets.total, "dataset")),
    room.free_bytes != null && bar(["committed", (room.kept_bytes + room.granted_bytes) / all], ["proven", room.kept_bytes / all]),
    html("p.note", `${bytes(room.kept_bytes)} kept · ${bytes(room.granted_bytes)} granted · ${free}`),
    list("datasets", datasets, row),
  ];
}

export function leaders({ leaders }) {
  const row = (leader, place) =>
    html(".volunteer", { title: `${plural(leader.tasks, "verified task")}, ${bytes(leader.bytes)} written` },
      html("span.note", place + 1),
      html("span.name", leader.account),
      bar(["proven", leader.points / leaders[0].points]),
      html("span", count(leader.points)));
  return [
    title("Volunteers", "points"),
    leaders.length ? leaders.map(row) : html("p.note", "Credit is given when a job is finalized."),
  ];
}

export function convictions({ convictions, convictions_total }) {
  const row = (it) =>
    html("a.row", { href: `#job=${it.job}&conviction=${it.number}` },
      html(".line", html("span.name", it.account), html("span.note", when(it.at))),
      html(".note", `${it.stage} ${count(it.task)}, caught by ${CAUGHT_BY[it.caught_by]}`));
  return [
    title("Wrong results caught", count(convictions_total)),
    convictions.map(row),
    convictions.length < convictions_total && html("p.note", `And ${count(convictions_total - convictions.length)} earlier, which their jobs show.`),
    html("p.note", convictions.length ? CAUSE_UNKNOWN : "No worker has returned a wrong result."),
  ];
}

/** If this page's coordinator `isSilent`, all that is known is that. */
export function nodes({ coordinators, notaries }, isSilent = false) {
  const state = (node) => {
    if (isSilent) return new URL(node.url).origin === location.origin ? "unreachable" : "unknown";
    return lacksLeader({ coordinators }) ? "unknown" : node.state.replace("unknown", "unreachable");
  };
  const row = (node) =>
    html(".line.node", { title: node.detail ?? node.url },
      html("span.name", node.name),
      html(`span.state.${state(node)}`, state(node).replace("-", " ")));
  return [title("Trusted machines"), [...coordinators, ...notaries].map(row)];
}
