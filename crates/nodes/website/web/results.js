// Lists every published study and result.

import { call, note, show } from "./common.js";
import { drawTitle, linkRow, links, load, longTable } from "./published.js";

load("page", () => call("/v1/public/results"), (published) => {
  const all = links(published);
  drawTitle({ title: "Published results", description: "" });
  show("results", all.length ? longTable(all, linkRow) : note("Nothing has been published yet."));
});
