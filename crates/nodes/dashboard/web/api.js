// Asking the coordinator that served this page, and the notaries that hold results.

const TIMEOUT_MS = 10_000;

export class Unauthorized extends Error {}
export class NotFound extends Error {}
/** What was asked for could mean several things. */
export class Ambiguous extends NotFound {}
export class NoAnswer extends Error {}

/** The token lives as long as the tab. One that came in a link is taken out of the address bar at once. */
export const token = {
  get: () => sessionStorage.getItem("token"),
  set: (value) => sessionStorage.setItem("token", value),
  takeFromAddress() {
    const fragment = new URLSearchParams(location.hash.slice(1));
    if (!fragment.has("token")) return;
    this.set(fragment.get("token"));
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment}`);
  },
};

async function request(url, bearer) {
  if (/[^!-~]/.test(bearer)) throw new Unauthorized("that is not a token: it has a space, a curly quote or another such letter");
  const headers = { authorization: `Bearer ${bearer}` };
  const reply = await fetch(url, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) }).catch(() => {
    throw new NoAnswer(`${new URL(url, location).host} does not answer`);
  });
  if (reply.ok) return reply;
  const problem = await reply.json().catch(() => ({ error: reply.statusText }));
  throw new ({ 400: Ambiguous, 401: Unauthorized, 403: Unauthorized, 404: NotFound }[reply.status] ?? Error)(problem.error);
}

export const get = async (path) => (await request(path, token.get())).json();

/** One file of a result, from the first notary that answers. No job data passes through a coordinator. */
export async function resultFile(job, path) {
  const { notaries, pass: capability } = await get(`/v1/jobs/${job}/pass`);
  for (const notary of notaries) {
    try {
      return await (await request(new URL(`/v1/jobs/${job}/result/${path}`, notary), capability)).text();
    } catch {
      // Any notary will do.
    }
  }
  throw new Error(`No notary answered. This browser must reach, and trust, one of ${notaries.join(", ")}.`);
}
