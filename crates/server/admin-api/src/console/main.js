// Signs in, picks the page, and keeps it fresh.

import { account, history, matches, restrictions } from "./account.js";
import { ask, token } from "./api.js";
import { faults, faultsPath, PAGE_ROWS } from "./faults.js";
import { chooseNode, quarantine, showOverview, waits } from "./fleet.js";
import { deliversId, follow, LATER_KINDS } from "./trail.js";
import { aside, byId, cause, element, field, show, warning } from "./view.js";

const PAGES = ["fleet", "incidents", "account"];
const OVERVIEW_EVERY_MS = 1000;
/** For the requests that each ask all nodes. */
const SURVEY_EVERY_MS = 5000;
const MAX_MATCHES = 50;
const MAX_EVENTS_A_REQUEST = "1000";
/** A node answers for the overview within a second. */
const OVERDUE_AFTER_MS = 3000;

/** Rises when the page changes, which ends the old page's polls and discards their answers. */
let visit = 0;
/** Rises with each look-up, and discards the answers to the last. A change of page does not. */
let lookUps = 0;
/** @type {import("./faults.js").Filter} */
let faultFilter = { node: "", disk: "", skip: 0 };
/** @type {import("./api.js").Overview | undefined} */
let fleet;
/** A token for one domain has only the Account page. */
let isForDomain = false;

function open() {
  visit += 1;
  // Only a verdict that is being renewed may stand.
  document.title = "Candor";
  byId("overview").className = "stale";
  show("verdict");
  show("silence");
  const pages = isForDomain ? ["account"] : PAGES;
  const page = token.isSet() && (pages.find((it) => location.hash === `#${it}`) ?? pages[0]);
  byId("sign-in").hidden = Boolean(page);
  byId("menu").hidden = !page;
  for (const name of PAGES) byId(`${name}-page`).hidden = name !== page;
  for (const link of document.links) {
    link.ariaCurrent = String(link.hash === `#${page}`);
    link.hidden = !pages.includes(link.hash.slice(1));
  }
  if (page && !isForDomain) learnDomain();
  if (page === "fleet") {
    poll(OVERVIEW_EVERY_MS, loadOverview);
    poll(SURVEY_EVERY_MS, () => load("waits", "timings", waits));
    poll(SURVEY_EVERY_MS, loadQuarantine);
  } else if (page) {
    poll(OVERVIEW_EVERY_MS, () => checkNode(`${page}-page`));
  }
  if (page === "incidents") poll(SURVEY_EVERY_MS, loadFaults);
  if (page === "account" || !page) field(page ? "address" : "token").focus();
}

async function learnDomain() {
  const mine = visit;
  const holder = await ask("token").catch(() => undefined);
  if (mine !== visit || !holder?.domain) return;
  isForDomain = true;
  open();
}

/** @type {(pauseMs: number, refresh: () => Promise<void>) => Promise<void>} */
async function poll(pauseMs, refresh) {
  for (const mine = visit; mine === visit; ) {
    if (!document.hidden) await refresh();
    await new Promise((wake) => setTimeout(wake, pauseMs));
  }
}

/** @typedef {(answer: any) => import("./view.js").Content[]} Draw */

/** @type {(id: string, answer: Promise<any>, draw: Draw, isWanted: () => boolean) => Promise<void>} */
async function showAnswer(id, answer, draw, isWanted) {
  const content = await answer.then(draw, (error) => [warning(cause(error))]);
  if (isWanted()) show(id, ...content);
}

/** @type {(id: string, path: string, draw: Draw) => Promise<void>} */
function load(id, path, draw) {
  const mine = visit;
  return showAnswer(id, ask(path), draw, () => mine === visit);
}

/**
 * Fades `place` while the node gives no answer, and says so in `notice`.
 * @type {(path: string, place: string, notice: string) => Promise<any>}
 */
