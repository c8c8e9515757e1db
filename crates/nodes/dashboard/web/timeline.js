// A job's throughput over time: the bytes that it moved each second, and the runs under way in each stage.

import { bytes, compact, html, svg, title } from "./dom.js";

const HEIGHT = 128, LEFT = 64, TOP = 8, BOTTOM = 106, GAP = 32;
/** Narrower than this, the two charts stand one above the other. */
const SIDE_BY_SIDE_MIN = 640;
const STAGE_COLOURS = 4;
const TICK_SECONDS = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400, 604800];

export function timeline(job, width) {
  if (job.timeline.length < 3) return null;
  const times = job.timeline.map(([seconds]) => seconds);
  // A running job's axis extends to its expected end.
  const end = times.at(-1) + (job.eta_s ?? 0);
  const each = width >= SIDE_BY_SIDE_MIN ? Math.floor((width - GAP) / 2) : width;
  const rates = times.map((_, at) => rate(job.timeline, at));
  const tone = (at) => `stage-${at % STAGE_COLOURS}`;
  const runs = job.stages.map((_, stage) => ({ tone: tone(stage), values: job.timeline.map(([, , running]) => running[stage]) }));
  return html(".charts",
    html("div",
      html(".line", title("Throughput", job.ended_at ? null : `${bytes(rates.at(-1))}/s now`)),
      chart([{ tone: "committed", values: rates }], times, end, each, (value) => `${bytes(value)}/s`)),
    html("div",
      html(".line", title("Runs under way"),
        html(".legend", job.stages.map((stage, at) => html("span", html(`i.${tone(at)}`), stage.name)))),
      chart(runs, times, end, each, compact)));
}

/** Bytes a second around one point. Pieces arrive in bursts, so it is averaged over the point's neighbours. */
function rate(points, at) {
  const [from, to] = [points[Math.max(0, at - 2)], points[Math.min(points.length - 1, at + 2)]];
  return (to[1] - from[1]) / (to[0] - from[0]);
}

/** Series of values at `times`, stacked as areas. */
function chart(series, times, end, width, label) {
  let below = times.map(() => 0);
  const layers = series.map(({ tone, values }) => ({ tone, below, above: (below = values.map((it, at) => it + below[at])) }));
  const top = roundUp(Math.max(2, ...below));
  const x = (seconds) => (LEFT + ((width - LEFT - 14) * seconds) / end).toFixed(1);
  const y = (value) => (BOTTOM - ((BOTTOM - TOP) * value) / top).toFixed(1);
  const edge = (values) => values.map((value, at) => `${x(times[at])},${y(value)}`);
  const area = (it) => svg(`polygon.${it.tone}`, { points: [...edge(it.above), ...edge(it.below).reverse()].join(" ") });
  const level = (value) => [
    svg("line.rule", { x1: LEFT, x2: x(end), y1: y(value), y2: y(value) }),
    svg("text.value", { x: LEFT - 6, y: Number(y(value)) + 4 }, value ? label(value) : "0"),
  ];
  const step = TICK_SECONDS.find((step) => end / step <= width / 80) ?? end;
  const tick = (_, at) => svg("text.tick", { x: x(at * step), y: HEIGHT - 4 }, clock(at * step, step));
  return svg("svg.plot", { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img" },
    [0, top / 2, top].map(level), layers.map(area), Array.from({ length: Math.floor(end / step) + 1 }, tick));
}

/** The next number whose half is round too. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((digit) => digit * power >= value);
}

const clock = (seconds, step) => (step < 60 ? `${seconds} s` : step < 3600 ? `${seconds / 60} min` : `${seconds / 3600} h`);
