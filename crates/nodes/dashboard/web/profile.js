// Where a job's time went: what limited it when, and what its tasks spent their time on.

import { count, duration, html, svg, title } from "./dom.js";
import { legend } from "./job.js";

const PARTS = { spared: "queueing", committed: "fetching", auditing: "computing", proven: "sealing" };
const LIMIT_TONES = { worker_uplinks: "committed", worker_cores: "running", notaries_inbound: "proven", notaries_outbound: "auditing", notary_cores: "ready", unmeasured: "spared" };
const seconds = (value) => (value < 10 ? `${value.toFixed(1)} s` : duration(value));
const total = (times) => Object.values(PARTS).reduce((sum, part) => sum + times[`${part}_s`], 0);

const UNMEASURED = "This coordinator has no measurements of the job: they are kept in memory, and so are lost at a restart. Another of the grid's addresses may have them.";

export function profile({ seconds: elapsed, roofline, periods, stages }) {
  const names = Object.fromEntries(periods.map((it) => [it.limit, it.description]));
  if (periods.length === 0) return elapsed > 2 && [title("The limit"), html("p.note", UNMEASURED)];
  const waits = Object.keys(names).filter((limit) => !LIMIT_TONES[limit]);
  const tone = (limit) => LIMIT_TONES[limit] ?? `wait-${waits.indexOf(limit)}`;
  const span = (it) => [tone(it.limit), it.to_s - it.from_s, `${duration(it.from_s)} to ${duration(it.to_s)}: ${names[it.limit]}`];
  const limits = new Map();
  for (const it of periods) limits.set(it.limit, (limits.get(it.limit) ?? 0) + it.to_s - it.from_s);
  const limit = ([limit, seconds]) => html("span", html(`i.${tone(limit)}`), `${names[limit]}: ${duration(seconds)}`);
  const rows = stages.filter((it) => it.timed > 0).flatMap((stage) => [
    [`${stage.name}, mean of ${count(stage.timed)}`, stage.mean],
    ...stage.slowest.slice(0, stage.timed > 1 ? 1 : 0).map((task) => [`its slowest, task ${task.index}`, task]),
  ]);
  const longest = Math.max(...rows.map(([, times]) => total(times)), 0.001);
  const part = (times) => ([tone, name]) => [tone, times[`${name}_s`], `${name}: ${seconds(times[`${name}_s`])}`];
  const row = ([name, times]) => [html("span", name), strip(Object.entries(PARTS).map(part(times)), longest), html("span.note", seconds(total(times)))];
  return [
    title("The limit", roofline && `${roofline.time_vs_roofline.toFixed(1)} times the roofline, which ${roofline.description} set`),
    strip(periods.map(span), periods.at(-1).to_s),
    html(".legend", [...limits].map(limit)),
    rows.length > 0 && [html(".line.tasks", title("A task's time"), legend(PARTS)), html(".task-times", rows.map(row))],
  ];
}

/** Spans of [tone, length, tooltip], end to end, in a strip that stands for `whole`. */
function strip(spans, whole) {
  let end = 0;
  const percent = (length) => `${(100 * length) / whole}%`;
  const span = ([tone, length, tip]) =>
    svg(`rect.${tone}`, { x: percent((end += length) - length), width: percent(length), height: "100%" }, svg("title", tip));
  return svg("svg.strip", { role: "img" }, spans.map(span));
}
