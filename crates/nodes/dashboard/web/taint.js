// What one conviction cost a job: a row of cells for each stage, with the wrong result's lineage running down through them.

import { count, html, plural, svg, title } from "./dom.js";
import { CAUGHT_BY, CAUSE_UNKNOWN } from "./grid.js";
import { legend } from "./job.js";

const CELL_HEIGHT = 14, CELL_WIDTH_MAX = 44;
/** A tainted cell is at least this wide, however many its row has. */
const HIT_WIDTH_MIN = 5;
/** In a narrower picture, each row has its name and figures above it and not beside it. */
const WIDE_MIN = 640;
const frameOf = (width) =>
  width >= WIDE_MIN ? { width, left: 96, right: width - 150, top: 24, row: 62, labelY: CELL_HEIGHT - 2, markY: -7 }
    : { width, left: 3, right: width - 3, top: 22, row: 84, labelY: -7, markY: CELL_HEIGHT + 15 };
/** A lie in every piece of a shuffle would otherwise draw 96 × 96 edges. */
const EDGES_MAX = 200;

export function taint(job, number, width) {
  if (!job.taints.length) return null;
  const cost = (it) => it.stages.reduce((sum, stage) => sum + stage.tainted, 0);
  const costliest = job.taints.reduce((worst, it) => (cost(it) > cost(worst) ? it : worst));
  const shown = job.taints.find((it) => String(it.number) === number) ?? costliest;
  const tab = (it) =>
    html(`a.tab.${it === shown ? "selected" : ""}`, { href: `#job=${job.id}&conviction=${it.number}` }, it.account);
  const earlier = job.taints_total - job.taints.length;
  const unlocated = shown.stages.some((stage) => stage.located < stage.tainted);
  return [
    html(".line",
      title("What a wrong result affected"),
      legend({ doubted: "made again", ...(unlocated && { partial: "some made again" }), spared: "not affected" })),
    html(".tabs", job.taints.map(tab), earlier > 0 && html("span.note", `and ${count(earlier)} earlier`)),
    story(job, shown, cost(shown)),
    picture(job, shown, frameOf(width)),
    html("p.note", CAUSE_UNKNOWN),
  ];
}

function story(job, it, cost) {
  const where = it.job === job.id ? "" : ` of job ${it.job}`;
  return html("p.story",
    "Account ", html("b", it.account), ` signed a wrong result for ${it.stage} task ${count(it.task)}${where}. `,
    `It was caught by ${CAUGHT_BY[it.caught_by]}. `,
    cost ? html("b", `${plural(cost, "task")} had to be made again, and ${count(job.progress.tasks - cost)} did not.`)
      : html("b", "Nothing had to be made again."),
    cost > 0 && " That includes every output that only this account had vouched for.",
    it.spared > 0 && ` ${count(it.spared)} of its outputs were kept, because others had confirmed them.`);
}

function picture(job, it, frame) {
  const rows = job.stages.map((stage, at) => layOut(stage, it.stages[at], at, frame));
  const origin = it.job === job.id && rows.find((row) => row.name === it.stage);
  const lie = origin && Math.floor((it.task * origin.size) / origin.tasks);
  // The account's other outputs may have been true, so red edges run only from the lie that was proven.
  rows.forEach((row, at) => {
    const descends = (cell) => at > 0 && rows[at - 1].lineage.some((it) => joined(rows[at - 1], it, row, cell));
    row.lineage = row === origin ? [lie].filter((cell) => row.hit.has(cell)) : [...row.hit].filter(descends);
  });
  return svg("svg.lineage", { viewBox: `0 0 ${frame.width} ${rows.at(-1).y + CELL_HEIGHT + 20}`, role: "img" },
    rows.slice(1).map((row, above) => edges(rows[above], row)),
    rows.map((row) => drawRow(row, frame)),
    origin && svg("text.lie",
      { x: Math.min(Math.max(origin.x(lie), 44), frame.width - 44), y: origin.y + frame.markY }, "wrong result"));
}

function layOut(stage, taint, at, frame) {
  const size = stage.cells.length;
  const pitch = Math.min(CELL_WIDTH_MAX, (frame.right - frame.left) / size);
  const x = (cell) => (frame.left + frame.right) / 2 + (cell + 0.5 - size / 2) * pitch;
  return { ...stage, ...taint, size, pitch, x, y: frame.top + at * frame.row, hit: new Set(taint.cells) };
}

function drawRow(row, frame) {
  const rest = row.tainted === row.tasks ? "doubted" : row.located < row.tainted ? "partial" : "spared";
  const usual = Math.max(row.pitch * 0.7, row.pitch * 0.9 - 1);
  const cell = (kind, at, width) =>
    svg(`rect.${kind}`, { x: row.x(at) - width / 2, y: row.y, width, height: CELL_HEIGHT, rx: Math.min(2, width / 3) });
  const y = row.y + frame.labelY;
  return [
    svg("text.label", { x: 0, y }, row.name.slice(0, 12)),
    [...Array(row.size).keys()].filter((at) => !row.hit.has(at)).map((at) => cell(rest, at, usual)),
    [...row.hit].map((at) => cell("doubted", at, Math.max(usual, HIT_WIDTH_MIN))),
    svg("text.value", { x: frame.width, y },
      svg(`tspan.${row.tainted ? "bad" : ""}`, count(row.tainted)), ` of ${count(row.tasks)}`),
  ];
}

/** Whether cell `b` of one row reads cell `a` of the row above. */
const joined = (from, a, to, b) =>
  to.edge === "all-to-all" || (a * to.size < (b + 1) * from.size && b * from.size < (a + 1) * to.size);

/** The edges between two stages: all of them faintly, and in red those that the lie ran along. */
function edges(from, to) {
  const [top, bottom] = [from.y + CELL_HEIGHT, to.y];
  const middle = (top + bottom) / 2;
  const curve = ([a, b]) => `M${from.x(a)} ${top}C${from.x(a)} ${middle} ${to.x(b)} ${middle} ${to.x(b)} ${bottom}`;
  const path = (kind, producers, consumers) => {
    const pairs = producers.flatMap((a) => consumers.filter((b) => joined(from, a, to, b)).map((b) => [a, b]));
    // Sampled by the golden ratio, since an even stride would keep landing on the same few consumers.
    const kept = pairs.filter((_, at) => (at * 0.618034) % 1 < EDGES_MAX / pairs.length);
    return svg(`path.${kind}`, { d: kept.map(curve).join("") });
  };
  const all = (row) => [...Array(row.size).keys()];
  return [path("edge", all(from), all(to)), path("tainted-edge", from.lineage, to.lineage)];
}
