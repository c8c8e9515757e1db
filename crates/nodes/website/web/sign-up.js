// Asking for an account, and collecting its invitation.
//
// The grid sends no e-mail. This page draws a secret, sends it with the request, and keeps it in two places: in the
// browser's storage, and in a private link that works in any browser. The secret is in the link's fragment, so it
// reaches no server's log.

import { Problem, byId, call, element, isolated, note, paragraph, show } from "./common.js";

const STORAGE_KEY = "request";

const form = byId("sign-up");
/** The secret of the request that this page follows, if any. */
let secret = secretInAddress() ?? storage((local) => local.getItem(STORAGE_KEY));
/** The secret of the next request. It outlives a failed attempt, so that sending again makes no second request. */
let nextSecret = randomSecret();
let isOpen = false;
let shouldScroll = secretInAddress() !== undefined;

export function setSignUpOpen(open) {
  isOpen = open;
  form.hidden = Boolean(secret) || !open;
  byId("sign-up-closed").hidden = Boolean(secret) || open;
}

/** Asks what became of the request, and draws the answer. */
export async function refreshRequest() {
  const status = secret && (await statusOf(secret));
  setSignUpOpen(isOpen);
  show("request", status ? describe(status) : []);
  show("start", instructions(status?.invitation));
  if (shouldScroll) byId("join").scrollIntoView();
  shouldScroll = false;
}

async function statusOf(secret) {
  try {
    return await call("/v1/public/requests/status", { secret });
  } catch (error) {
    if (error.kind === "not-found") return { state: "declined" };
    throw error;
  }
}

function describe({ state, name }) {
  const link = copyable("private-link", `${location.origin}/#request=${secret}`, "Copy link");
  const headline = (...words) => element("p", { className: `status ${state}` }, ...words);
  const forget = (label) => element("button", { className: "link", onclick: () => follow(null) }, label);
  switch (state) {
    case "pending":
      return [
        headline("Your request is waiting for approval, ", isolated(name), "."),
        paragraph("We send no e-mail. Keep this private link, and come back to it: your invitation code will appear below."),
        link,
        forget("Forget this link in this browser"),
      ];
    case "approved":
      return [
        headline("You are approved. Your account is ", isolated(name), "."),
        paragraph("Keep this private link to add more PCs. Anybody who has it can work under your name."),
        link,
        forget("Forget this link in this browser"),
      ];
    default:
      return [headline("This request was declined, or its invitation was withdrawn."), forget("Make a new request")];
  }
}

function instructions(invitation) {
  if (!invitation) return [paragraph("Once you are approved, your invitation code appears here.")];
  return [
    paragraph("Open the file that you downloaded. A page opens in your browser: paste this code into it, and press Join."),
    copyable("invitation", invitation, "Copy code"),
    note("Use the same code on each of your PCs. On Linux, first allow the file to run as a program. If it is a .deb file, install it, and open assay from your menu."),
    note("In a terminal: ", element("code", {}, "assay worker install --invitation CODE")),
  ];
}

function copyable(id, text, label) {
  const copy = async ({ target }) => {
    // The clipboard is closed to pages without HTTPS. The reader can then copy the selection.
    getSelection().selectAllChildren(byId(id));
    await navigator.clipboard?.writeText(text).then(() => (target.textContent = "Copied"));
  };
  return element("div", { className: "copyable" }, element("code", { id }, text), element("button", { onclick: copy }, label));
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const field = (name) => form.elements[name].value.normalize().trim().replace(/\s+/g, " ");
  // A name may have a typographer's apostrophe, but not the one that shells take for a quotation mark.
  const nameIn = (name) => field(name).replaceAll("'", "’");
  const request = { secret: nextSecret, name: nameIn("name"), team: nameIn("team") || null, note: field("note") };
  const [button, alert] = [form.querySelector("button"), byId("sign-up-error")];
  [button.disabled, alert.hidden] = [true, true];
  try {
    await call("/v1/public/requests", request);
    await follow(request.secret);
    nextSecret = randomSecret();
  } catch (error) {
    const isRefusal = error instanceof Problem && error.kind !== "unavailable";
    alert.textContent = isRefusal ? `Sorry, ${error.message}.` : "The grid did not answer. Please try again in a moment.";
    alert.hidden = false;
  }
  button.disabled = false;
});

// A private link that is pasted into an open page changes only the fragment, and loads nothing.
addEventListener("hashchange", () => secretInAddress() && location.reload());

/** Follows another request from now on, or with null, none. */
function follow(next) {
  secret = next;
  storage((local) => (next ? local.setItem(STORAGE_KEY, next) : local.removeItem(STORAGE_KEY)));
  // The secret stays out of the address bar, whose text a new volunteer may well send to friends.
  history.replaceState(null, "", "#join");
  return refreshRequest();
}

function secretInAddress() {
  return location.hash.match(/^#request=([0-9a-f]{64})$/)?.[1];
}

function randomSecret() {
  return Array.from(crypto.getRandomValues(new Uint8Array(32)), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

/** Some browsers forbid storage. The private link still works in those. */
function storage(use) {
  try {
    return use(localStorage);
  } catch {
    return null;
  }
}