async function askOrFade(path, place, notice) {
  const mine = visit;
  const fade = (/** @type {unknown} */ why) => {
    if (mine !== visit) return;
    document.title = "Candor: no answer";
    byId(place).className = "stale";
    show(notice, element("h1", "marked", `Out of date: ${cause(why)}. Try another node's console.`));
  };
  const overdue = setTimeout(fade, OVERDUE_AFTER_MS, "the node does not answer");
  const answer = await ask(path).catch(fade);
  clearTimeout(overdue);
  if (!answer || mine !== visit) return undefined;
  byId(place).className = "";
  return answer;
}

/**
 * For the pages that ask seldom or wait long. It also finds out that the token has been revoked.
 * @param {string} place
 */
async function checkNode(place) {
  if (!(await askOrFade("token", place, "silence"))) return;
  document.title = "Candor";
  show("silence");
}

async function loadOverview() {
  const wasQuarantined = isQuarantined();
  const answer = await askOrFade("overview", "overview", "verdict");
  if (!answer) return;
  showOverview((fleet = answer));
  if (isQuarantined() !== wasQuarantined) loadQuarantine();
}

function loadFaults() {
  return load("incident-list", faultsPath(faultFilter), (found) => {
    field("newer").disabled = faultFilter.skip === 0;
    field("older").disabled = found.incidents.length < PAGE_ROWS;
    return faults(found, faultFilter);
  });
}

/** @param {Partial<import("./faults.js").Filter>} change */
function filterFaults(change) {
  faultFilter = { ...faultFilter, ...change };
  open();
}

const isQuarantined = () => Boolean(fleet?.problems.some((it) => it.kind === "quarantine"));

async function loadQuarantine() {
  return isQuarantined() ? load("quarantine", "quarantine", quarantine) : show("quarantine");
}

function lookUp() {
  const mine = (lookUps += 1);
  const isWanted = () => mine === lookUps;
  const [address, contains] = [field("address").value.trim(), field("contains").value.trim()];
  show("history");
  show("restrictions");
  show("matches");
  const query = new URLSearchParams({ contains: address, limit: String(MAX_MATCHES), details: "false" });
  const search = () => ask(`users?${query}`);
  if (!address.includes("@")) {
    show("user", aside("A whole address has the form name@domain. These contain that text:"));
    show("matches", aside("Looking…"));
    return showAnswer("matches", search(), matches, isWanted);
  }
  const path = `users/${encodeURIComponent(address)}`;
  show("user", aside("Looking…"));
  const user = ask(path);
  showAnswer("user", user, account, isWanted);
  // It may be a part of other addresses.
  const others = user.then(() => undefined, search).catch(() => undefined);
  showAnswer("matches", others, (found) => (found?.users.length > 0 ? matches(found) : []), isWanted);
  loadRestrictions(path, isWanted);
  const events = findEvents(path, contains, isWanted);
  showAnswer("history", events, (found) => history(found, Boolean(contains)), isWanted);
}

/**
 * A search for a Message-ID also finds what became of the message after its delivery.
 * @type {(path: string, contains: string, isWanted: () => boolean) => Promise<import("./api.js").AccountHistory>}
 */
async function findEvents(path, contains, isWanted) {
  /** @type {(query: Record<string, string>) => Promise<import("./api.js").AccountHistory>} */
  const find = (query) => ask(`${path}/history?${new URLSearchParams(query)}`);
  const findAll = async (/** @type {Record<string, string>} */ query) => {
    const pages = [await find({ ...query, limit: MAX_EVENTS_A_REQUEST })];
    for (let [last] = pages; last.more && last.events.length > 0 && isWanted(); pages.push(last)) {
      last = await find({ ...query, limit: MAX_EVENTS_A_REQUEST, before: last.events[last.events.length - 1].time });
    }
    return pages;
  };
  const found = await find(contains ? { contains } : {});
  const deliveries = found.events.filter((it) => contains && deliversId(it, contains));
  const since = deliveries.at(-1)?.time;
  if (!since) return found;
  const searches = [{ event: "folder_rename" }, ...LATER_KINDS.map((event) => ({ event, since }))];
  const pages = (await Promise.all(searches.map(findAll))).flat();
  const others = pages.flatMap((it) => it.events);
  const distinct = new Map([...found.events, ...follow(deliveries, others)].map((it) => [it.id, it]));
  return {
    ...found,
    events: [...distinct.values()].sort((a, b) => b.time.localeCompare(a.time)),
    unanswered: [...new Set([found, ...pages].flatMap((it) => it.unanswered))],
  };
}

