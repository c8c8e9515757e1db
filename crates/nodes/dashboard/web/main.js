// The page's main loop: poll, draw, pause. The URL's fragment says which job and which conviction to show.

import { NotFound, Unauthorized, get, token } from "./api.js";
import { cardWidth, html, show } from "./dom.js";
import { convictions, fleet, jobs, lacksLeader, leaders, nodes, store } from "./grid.js";
import { heading, stages, welcome } from "./job.js";
import { profile } from "./profile.js";
import { loadResult, receipt, spectrum } from "./result.js";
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

/** This needs no majority, so it stays live when nothing else can be read. */
async function drawCluster() {
  const cluster = await get("/v1/cluster");
  signIn(false);
  show("fleet", !lacksLeader(cluster) && fleet(cluster.fleet));
  show("nodes", nodes(cluster));
  if (lacksLeader(cluster)) throw new Error("this coordinator has no leader");
  return cluster;
}

async function draw() {
  const cluster = await drawCluster();
  const overview = await get("/v1/overview");
  const job = await findJob(chosen("job") || overview.jobs[0]?.id);
  show("jobs", jobs(overview, job?.id));
  show("store", store(cluster.room, await get("/v1/datasets")));
  show("leaders", leaders(overview));
  show("convictions", convictions(overview));
  if (job) await drawJob(job);
}

/** Takes what the commands take for a job. If there is none, the page says so in its place. */
async function findJob(text) {
  let instead = welcome();
  try {
    if (text) return await get(`/v1/jobs/${encodeURIComponent(text)}/view`);
  } catch (error) {
    if (!(error instanceof NotFound)) throw error;
    instead = [html("h1", "No such job"), html("p.failure", error.message)];
  }
  document.querySelectorAll("main section").forEach(({ id }) => show(id, id === "heading" && instead));
}

async function drawJob(job) {
  const { id } = job;
  const explanation = job.ended_at ? null : await get(`/v1/jobs/${id}/explanation`);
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
  byId("token").focus();
}

byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(byId("token").value.trim());
  wake();
});
addEventListener("hashchange", () => wake());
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
    await sleep(document.hidden ? null : pause);
  } catch (error) {
    const refused = error instanceof Unauthorized;
    if (refused) signIn(true, error.message);
    else show("connection", html("span.state.unreachable", `not live: ${error.message}`));
    await sleep(refused ? null : POLL_MS);
  }
}
