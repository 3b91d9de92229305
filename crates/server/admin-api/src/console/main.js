// Signs in, picks the page, and keeps it fresh.

import { account, history } from "./account.js";
import { ask, token } from "./api.js";
import { chooseNode, incidents, quarantine, showOverview, waits } from "./fleet.js";
import { aside, byId, cause, element, field, show, warning } from "./view.js";

const PAGES = ["fleet", "incidents", "account"];
const OVERVIEW_EVERY_MS = 1000;
/** For the requests that each ask all nodes. */
const SURVEY_EVERY_MS = 5000;

/** Rises when the page changes, which ends the old page's polls and discards their answers. */
let visit = 0;
/** @type {import("./api.js").Overview | undefined} */
let fleet;

function open() {
  visit += 1;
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
  const wasQuarantined = isQuarantined();
  try {
    showOverview((fleet = await ask("overview")));
    byId("overview").className = "";
    if (isQuarantined() !== wasQuarantined) loadQuarantine();
  } catch (error) {
    document.title = "Candor: no answer";
    byId("overview").className = "stale";
    show("verdict", element("h1", "marked", `Out of date: ${cause(error)}. Try another node's console.`));
  }
}

const isQuarantined = () => Boolean(fleet?.problems.some((it) => it.kind === "quarantine"));

async function loadQuarantine() {
  return isQuarantined() ? load("quarantine", "quarantine", quarantine) : show("quarantine");
}

function lookUp() {
  visit += 1;
  const path = `users/${encodeURIComponent(field("address").value.trim())}`;
  const contains = field("contains").value.trim();
  show("user", aside("Looking…"));
  show("history");
  load("user", path, account);
  load("history", `${path}/history?${new URLSearchParams(contains ? { contains } : {})}`, history);
}

function signIn() {
  token.set(field("token").value.trim());
  field("token").value = "";
  show("refusal");
  open();
}

addEventListener("hashchange", open);
addEventListener("submit", (event) => event.preventDefault());
addEventListener("refused", () => {
  token.forget();
  show("refusal", "The node does not take that token.");
  open();
});
// A hidden tab asks nothing, so its title must give no verdict.
addEventListener("visibilitychange", () => (document.title = "Candor"));
byId("sign-in").addEventListener("submit", signIn);
byId("look-up").addEventListener("submit", lookUp);
byId("sign-out").addEventListener("click", () => {
  token.forget();
  show("user");
  show("history");
  open();
});
byId("racks").addEventListener("click", ({ target }) => {
  const id = target instanceof Element && target.closest("button")?.dataset.node;
  if (id && fleet) chooseNode(fleet, Number(id));
});
open();
