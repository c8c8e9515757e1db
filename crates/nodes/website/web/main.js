// Draws what /v1/public says, and keeps it fresh.

import { byId, call, count, element, figure, isolated, note, paragraph, plural, show } from "./common.js";
import { linkRow, links } from "./published.js";
import { refreshRequest, setSignUpOpen } from "./sign-up.js";

const REFRESH_MS = 30_000;
const RETRY_MS = 5_000;
const ROWS_AT_FIRST = 10;

function drawProject({ name, description, website, sign_up_open }) {
  document.title = name;
  show("project-name", name);
  show("project-description", description.split(/\n\s*\n/).map((text) => paragraph(text)));
  Object.assign(byId("project-website"), { hidden: !website, href: website ?? "" });
  setSignUpOpen(sign_up_open);
}

function drawProgress(progress) {
  const total = (value, one, many) => figure(count(value), plural(value, one, many));
  show(
    "figures",
    total(progress.volunteers, "volunteer has helped", "volunteers have helped"),
    total(progress.workers_online, "PC online now", "PCs online now"),
    total(progress.tasks_credited, "task credited", "tasks credited"),
    total(progress.jobs_finalized, "job finished", "jobs finished"),
  );
  const { jobs_running: jobs, running_tasks: max, running_tasks_computed: value } = progress;
  if (jobs === 0) return show("running", note("No job is running at the moment."));
  const heading = element("b", {}, `${count(jobs)} ${plural(jobs, "job is", "jobs are")} running.`);
  show(
    "running",
    paragraph(heading, ` ${count(value)} of ${count(max)} tasks are computed, with ${count(progress.cores_online)} cores online.`),
    element("progress", { max, value, ariaLabel: "Tasks computed" }),
  );
}

/** The leaderboards whose every row the reader has asked for. */
const expanded = new Set();

/** `describe` gives a row's name, and the small print after it. */
function drawLeaderboard(id, title, rows, whenEmpty, describe) {
  const heading = element("h3", {}, title, rows.length > 0 && element("span", { className: "note" }, "points"));
  if (rows.length === 0) return show(id, heading, note(whenEmpty));
  const shown = expanded.has(id) ? rows : rows.slice(0, ROWS_AT_FIRST);
  const tableRow = (row) => {
    const [name, detail] = describe(row);
    const who = element("td", { className: "who" }, isolated(name), detail && element("small", {}, isolated(detail)));
    return element("tr", {}, element("th", { scope: "row" }, count(row.rank)), who, element("td", {}, count(row.points)));
  };
  const expand = () => {
    expanded.add(id);
    draw();
  };
  show(
    id,
    heading,
    element("table", { ariaLabel: title }, element("tbody", {}, shown.map(tableRow))),
    shown.length < rows.length && element("button", { className: "link", onclick: expand }, `Show the top ${rows.length}`),
  );
}

function drawResults(summary) {
  const shown = links(summary);
  byId("results").hidden = shown.length === 0;
  show("result-rows", shown.map(linkRow));
  show("more-results", shown.length < summary.published_total && element("a", { href: "/results" }, `See all ${count(summary.published_total)}`));
}

function drawDownloads(downloads) {
  if (downloads.length === 0) return show("downloads", paragraph("Ask the project's operator for the program."));
  const isProgram = ({ file }) => file.startsWith("assay");
  const program = ({ url, title, file }) =>
    element("a", { href: url }, element("b", {}, title), element("span", { className: "note" }, file));
  const check = ({ url, title }) => element("a", { href: url }, title);
  show(
    "downloads",
    element("div", { className: "programs" }, downloads.filter(isProgram).map(program)),
    element("p", { className: "actions note" }, downloads.filter((file) => !isProgram(file)).map(check)),
  );
}

/** The latest reply from /v1/public. */
let summary;

function draw() {
  drawProject(summary.project);
  drawProgress(summary.progress);
  drawLeaderboard("volunteers", "Volunteers", summary.leaderboard, "Credit appears when the first job is finished.",
    ({ name, team }) => [name ?? "Anonymous", team]);
  drawLeaderboard("teams", "Teams", summary.teams, "No team has credit yet. Name one when you join.",
    ({ name, members }) => [name, `${count(members)} ${plural(members, "member", "members")}`]);
  show("known-teams", summary.teams.map(({ name }) => element("option", { value: name })));
  drawResults(summary);
  drawDownloads(summary.downloads);
}

/** A tab that nobody is looking at asks for nothing. */
async function refresh() {
  if (summary && document.hidden) return setTimeout(refresh, RETRY_MS);
  let hasFailed = false;
  try {
    summary = await call("/v1/public");
    draw();
    await refreshRequest();
  } catch {
    hasFailed = true;
  }
  byId("outage").hidden = !hasFailed;
  setTimeout(refresh, hasFailed ? RETRY_MS : REFRESH_MS);
}

// A link with a token or a job in it is meant for the dashboard.
if (/[#&](token|job)=/.test(location.hash)) location.replace(`/dashboard${location.hash}`);
else refresh();
