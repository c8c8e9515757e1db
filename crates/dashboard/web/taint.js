// What one conviction cost a job: a row of cells for each stage, with the lie's lineage running down through them.

import { count, html, plural, svg, title } from "./dom.js";
import { CAUGHT_BY } from "./grid.js";
import { legend } from "./job.js";

const WIDTH = 1000, LEFT = 96, RIGHT = 850, ROW = 62, CELL_HEIGHT = 14, CELL_WIDTH_MAX = 44;
/** A lie in every piece of a shuffle would otherwise draw 96 × 96 threads. */
const THREADS_MAX = 200;

export function taint(job, number) {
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
      title("What a lie tainted"),
      legend({ doubted: "made again", ...(unlocated && { hazy: "some made again" }), spared: "spared" })),
    html(".tabs", job.taints.map(tab), earlier > 0 && html("span.note", `and ${count(earlier)} earlier`)),
    story(job, shown, cost(shown)),
    picture(job, shown),
  ];
}

function story(job, it, cost) {
  const where = it.job === job.id ? "" : ` of job ${it.job}`;
  return html("p.story",
    html("b.bad", it.account), ` signed a wrong result for ${it.stage} task ${count(it.task)}${where}, `,
    `and was caught by ${CAUGHT_BY[it.caught_by]}. `,
    cost ? html("b", `${plural(cost, "task")} had to be made again, and ${count(job.progress.tasks - cost)} did not.`)
      : html("b", "Nothing had to be made again."),
    cost > 0 && " That counts any output which rested on this account's word alone.",
    it.spared > 0 && ` ${count(it.spared)} of its outputs stood, as others had confirmed them.`);
}

function picture(job, it) {
  const rows = job.stages.map((stage, at) => layOut(stage, it.stages[at], at));
  const origin = it.job === job.id && rows.find((row) => row.name === it.stage);
  const lie = origin && Math.floor((it.task * origin.size) / origin.tasks);
  // The account's other outputs may have been true, so red threads run only from the lie that was proven.
  rows.forEach((row, at) => {
    const descends = (cell) => at > 0 && rows[at - 1].lineage.some((it) => joined(rows[at - 1], it, row, cell));
    row.lineage = row === origin ? [lie].filter((cell) => row.hit.has(cell)) : [...row.hit].filter(descends);
  });
  return svg("svg.lineage", { viewBox: `0 0 ${WIDTH} ${rows.at(-1).y + CELL_HEIGHT + 14}`, role: "img" },
    rows.slice(1).map((row, above) => threads(rows[above], row)),
    rows.map(drawRow),
    origin && svg("text.lie", { x: origin.x(lie), y: origin.y - 7 }, "the lie"));
}

function layOut(stage, taint, at) {
  const size = stage.cells.length;
  const pitch = Math.min(CELL_WIDTH_MAX, (RIGHT - LEFT) / size);
  const x = (cell) => (LEFT + RIGHT) / 2 + (cell + 0.5 - size / 2) * pitch;
  return { ...stage, ...taint, size, pitch, x, y: 24 + at * ROW, hit: new Set(taint.cells) };
}

function drawRow(row) {
  const rest = row.tainted === row.tasks ? "doubted" : row.located < row.tainted ? "hazy" : "spared";
  const width = row.pitch * 0.9 - 1;
  const cell = (_, at) =>
    svg(`rect.${row.hit.has(at) ? "doubted" : rest}`,
      { x: row.x(at) - width / 2, y: row.y, width, height: CELL_HEIGHT, rx: 2 });
  const y = row.y + CELL_HEIGHT - 2;
  return [
    svg("text.label", { x: 0, y }, row.name.slice(0, 12)),
    Array.from({ length: row.size }, cell),
    svg("text.tally", { x: WIDTH, y },
      svg(`tspan.${row.tainted ? "bad" : ""}`, count(row.tainted)), ` of ${count(row.tasks)}`),
  ];
}

/** Whether cell `b` of one row reads cell `a` of the row above. */
const joined = (from, a, to, b) =>
  to.edge === "all-to-all" || (a * to.size < (b + 1) * from.size && b * from.size < (a + 1) * to.size);

/** The edges between two stages: all of them faintly, and in red those that the lie ran along. */
function threads(from, to) {
  const [top, bottom] = [from.y + CELL_HEIGHT, to.y];
  const middle = (top + bottom) / 2;
  const curve = ([a, b]) => `M${from.x(a)} ${top}C${from.x(a)} ${middle} ${to.x(b)} ${middle} ${to.x(b)} ${bottom}`;
  const path = (kind, producers, consumers) => {
    const pairs = producers.flatMap((a) => consumers.filter((b) => joined(from, a, to, b)).map((b) => [a, b]));
    // Sampled by the golden ratio, since an even stride would keep landing on the same few consumers.
    const kept = pairs.filter((_, at) => (at * 0.618034) % 1 < THREADS_MAX / pairs.length);
    return svg(`path.${kind}`, { d: kept.map(curve).join("") });
  };
  const all = (row) => [...Array(row.size).keys()];
  return [path("thread", all(from), all(to)), path("tainted-thread", from.lineage, to.lineage)];
}