/**
 * @param {string} path The account's. Only an admin may see its hold.
 * @param {() => boolean} isWanted
 */
async function loadRestrictions(path, isWanted) {
  const askIfPossible = (/** @type {string} */ it) => ask(it).catch(() => undefined);
  const [user, lost, holder] = await Promise.all([path, "quarantine", "token"].map(askIfPossible));
  const maySeeHold = ["admin", "operator"].includes(holder?.role) && !isForDomain;
  const hold = user && maySeeHold && (await askIfPossible(`${path}/hold`));
  const alias = !user && (await askIfPossible(path.replace("users/", "aliases/")));
  if (!isWanted()) return;
  if (alias) show("restrictions", warning(`That is an alias. Its events are those of ${alias.account}.`));
  const quarantined = isForDomain ? { mailbox_count: 0, mailboxes: [] } : lost;
  if (user) show("restrictions", ...restrictions(user, quarantined, typeof hold?.since_unix_seconds === "number"));
}

function signIn() {
  const text = field("token").value.trim();
  field("token").value = "";
  if (!/^[!-~]+$/.test(text)) return show("refusal", "A token has only visible ASCII characters. Check for quotes.");
  token.set(text);
  show("refusal");
  open();
}

/** Empties every page, and discards the answers that are on their way. */
function forgetAnswers() {
  [visit, lookUps] = [visit + 1, lookUps + 1];
  [fleet, faultFilter] = [undefined, { node: "", disk: "", skip: 0 }];
  isForDomain = false;
  for (const place of document.querySelectorAll("[data-answer]")) place.replaceChildren();
  for (const input of document.querySelectorAll("input")) input.value = "";
}

/** The next token must see nothing that this one has asked for. */
function signOut() {
  token.forget();
  forgetAnswers();
  open();
}

// The browser may keep a page that is left, and show it again after a sign-out in another.
addEventListener("pagehide", forgetAnswers);
addEventListener("pageshow", ({ persisted }) => persisted && open());
addEventListener("hashchange", () => filterFaults({ skip: 0 }));
addEventListener("submit", (event) => event.preventDefault());
addEventListener("refused", () => {
  show("refusal", "The node does not take that token.");
  signOut();
});
// A hidden tab asks nothing, so its title must give no verdict.
addEventListener("visibilitychange", () => (document.title = "Candor"));
byId("sign-in").addEventListener("submit", signIn);
byId("look-up").addEventListener("submit", lookUp);
byId("matches").addEventListener("click", ({ target }) => {
  const address = target instanceof Element && target.closest("button")?.textContent;
  if (!address) return;
  field("address").value = address;
  lookUp();
});
byId("fault-filter").addEventListener("submit", () =>
  filterFaults({ node: field("fault-node").value, disk: field("fault-disk").value.trim(), skip: 0 }),
);
byId("newer").addEventListener("click", () => filterFaults({ skip: Math.max(0, faultFilter.skip - PAGE_ROWS) }));
byId("older").addEventListener("click", () => filterFaults({ skip: faultFilter.skip + PAGE_ROWS }));
byId("sign-out").addEventListener("click", signOut);
byId("racks").addEventListener("click", ({ target }) => {
  const id = target instanceof Element && target.closest("button")?.dataset.node;
  if (id && fleet) chooseNode(fleet, Number(id));
});
open();
