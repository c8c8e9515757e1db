// Polls the worker's status and shows it. All text from the grid goes in as text, and never as markup.

import { LimitsForm } from "./limits.js";

const POLL_MS = 1000;

const byId = (id) => document.getElementById(id);
const limits = new LimitsForm(byId("limits"));
const token = takeToken();
let wantsNewCode = false;
let isUninstalling = false;

/** Moves the token from the address to this tab's storage, so that copying the address does not give it away. */
function takeToken() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) sessionStorage.setItem("token", given);
  history.replaceState(null, "", "/");
  return sessionStorage.getItem("token");
}

/** A GET, or with a body, a POST. A refusal throws the worker's reason. */
async function request(path, body) {
  const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
  const response = await fetch(`/api/${path}`, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

const number = (value) => value.toLocaleString("en");
const capitalized = (text) => text.charAt(0).toUpperCase() + text.slice(1);
const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${Number((bytes / 1000 ** power).toPrecision(3))} ${["bytes", "kB", "MB", "GB", "TB"][power]}`;
}

function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/** Leaves unchanged text alone, so that a selection survives and a screen reader does not repeat it. */
function say(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

function showIf(id, isShown) {
  byId(id).hidden = !isShown;
}

function show(status) {
  const isNew = status.state === "needs-invitation";
  showIf("welcome", isNew);
  showIf("first-choices", isNew);
  showIf("later-choices", !isNew);
  showIf("join", status.wants_invitation || wantsNewCode);
  showIf("code-is-no-cure", status.state === "blocked" && !status.wants_invitation);
  showIf("keep-code", !status.wants_invitation);
  showIf("change-code", byId("join").hidden);
  showIf("now", !isNew);
  showIf("figures", !isNew);
  showProject(isNew ? null : status.credit?.project);
  showActivity(status);
  showCredit(status.credit);
  showMonth(status.month);
  limits.show({ ...status.settings, starts_at_login: status.starts_at_login });
  say("pc-cores", `of ${status.pc_cores}`);
  // A command may have set more, and the form must stay valid as it is.
  byId("limits").cores.max = Math.max(status.pc_cores, status.settings.cores);
  say("release", status.release);
}

function showProject(project) {
  showIf("project", project);
  if (!project) return;
  say("project-name", project.name);
  say("project-description", project.description);
  const isWebAddress = /^https?:\/\//.test(project.website);
  showIf("project-website", isWebAddress);
  if (isWebAddress) byId("project-website").href = project.website;
}

function showActivity(status) {
  const { state, jobs } = status;
  say("summary", status.summary);
  byId("summary").className = state === "running" && !status.offline ? "working" : state;
  showIf("pause", status.id && !["paused", "leaving"].includes(state));
  showIf("resume", state === "paused");
  showIf("pause-now", state === "paused" && jobs.length > 0);
  say("last-try", status.last_try ? `Last try: ${status.last_try}` : "");
  say("update", status.update ? `${capitalized(status.update)}${status.settings.allow_updates ? "" : ", under Limits below"}.` : "");
  say("new-code-refused", status.new_code_refused ?? "");
  byId("jobs").replaceChildren(...jobs.map(describeJob));
  const totals = `${count(status.finished, "task")} done since it connected. Job data takes ${size(status.disk_bytes)} of your disk.`;
  const { cores } = status.settings;
  const queue = status.attempts.length > cores ? `It computes ${cores} at a time, while the others fetch their data. ` : "";
  say("totals", status.id ? queue + totals : "");
}

function describeJob({ id, name, purpose, tasks }) {
  const list = element("ul", ...tasks.map((task) => element("li", task)));
  const job = element("div", element("h3", name ?? `Job ${id}`), element("p", purpose ?? ""), list);
  job.className = "job";
  return job;
}

function showCredit(credit) {
  say("credit", credit ? count(credit.points, "point") : "–");
  say("credit-note", credit ? `For ${count(credit.tasks, "task")}. A task counts once its whole job is finished and verified.` : "Not heard from the project yet.");
  say("rank", credit?.rank ? `${number(credit.rank)} of ${number(credit.ranked_accounts)}` : "–");
  const team = credit?.team ? `, in team ${credit.team}` : "";
  say("rank-note", credit ? `Your account is ${credit.account}${team}.${credit.rank ? "" : " A rank comes with your first credit."}` : "");
}

function showMonth({ used_bytes, cap_bytes, resets_on }) {
  say("data", size(used_bytes));
  showIf("data-bar", cap_bytes);
  if (cap_bytes) byId("data-bar").value = used_bytes / cap_bytes;
  const day = new Date(`${resets_on}T12:00`).toLocaleDateString("en", { day: "numeric", month: "long" });
  say("data-note", `${cap_bytes ? `Your cap is ${size(cap_bytes)}.` : "You have set no cap."} The count starts again on ${day}.`);
}

async function refresh() {
  const status = await request("status").then((response) => response.json()).catch(() => null);
  showIf("uninstalled", !status && isUninstalling);
  showIf("lost", !status && !isUninstalling);
  showIf("main", status);
  if (status) show(status);
}

/** Runs `action` on the event, and shows in `errorId` why it failed, if it does. A double click runs it once. */
function handle(id, type, errorId, action) {
  let isRunning = false;
  byId(id).addEventListener(type, async (event) => {
    event.preventDefault();
    if (isRunning) return;
    isRunning = true;
    say(errorId, "");
    byId(errorId).className = "";
    try {
      await action();
    } catch (error) {
      say(errorId, capitalized(error.message));
      byId(errorId).className = "error";
    }
    isRunning = false;
  });
}

handle("pause", "click", "now-error", () => request("pause", { now: false }));
handle("pause-now", "click", "now-error", () => request("pause", { now: true }));
handle("resume", "click", "now-error", () => request("resume", {}));
handle("stop", "click", "now-error", () => request("stop", {}));
handle("uninstall", "click", "now-error", async () => {
  if (!confirm("Stop assay, delete its job data, and no longer start it at login? You keep your credit.")) return;
  await request("uninstall", {});
  isUninstalling = true;
});

handle("change-code", "click", "join-error", () => {
  wantsNewCode = true;
  showIf("join", true);
  byId("code").focus();
});

handle("keep-code", "click", "join-error", () => {
  [byId("code").value, wantsNewCode] = ["", false];
  showIf("join", false);
});

handle("join", "submit", "join-error", async () => {
  const isFirstTime = !byId("first-choices").hidden;
  // Limits that were typed and not yet saved must be in force before any work starts.
  if (!byId("limits").reportValidity()) return;
  await saveLimits();
  await request("invitation", { code: byId("code").value });
  [byId("code").value, wantsNewCode] = ["", false];
  if (!isFirstTime) return;
  try {
    await request("settings", { allow_updates: byId("join-updates").checked });
    await request("autostart", { enabled: byId("join-autostart").checked });
  } catch (error) {
    // The form has gone by now.
    say("now-error", `Joined, but could not save your choices: ${error.message}`);
    byId("now-error").className = "error";
  }
});

async function saveLimits() {
  const { starts_at_login, ...changes } = limits.changes();
  await request("settings", changes);
  if (starts_at_login !== undefined) await request("autostart", { enabled: starts_at_login });
  limits.forgetEdits();
  byId("save").disabled = true;
}

handle("limits", "input", "saved", () => (byId("save").disabled = false));
handle("limits", "submit", "saved", async () => {
  await saveLimits();
  say("saved", "Saved, and in force now.");
});

for (;;) {
  // A forgotten tab would otherwise have the grid asked for the credit all day.
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, POLL_MS));
}
