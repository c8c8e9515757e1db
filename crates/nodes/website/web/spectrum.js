// The plot of a k-mer spectrum. Its scale is logarithmic, or read errors at count 1 would flatten all else.

import { count, note } from "./common.js";

const HEIGHT = 300, LEFT = 46, TOP = 12, BOTTOM = 256;
/** One repeat can have a count in the billions. The plot ends where this share of the k-mers is behind it. */
const SHOWN_SHARE = 0.999, COUNT_MAX = 400;

function svg(tag, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children.flat(2));
  return made;
}

/** `text` is the contents of spectrum.histo. K-mers seen fewer than `minCount` times are not in the graph. */
export function plot(text, minCount, width) {
  const spectrum = text.split("\n").filter(Boolean).map((line) => line.split(" ").map(Number));
  if (spectrum.length === 0) return note("The input has no k-mers.");
  const distinct = spectrum.reduce((sum, [, kmers]) => sum + kmers, 0);
  let behind = 0;
  const [enough] = spectrum.find(([, kmers]) => (behind += kmers) >= SHOWN_SHARE * distinct);
  const last = Math.min(COUNT_MAX, Math.max(10, Math.ceil(enough * 1.15)));
  const shown = spectrum.filter(([seen]) => seen <= last);
  const decades = Math.ceil(Math.log10(Math.max(10, ...shown.map(([, kmers]) => kmers))));
  const pitch = (width - LEFT - 8) / last;
  const x = (seen) => LEFT + (seen - 0.5) * pitch;
  const y = (kmers) => BOTTOM - ((BOTTOM - TOP) * (Math.log10(kmers) + 0.2)) / (decades + 0.2);
  const step = [1, 2, 5, 10, 20, 50].find((step) => last / step <= 8);

  const label = (x, y, anchor, words) => svg("text", { x, y, "text-anchor": anchor }, words);
  const level = (kmers) => [
    svg("line", { x1: LEFT, x2: width, y1: y(kmers), y2: y(kmers) }),
    label(LEFT - 8, y(kmers) + 4, "end", kmers.toLocaleString("en", { notation: "compact" })),
  ];
  const column = ([seen, kmers]) =>
    svg("rect", { class: seen < minCount ? "dropped" : "", x: x(seen) - pitch * 0.4, y: y(kmers), width: pitch * 0.8, height: BOTTOM - y(kmers) },
      svg("title", {}, `${count(kmers)} k-mers were seen ${seen} times`));
  return svg("svg", { class: "plot", viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": `${count(distinct)} distinct k-mers, by how often each was seen` },
    Array.from({ length: decades + 1 }, (_, power) => level(10 ** power)),
    shown.map(column),
    Array.from({ length: Math.floor(last / step) }, (_, at) => label(x((at + 1) * step), BOTTOM + 18, "middle", (at + 1) * step)),
    label((LEFT + width) / 2, HEIGHT - 4, "middle", `times seen (solid from ${minCount})`));
}
