// The page's main loop: poll, draw, pause. The URL's fragment says which study, or which job and conviction, to show.

import { Ambiguous, NoAnswer, NotFound, Unauthorized, get, token } from "./api.js";
import { cardWidth, html, show } from "./dom.js";
import { convictions, fleet, jobRow, jobs, lacksLeader, leaders, nodes, store } from "./grid.js";
import { heading, stages, welcome } from "./job.js";
import { listQuery, search } from "./lists.js";
import { outage } from "./outage.js";
import { profile } from "./profile.js";
import { loadResult, receipt, spectrum } from "./result.js";
import { sampleRows, studies, studyHeading } from "./study.js";
import { taint } from "./taint.js";
import { timeline } from "./timeline.js";

const POLL_MS = 1000, POLL_MS_MAX = 10_000;
/** Pause this many times as long as the requests took, so that a large job or a busy coordinator is asked less. */
const PAUSE_FACTOR = 20;
const byId = (id) => document.getElementById(id);
const chosen = (key) => new URLSearchParams(location.hash.slice(1)).get(key);

/** Ends the current pause, even if that has not begun yet. */
let wake = () => {};
/** One slow round, as in an election, is no reason to ask less often. */
let previousDrawingMs = 0;
/** The last that was heard of the grid's machines, and the fragment that the page's main part was drawn for. */
let cluster = null, drawnFor = null;
/** Why the last round failed, if it did. */
let failure = null;

/** This needs no majority, so it stays live when nothing else can be read. */
async function drawCluster() {
  cluster = await get("/v1/cluster");
  signIn(false);
  show("fleet", !lacksLeader(cluster) && fleet(cluster.fleet));
  show("nodes", nodes(cluster));
  if (lacksLeader(cluster)) throw new Error("this coordinator has no leader");
}

async function draw() {
  const fragment = location.hash;
  await drawCluster();
  const overview = await get(`/v1/overview?${listQuery()}`);
  const study = chosen("study") && (await findStudy(chosen("study")));
  const job = !chosen("study") && (await findJob(chosen("job") || overview.first_job));
  show("studies", studies(overview, study?.id));
  show("jobs", jobs(overview, job?.id));
  show("store", store(cluster.room, overview.datasets));
  show("leaders", leaders(overview));
  show("convictions", convictions(overview));
  if (study) showSections({ heading: studyHeading(study), samples: sampleRows(study) });
  if (job) await drawJob(job);
  drawnFor = fragment;
}

/** Fills these sections of the main part, and empties the others. */
const showSections = (contents) => document.querySelectorAll("main section").forEach(({ id }) => show(id, contents[id]));
const showOnly = (...heading) => showSections({ heading });

async function findStudy(text) {
  try {
    return await get(`/v1/studies/${encodeURIComponent(text)}/view?${listQuery()}`);
  } catch (error) {
    if (!(error instanceof NotFound)) throw error;
    showOnly(html("h1", error instanceof Ambiguous ? "Which study?" : "No such study"), html("p.failure", error.message));
  }
}

/** Takes what the commands take for a job. If that is not one job, the page says so in its place. */
async function findJob(text) {
  if (!text) return showOnly(welcome());
  try {
    return await get(`/v1/jobs/${encodeURIComponent(text)}/view`);
  } catch (error) {
    if (!(error instanceof NotFound)) throw error;
    const why = html("p.failure", error.message);
    if (!(error instanceof Ambiguous)) return showOnly(html("h1", "No such job"), why);
    const { rows } = (await get(`/v1/overview?${new URLSearchParams({ find: text })}`)).jobs;
    showOnly(html("h1", "Which job?"), why, rows.filter(({ id, name }) => name === text || id.startsWith(text)).map((job) => jobRow(job)));
  }
}

function drawOutage(error) {
  show("connection", html("span.state.unreachable", `not live: ${error.message}`));
  show("outage", outage(error.message, cluster?.coordinators ?? []));
  if (cluster && error instanceof NoAnswer) {
    show("fleet");
    show("nodes", nodes(cluster, true));
  }
  if (drawnFor !== location.hash) showOnly(html("h1", "This cannot be shown until the grid answers"));
}

async function drawJob(job) {
  const { id } = job;
  const explanation = job.ended_at ? null : await get(`/v1/jobs/${id}/explanation`);
  show("samples");
  show("heading", heading(job));
  show("stages", stages(job, explanation));
  const width = cardWidth();
  show("timeline", timeline(job, width));
  show("taint", taint(job, chosen("conviction"), width));
  const result = loadResult(job, () => wake());
  show("spectrum", spectrum(job, result, width));
  show("receipt", receipt(result));
  show("profile", profile(await get(`/v1/jobs/${id}/profile`)));
}

function signIn(needed, refusal = "") {
  byId("sign-in").hidden = !needed;
  byId("dashboard").hidden = needed;
  byId("refusal").textContent = refusal;
  if (!needed) return;
  show("fleet");
  show("connection");
  show("outage");
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(byId("token").value.trim());
  wake();
});
byId("find").addEventListener("input", ({ target }) => search("find", target.value, ["studies", "jobs", "datasets"]));
byId("find-sample").addEventListener("input", ({ target }) => search("find_sample", target.value, ["samples"]));
addEventListener("listchange", () => wake());
addEventListener("hashchange", () => {
  // A frozen coordinator is given up on only after a timeout.
  if (failure) drawOutage(failure);
  wake();
});
document.addEventListener("visibilitychange", () => wake());

for (;;) {
  const woken = new Promise((resolve) => (wake = resolve));
  const sleep = (ms) => (ms && setTimeout(wake, ms), woken);
  token.takeFromAddress();
  try {
    if (!token.get()) throw new Unauthorized();
    const start = performance.now();
    await draw();
    const drawingMs = performance.now() - start;
    // A reply may have waited for an election, and what came before it is then of the old leader.
    if (drawingMs > POLL_MS) await drawCluster();
    const pause = Math.min(POLL_MS_MAX, Math.max(POLL_MS, PAUSE_FACTOR * Math.min(drawingMs, previousDrawingMs)));
    previousDrawingMs = drawingMs;
    show("connection", html("span.state.ready", "live"));
    show("outage");
    failure = null;
    await sleep(document.hidden ? null : pause);
  } catch (error) {
    const refused = error instanceof Unauthorized;
    if (refused) signIn(true, error.message);
    else drawOutage(error);
    failure = refused ? null : error;
    await sleep(refused ? null : POLL_MS);
  }
}
