// Signs in, picks the page, and keeps it fresh.

import { account, history, restrictions } from "./account.js";
import { ask, token } from "./api.js";
import { chooseNode, incidents, quarantine, showOverview, waits } from "./fleet.js";
import { aside, byId, cause, element, field, show, warning } from "./view.js";

const PAGES = ["fleet", "incidents", "account"];
const OVERVIEW_EVERY_MS = 1000;
/** For the requests that each ask all nodes. */
const SURVEY_EVERY_MS = 5000;
/** A node answers for the overview within a second. */
const OVERDUE_AFTER_MS = 3000;

/** Rises when the page changes, which ends the old page's polls and discards their answers. */
let visit = 0;
/** @type {import("./api.js").Overview | undefined} */
let fleet;

function open() {
  visit += 1;
  // Only a verdict that is being renewed may stand.
  document.title = "Candor";
  byId("overview").className = "stale";
  show("verdict");
  const page = token.isSet() && (PAGES.find((it) => location.hash === `#${it}`) ?? "fleet");
  byId("sign-in").hidden = Boolean(page);
  byId("menu").hidden = !page;
  for (const name of PAGES) byId(`${name}-page`).hidden = name !== page;
  for (const link of document.links) link.ariaCurrent = String(link.hash === `#${page}`);
  if (page === "fleet") {
    poll(OVERVIEW_EVERY_MS, loadOverview);
    poll(SURVEY_EVERY_MS, () => load("waits", "timings", waits));
    poll(SURVEY_EVERY_MS, loadQuarantine);
  } else if (page === "incidents") {
    poll(SURVEY_EVERY_MS, () => load("incident-list", "incidents", incidents));
  } else {
    field(page ? "address" : "token").focus();
  }
}

/** @type {(pauseMs: number, refresh: () => Promise<void>) => Promise<void>} */
async function poll(pauseMs, refresh) {
  for (const mine = visit; mine === visit; ) {
    if (!document.hidden) await refresh();
    await new Promise((wake) => setTimeout(wake, pauseMs));
  }
}

/** @type {(id: string, path: string, draw: (answer: any) => import("./view.js").Content[]) => Promise<void>} */
async function load(id, path, draw) {
  const mine = visit;
  const content = await ask(path).then(draw, (error) => [warning(cause(error))]);
  if (mine === visit) show(id, ...content);
}

async function loadOverview() {
  const [mine, wasQuarantined] = [visit, isQuarantined()];
  const fade = (/** @type {unknown} */ why) => {
    if (mine !== visit) return;
    document.title = "Candor: no answer";
    byId("overview").className = "stale";
    show("verdict", element("h1", "marked", `Out of date: ${cause(why)}. Try another node's console.`));
  };
  const overdue = setTimeout(fade, OVERDUE_AFTER_MS, "the node does not answer");
  const answer = await ask("overview").catch(fade);
  clearTimeout(overdue);
  if (!answer || mine !== visit) return;
  showOverview((fleet = answer));
  byId("overview").className = "";
  if (isQuarantined() !== wasQuarantined) loadQuarantine();
}

const isQuarantined = () => Boolean(fleet?.problems.some((it) => it.kind === "quarantine"));

async function loadQuarantine() {
  return isQuarantined() ? load("quarantine", "quarantine", quarantine) : show("quarantine");
}

function lookUp() {
  visit += 1;
  const [address, contains] = [field("address").value.trim(), field("contains").value.trim()];
  show("history");
  show("restrictions");
  if (!address.includes("@")) return show("user", warning("An address has the form name@domain."));
  const path = `users/${encodeURIComponent(address)}`;
  show("user", aside("Looking…"));
  load("user", path, account);
  loadRestrictions(path);
  load("history", `${path}/history?${new URLSearchParams(contains ? { contains } : {})}`, history);
}

/** @param {string} path The account's. Only an admin may see its hold. */
async function loadRestrictions(path) {
  const mine = visit;
  const askIfPossible = (/** @type {string} */ it) => ask(it).catch(() => undefined);
  const [user, lost, holder] = await Promise.all([path, "quarantine", "token"].map(askIfPossible));
  const hold = user && ["admin", "operator"].includes(holder?.role) && (await askIfPossible(`${path}/hold`));
  const alias = !user && (await askIfPossible(path.replace("users/", "aliases/")));
  if (mine !== visit) return;
  if (alias) show("restrictions", warning(`That is an alias. Its events are those of ${alias.account}.`));
  if (user) show("restrictions", ...restrictions(user, lost, typeof hold?.since_unix_seconds === "number"));
}

function signIn() {
  const text = field("token").value.trim();
  field("token").value = "";
  if (!/^[!-~]+$/.test(text)) return show("refusal", "A token has only visible ASCII characters. Check for quotes.");
  token.set(text);
  show("refusal");
  open();
}

/** The next token must see nothing that this one has asked for. */
function signOut() {
  token.forget();
  fleet = undefined;
  for (const place of document.querySelectorAll("[data-answer]")) place.replaceChildren();
  for (const input of document.querySelectorAll("input")) input.value = "";
  open();
}

addEventListener("hashchange", open);
addEventListener("submit", (event) => event.preventDefault());
addEventListener("refused", () => {
  show("refusal", "The node does not take that token.");
  signOut();
});
// A hidden tab asks nothing, so its title must give no verdict.
addEventListener("visibilitychange", () => (document.title = "Candor"));
byId("sign-in").addEventListener("submit", signIn);
byId("look-up").addEventListener("submit", lookUp);
byId("sign-out").addEventListener("click", signOut);
byId("racks").addEventListener("click", ({ target }) => {
  const id = target instanceof Element && target.closest("button")?.dataset.node;
  if (id && fleet) chooseNode(fleet, Number(id));
});
open();
